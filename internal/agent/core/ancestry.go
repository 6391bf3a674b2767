package core

import (
	"maps"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// continueResumePoint sets the work and the outputs of the job's instance to those of the resume point of task. Under
// a claim, that point can change while the instance starts, so only the record of the successful start is final.
func (j *job) continueResumePoint(task *ledgerpb.Task) {
	restored := ledger.GetResumePoint(task)
	j.workDone, j.capturedWork = restored.GetWorkDone(), restored.GetWorkDone()
	j.lastSequence = max(j.lastSequence, restored.GetContent().GetSequence())
	j.outputs, j.outputCount = nil, restored.GetOutputCount()
	if restored != task.Checkpoint {
		j.outputs = slices.Clip(restored.NewOutputs)
	}
}

// newAncestry returns the ancestry of the execution that start, an OperationStart, has begun for the job.
func (c *Cell) newAncestry(j *job, start *Operation) *ledgerpb.Ancestry {
	task, restored := start.Task, ledger.GetResumePoint(start.Task)
	ancestry := &ledgerpb.Ancestry{}
	if restored != task.Checkpoint && restored.Ancestry != nil {
		ancestry = ledger.CopyMessage(restored.Ancestry)
	} else if restored != nil {
		ancestry.AcknowledgedEpoch, ancestry.AcknowledgedSequence = task.Checkpoint.GetContent().GetEpoch(), task.Checkpoint.GetContent().GetSequence()
		for _, version := range slices.Concat([]*ledgerpb.Checkpoint{task.Checkpoint}, ledger.GetPoints(task)) {
			if version != nil {
				ancestry.Executions = append(ancestry.Executions, ledger.GetExecution(version))
			}
		}
	}
	if ancestry.ClaimingCell = ""; j.claim != nil {
		ancestry.ClaimingCell = c.config.Name // Only an adoption clears it, since the result of a refused claim can still be captured.
	}
	ancestry.Executions = append(slices.Clip(ancestry.Executions), &ledgerpb.Execution{Epoch: task.Epoch, BootId: c.config.BootID})
	for _, id := range slices.Sorted(maps.Keys(start.ProducerResults)) {
		ancestry.ProducerResults = append(slices.Clip(ancestry.ProducerResults), &ledgerpb.ProducerResult{TaskId: id, ResultTree: start.ProducerResults[id].GetResultTree()})
	}
	return ancestry
}

// describeAncestry returns the ancestry of the version with sequence that the job's instance captures.
// It is nil for a job without data, and for one that an earlier release has started.
func (j *job) describeAncestry(sequence uint64) *ledgerpb.Ancestry {
	if j.ancestry == nil {
		return nil
	}
	ancestry := ledger.CopyMessage(j.ancestry)
	ancestry.Executions = slices.Clone(ancestry.Executions)
	own := &ancestry.Executions[len(ancestry.Executions)-1]
	*own = &ledgerpb.Execution{Epoch: (*own).Epoch, BootId: (*own).BootId, Sequence: sequence}
	// The schedule may show the checkpoint of another execution of a granted epoch.
	acknowledged := j.task.GetCheckpoint()
	if ledger.CompareVersions(acknowledged.GetContent(), ledger.GetAcknowledgedAncestor(ancestry)) > 0 && ledger.ContinuesVersion(&ledgerpb.Checkpoint{Ancestry: ancestry}, acknowledged) {
		ancestry.AcknowledgedEpoch, ancestry.AcknowledgedSequence, ancestry.ProducerResults = acknowledged.Content.Epoch, acknowledged.Content.Sequence, nil
		ancestry.Executions = slices.DeleteFunc(ancestry.Executions, func(execution *ledgerpb.Execution) bool {
			return execution.Epoch < ledger.GetExecution(acknowledged).Epoch
		})
	}
	return ancestry
}
