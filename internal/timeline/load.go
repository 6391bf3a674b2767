package timeline

// Load is the resource vector: an amount of everything that a cell provides.
//
// Power and heat are compressible: a job draws them only while it runs, and a
// lower limit takes them back at once. The others are its footprint, which it
// occupies while it is suspended too, and releases only when it leaves the cell.
type Load struct {
	// Power and Heat are milliwatts.
	Power, Heat int64
	// Memory and Storage are bytes.
	Memory, Storage int64
	Slots           int64
}

// Resource identifies a field of Load.
type Resource int8

// The resources, in the order of the fields of Load.
const (
	NoResource Resource = iota - 1
	Power
	Heat
	Memory
	Storage
	Slots
	ResourceCount
)

// String returns the resource's name.
func (r Resource) String() string {
	return [...]string{"none", "power", "heat", "memory", "storage", "slots"}[r-NoResource]
}

// ToArray returns the amounts of l, indexed by Resource.
func (l Load) ToArray() [ResourceCount]int64 {
	return [...]int64{l.Power, l.Heat, l.Memory, l.Storage, l.Slots}
}

// Get returns the amount of one resource.
func (l Load) Get(resource Resource) int64 { return l.ToArray()[resource] }

// Plus returns the sum of l and other.
func (l Load) Plus(other Load) Load {
	l.add(&other)
	return l
}

func (l *Load) add(other *Load) {
	l.Power += other.Power
	l.Heat += other.Heat
	l.Memory += other.Memory
	l.Storage += other.Storage
	l.Slots += other.Slots
}

// Minus returns the difference of l and other.
func (l Load) Minus(other Load) Load {
	return Load{l.Power - other.Power, l.Heat - other.Heat, l.Memory - other.Memory, l.Storage - other.Storage, l.Slots - other.Slots}
}

// Times returns l multiplied by factor.
func (l Load) Times(factor int64) Load {
	return Load{l.Power * factor, l.Heat * factor, l.Memory * factor, l.Storage * factor, l.Slots * factor}
}

// Min returns the lesser amount of each resource.
func (l Load) Min(other Load) Load {
	return Load{min(l.Power, other.Power), min(l.Heat, other.Heat), min(l.Memory, other.Memory), min(l.Storage, other.Storage), min(l.Slots, other.Slots)}
}

// Max returns the greater amount of each resource.
func (l Load) Max(other Load) Load {
	return Load{max(l.Power, other.Power), max(l.Heat, other.Heat), max(l.Memory, other.Memory), max(l.Storage, other.Storage), max(l.Slots, other.Slots)}
}

// Shortfall is a resource of which more is requested than is available. Its Resource is NoResource if there is none.
type Shortfall struct {
	Resource Resource
	// Available is negative if the resource is overcommitted.
	Requested, Available int64
}

var (
	noLoad      Load
	noShortfall = Shortfall{Resource: NoResource}
)

// IsFound reports whether s names a resource.
func (s Shortfall) IsFound() bool { return s.Resource != NoResource }

// GetDeficit returns how much others must release.
func (s Shortfall) GetDeficit() int64 { return s.Requested - s.Available }

// FindShortfall returns the first resource of which l requests more than free.
// A resource that l does not request is never short, even if free is negative.
func (l Load) FindShortfall(free Load) Shortfall {
	return l.findShortfall(&free, &noLoad)
}

// FitsIn reports whether l has no shortfall in free.
func (l Load) FitsIn(free Load) bool {
	// Most loads that do not fit lack power, which this finds without a call.
	return !isShort(l.Power, free.Power) && l.findShortResource(&free, &noLoad) == NoResource
}

func (l *Load) findShortfall(limit, reserved *Load) Shortfall {
	resource := l.findShortResource(limit, reserved)
	if resource == NoResource {
		return noShortfall
	}
	return Shortfall{resource, l.Get(resource), limit.Get(resource) - reserved.Get(resource)}
}

// findShortResource is the comparison of loads. It is unrolled and takes
// pointers, because a fit calls it for each step of a timeline.
func (l *Load) findShortResource(limit, reserved *Load) Resource {
	switch {
	case isShort(l.Power, limit.Power-reserved.Power):
		return Power
	case isShort(l.Heat, limit.Heat-reserved.Heat):
		return Heat
	case isShort(l.Memory, limit.Memory-reserved.Memory):
		return Memory
	case isShort(l.Storage, limit.Storage-reserved.Storage):
		return Storage
	case isShort(l.Slots, limit.Slots-reserved.Slots):
		return Slots
	}
	return NoResource
}

func isShort(requested, available int64) bool { return requested > max(0, available) }

// exceedsDrawLimit reports whether l has more of a compressible resource than limit.
func (l *Load) exceedsDrawLimit(limit *Load) bool {
	return l.Power > limit.Power || l.Heat > limit.Heat
}
