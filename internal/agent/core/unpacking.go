package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// unpackingRequest asks the planner for the storage in which a starting instance unpacks its inputs.
type unpackingRequest struct {
	byteCount    int64
	reportNumber uint64
	// reportAt is the earliest time of the next report.
	reportAt int64
	// isUnsupported is set if the shard reserves no such storage, because the task is of an earlier release.
	isUnsupported bool
}

// RequestUnpackedBytes asks for a Spec.UnpackedBytes of at least byteCount, on behalf of a starting instance.
func (c *Cell) RequestUnpackedBytes(taskID, epoch uint64, byteCount int64) {
	if j := c.wakeJob(taskID); j != nil && j.epoch == epoch {
		j.unpacking = unpackingRequest{byteCount: byteCount}
	}
}

// MayUnpack reports whether the instance may use the storage of its last RequestUnpackedBytes.
func (c *Cell) MayUnpack(taskID, epoch uint64) bool {
	j := c.findJob(taskID)
	return j != nil && j.epoch == epoch && c.isCurrent(j) && !j.lacksUnpackedBytes()
}

func (j *job) lacksUnpackedBytes() bool {
	return j.task.Spec.UnpackedBytes < j.unpacking.byteCount && !j.unpacking.isUnsupported
}

func (c *Cell) reportUnpacking(j *job) {
	if !j.lacksUnpackedBytes() || !c.isSynchronized || !c.isDue(j, j.unpacking.reportAt) {
		return
	}
	report := &ledgerpb.UnpackingReport{Instance: j.getInstance(), UnpackedBytes: j.unpacking.byteCount}
	j.unpacking.reportNumber = c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Unpacking{Unpacking: report}})
	j.unpacking.reportAt = c.now + reportTimeout
	j.wakeBy(j.unpacking.reportAt)
}

// applyUnpackingRefusal reports whether refusal lets the instance that sent the report with number unpack without a
// reservation. After any other refusal the report is repeated.
func (c *Cell) applyUnpackingRefusal(number uint64, refusal ledgerpb.Refusal) bool {
	if refusal != ledgerpb.Refusal_REFUSAL_UNKNOWN_COMMAND {
		return false
	}
	for _, j := range c.jobs.all {
		if j.unpacking.reportNumber == number {
			j.unpacking.isUnsupported = true
			return true
		}
	}
	return false
}

// UnpackingAdmission is the result of AdmitArrivalUnpacking.
type UnpackingAdmission uint8

const (
	// UnpackingDelayed means that a version is in transit, and the caller should ask again.
	UnpackingDelayed UnpackingAdmission = iota
	// UnpackingAdmitted means that the cell receives no version of the task until the OperationPrepare has completed.
	UnpackingAdmitted
	// UnpackingRefused means that the handoff has precedence, and the new instance unpacks the inputs.
	UnpackingRefused
)

// AdmitArrivalUnpacking decides whether the OperationPrepare of a task that moves here with SharesStorage may unpack its inputs now.
func (c *Cell) AdmitArrivalUnpacking(taskID uint64) UnpackingAdmission {
	j, o := c.findJob(taskID), c.findObject(taskID)
	switch {
	case !c.IsPreparing(taskID) || !ledger.RequiresStaging(j.task):
		return UnpackingRefused
	case o != nil && (o.pushCount > 0 || o.operation != nil && o.operation.Kind == OperationFetch):
		return UnpackingDelayed
	}
	j.isUnpackingArrival = true
	return UnpackingAdmitted
}

func (c *Cell) isUnpackingArrival(taskID uint64) bool {
	j := c.findJob(taskID)
	return j != nil && j.isUnpackingArrival
}
