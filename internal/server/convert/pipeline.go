package convert

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// MaxDependencies bounds a task's depends_on, and its inputs that are tasks.
	MaxDependencies = 10_000
	// maxDependencyBytes bounds the encoding of both, which does not count toward maxSpecBytes.
	maxDependencyBytes = 1 << 20
	// MaxArraySize bounds the tasks of an array.
	MaxArraySize = 200_000
)

func (c *Checker) convertPipeline(spec *umbrav1.TaskSpec, converted *ledgerpb.Spec) {
	if element := spec.Array; element != nil {
		if element.Index >= element.Size || element.Size > MaxArraySize {
			c.Fail("spec.array", "has index=%d and size=%d, expected an index below a size of at most %d", element.Index, element.Size, MaxArraySize)
		}
		converted.Array = &umbrav1.ArrayElement{Index: element.Index, Size: element.Size}
	}
	byteCount := measureDependencies(spec)
	if byteCount == 0 && spec.MinSucceededFraction != nil {
		c.Fail("spec.min_succeeded_fraction", "requires a dependency")
	}
	if spec.Group == "" {
		if byteCount > 0 {
			c.Fail("spec.group", "is required for a task that depends on others")
		}
		return
	}
	c.CheckIdentifier("spec.group", spec.Group)
	c.CheckCount("spec.depends_on", len(spec.DependsOn), MaxDependencies)
	if byteCount > maxDependencyBytes {
		c.Fail("spec.depends_on", "and the tasks in spec.inputs have %d bytes, and the limit is %d", byteCount, maxDependencyBytes)
	}
	for _, requestID := range spec.DependsOn {
		c.CheckIdentifier("spec.depends_on", requestID)
	}
	converted.Pipeline = &ledgerpb.Pipeline{Group: spec.Group, DependsOn: spec.DependsOn, Tolerance: c.convertTolerance(spec)}
}

const millionths = 1_000_000

// convertTolerance returns nil if every dependency must succeed.
func (c *Checker) convertTolerance(spec *umbrav1.TaskSpec) *ledgerpb.FailureTolerance {
	if spec.MinSucceededFraction == nil || *spec.MinSucceededFraction == 1 {
		return nil
	}
	share := c.scaleQuantity("spec.min_succeeded_fraction", *spec.MinSucceededFraction, 1, millionths)
	requestIDs := slices.Clone(spec.DependsOn)
	for _, input := range spec.Inputs {
		if input.Task != "" {
			requestIDs = append(requestIDs, input.Task)
		}
	}
	slices.Sort(requestIDs)
	// One millionth more undoes the rounding of a share such as 2/3.
	maxFailedCount := int64(len(slices.Compact(requestIDs))) * (millionths - share + 1) / millionths
	return &ledgerpb.FailureTolerance{MinSucceededMillionths: share, MaxFailedCount: uint32(maxFailedCount)}
}

func toAPISucceededFraction(spec *ledgerpb.Spec) *float64 {
	if tolerance := spec.Pipeline.GetTolerance(); tolerance != nil {
		return new(float64(tolerance.MinSucceededMillionths) / millionths)
	}
	return nil
}

// measureDependencies returns the bytes that references to other tasks add to the encoding of spec.
func measureDependencies(spec *umbrav1.TaskSpec) int {
	if len(spec.DependsOn)+len(spec.Inputs) == 0 {
		return 0
	}
	taskInputs := slices.DeleteFunc(slices.Clone(spec.Inputs), func(input *umbrav1.Input) bool { return input.Task == "" })
	return proto.Size(&umbrav1.TaskSpec{DependsOn: spec.DependsOn, Inputs: taskInputs})
}

func (c *Checker) convertInputs(inputs []*umbrav1.Input) []*ledgerpb.Input {
	if c.CheckCount("spec.inputs", len(inputs), maxListEntries+MaxDependencies); c.err != nil {
		return nil
	}
	var converted []*ledgerpb.Input
	var directories []string
	taskCount := 0
	for _, input := range inputs {
		switch {
		case input.Task == "":
			c.CheckIdentifier("spec.inputs.artifact", input.Artifact)
		case input.Artifact != "":
			c.Fail("spec.inputs", "has an entry with both artifact=%.100q and task=%.100q", input.Artifact, input.Task)
		default:
			c.CheckIdentifier("spec.inputs.task", input.Task)
			taskCount++
		}
		inputPath := c.cleanPath("spec.inputs.path", cmp.Or(input.Path, input.Artifact, input.Task))
		converted = append(converted, &ledgerpb.Input{Artifact: input.Artifact, Task: input.Task, Path: inputPath})
		directories = append(directories, inputPath+"/")
	}
	c.CheckCount("spec.inputs", len(inputs)-taskCount, maxListEntries)
	c.CheckCount("spec.inputs.task", taskCount, MaxDependencies)
	// A path directly precedes the first one that it contains.
	slices.Sort(directories)
	for index := 1; index < len(directories); index++ {
		if outer, inner := directories[index-1], directories[index]; strings.HasPrefix(inner, outer) {
			c.Fail("spec.inputs.path", "%q overlaps %q", strings.TrimSuffix(inner, "/"), strings.TrimSuffix(outer, "/"))
		}
	}
	return converted
}

// ToLedgerAmendment validates changes, which may be nil.
func ToLedgerAmendment(changes *umbrav1.TaskChanges) (*ledgerpb.Amendment, error) {
	var c Checker
	converted := &ledgerpb.Amendment{
		Deadline:    c.ConvertTimestamp("changes.deadline", changes.GetDeadline()),
		Priority:    changes.GetPriority(),
		MaxDuration: c.ConvertDuration("changes.max_duration", changes.GetMaxDuration(), MaxDuration),
	}
	c.checkPriority("changes.priority", converted.Priority)
	if changes.GetDeadline() != nil && converted.Deadline <= 0 {
		c.Fail("changes.deadline", "precedes the year 1970")
	}
	if changes.GetMaxDuration() != nil && converted.MaxDuration == 0 {
		c.Fail("changes.max_duration", "must be positive")
	}
	return converted, c.err
}

func (c *Checker) checkPriority(field string, priority umbrav1.Priority) {
	if priority < 0 || priority > umbrav1.Priority_PRIORITY_CRITICAL {
		c.Fail(field, "is %d, expected batch, standard or critical", priority)
	}
}

// ToLedgerCancellation validates request, and restricts it to tenant.
func ToLedgerCancellation(request *umbrav1.CancelTasksRequest, tenant string) (*ledgerpb.Cancellation, error) {
	var c Checker
	if request.Group+request.RequestIdPrefix == "" && len(request.Labels) == 0 {
		c.Fail("group", "or labels or request_id_prefix is required")
	}
	c.CheckLength("group", request.Group, MaxIdentifierBytes)
	c.CheckLength("request_id_prefix", request.RequestIdPrefix, MaxIdentifierBytes)
	converted := &ledgerpb.Cancellation{Tenant: tenant, Group: request.Group, RequestIdPrefix: request.RequestIdPrefix}
	for _, key := range slices.Sorted(maps.Keys(c.CheckLabels("labels", request.Labels))) {
		converted.Labels = append(converted.Labels, key, request.Labels[key])
	}
	return converted, c.err
}
