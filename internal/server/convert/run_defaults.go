package convert

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// MergeRunDefaults returns a copy of current with the fields that the mask of update names. They have the bounds of a spec.
func MergeRunDefaults(current *umbrav1.RunDefaults, update *umbrav1.UpdateRunDefaultsRequest) (*umbrav1.RunDefaults, error) {
	var c Checker
	source := update.GetDefaults()
	checked := &umbrav1.RunDefaults{
		PowerWatts:  toWatts(c.ConvertWatts("defaults.power_watts", source.GetPowerWatts(), maxRequestWatts)),
		Duration:    toDuration(c.ConvertDuration("defaults.duration", source.GetDuration(), MaxDuration)),
		MemoryBytes: c.CheckRange("defaults.memory_bytes", source.GetMemoryBytes(), maxSizeBytes),
		StateBytes:  c.CheckRange("defaults.state_bytes", source.GetStateBytes(), maxSizeBytes),
		Image:       source.GetImage(),
	}
	if checked.Image != "" {
		c.CheckIdentifier("defaults.image", checked.Image)
	}
	merged, paths := proto.CloneOf(current), update.GetUpdateMask().GetPaths()
	c.requireField("update_mask", len(paths) > 0)
	for _, path := range paths {
		switch field := checked.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(path)); {
		case field == nil:
			c.Fail("update_mask", "has %.100q, which is no field of defaults", path)
		case checked.ProtoReflect().Has(field):
			merged.ProtoReflect().Set(field, checked.ProtoReflect().Get(field))
		default:
			merged.ProtoReflect().Clear(field)
		}
	}
	return merged, c.err
}
