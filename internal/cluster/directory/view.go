package directory

// View is a revision of the directory with the tables that routing derives from it. It is immutable.
type View struct {
	Directory
	// ShardCount is the number of shards that are ready.
	ShardCount uint32
	// PopulatedShards lists the shards that have a platform.
	PopulatedShards []uint32
	// StorageShards lists those that can keep copies on two platforms, or all of them if none can.
	StorageShards []uint32
}

// NewView derives the tables of source.
func NewView(source Directory) *View {
	derived := &View{Directory: source, ShardCount: source.CountReadyShards()}
	for shard, platformCount := range source.CountPlatforms() {
		if platformCount > 0 {
			derived.PopulatedShards = append(derived.PopulatedShards, uint32(shard))
		}
		if platformCount > 1 {
			derived.StorageShards = append(derived.StorageShards, uint32(shard))
		}
	}
	if len(derived.StorageShards) == 0 {
		derived.StorageShards = derived.PopulatedShards
	}
	return derived
}
