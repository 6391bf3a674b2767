package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// A task counts against the limit on live tasks once more for each specBytesPerTask of its encoded spec,
// or for each specMemoryPerTask of its decoded one if that is more. That bounds a tenant's memory.
const (
	specBytesPerTask  = 1024
	specMemoryPerTask = 2048
)

// The bytes of memory that an entry of a decoded spec takes beyond its encoding.
const (
	inputMemory     = 144
	mapEntryMemory  = 64
	listEntryMemory = 24
)

// computeSpecWeight returns as how many further tasks spec, which may be nil, counts.
func computeSpecWeight(spec *ledgerpb.Spec) int64 {
	byteCount := spec.SizeVT()
	// A smaller spec stays encoded.
	if byteCount < specBytesPerTask {
		return 0
	}
	listEntryCount := len(spec.Platforms) + len(spec.Cells) + len(spec.OutputPaths) + len(spec.FailurePaths) + len(spec.Exec.GetCommand()) + len(spec.Pipeline.GetDependsOn())
	mapEntryCount := len(spec.Labels) + len(spec.Requirements) + len(spec.Exec.GetEnv()) + len(spec.Exec.GetSecrets())
	memory := byteCount + inputMemory*len(spec.Inputs) + mapEntryMemory*mapEntryCount + listEntryMemory*listEntryCount
	return int64(max(byteCount/specBytesPerTask, memory/specMemoryPerTask))
}
