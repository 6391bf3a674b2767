package planner

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// DefaultObjectRetention is for how many milliseconds results and artifacts are kept.
const DefaultObjectRetention = 7 * 24 * 3_600_000

// findInstance returns the task if the instance is the current one and runs on
// the named cell. Otherwise it returns the refusal that tells the instance to stop.
func (c *custodian) findInstance(cellName string, instance *ledgerpb.Instance) (*ledgerpb.Task, *ledgerpb.Result) {
	task := c.state.Task(instance.GetTaskId())
	if !ledger.IsStarted(task) || task.Epoch != instance.Epoch || task.Cell != cellName {
		return nil, refuse(ledgerpb.Refusal_REFUSAL_STALE_EPOCH, "task %d has no instance with epoch=%d on cell %q",
			instance.GetTaskId(), instance.GetEpoch(), cellName)
	}
	return task, nil
}

// acknowledgeCheckpoint commits a checkpoint with its outputs. The final
// checkpoint of a move commits together with the transfer, or aborts a move that would cost the deadline.
func (c *custodian) acknowledgeCheckpoint(now int64, cellName string, report *ledgerpb.CheckpointReport) *ledgerpb.Result {
	old, refusal := c.findInstance(cellName, report.Instance)
	if refusal != nil {
		return refusal
	}
	if report.MoveAttempt != 0 && report.MoveAttempt != old.Move.GetAttempt() {
		return refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "move attempt=%d, current attempt=%d", report.MoveAttempt, old.Move.GetAttempt())
	}
	if report.MoveAttempt == 0 && proto.Equal(report.Checkpoint.GetContent(), old.Checkpoint.GetContent()) {
		return &ledgerpb.Result{}
	}
	if report.MoveAttempt != 0 && isHandoffTooStale(now, old, report.Checkpoint.GetWorkDone()) {
		c.moveRetryTimes[old.Id] = max(now, getReservationEnd(old)) + moveRetryDelay
		return c.planner.commitResult(c.planner.newTransaction(now, withoutMove(old)), &ledgerpb.Result{})
	}
	task := copyTask(old)
	task.TransferredBytes += report.TransferredBytes
	transaction := c.planner.newTransaction(now, task)
	if refusal := c.addCheckpoint(transaction, task, report.Checkpoint, report.Receipts); refusal != nil {
		return refusal
	}
	if report.MoveAttempt != 0 {
		if refusal := c.transferOwnership(transaction, task); refusal != nil {
			return refusal
		}
	}
	return c.planner.commitResult(transaction, &ledgerpb.Result{})
}

// acceptResult adds the final outputs and logs of an exit to the transaction.
// task is a new record that still has the exiting instance's cell and epoch.
func (c *custodian) acceptResult(transaction *ledgerpb.Transaction, task *ledgerpb.Task, exit *ledgerpb.ExitReport) ledgerpb.Refusal {
	if exit.Result == nil {
		return ledgerpb.Refusal_REFUSAL_NONE
	}
	return c.addCheckpoint(transaction, task, exit.Result, exit.Receipts).GetRefusal()
}

// addCheckpoint sets the checkpoint of task, a new record, and adds the object
// that stores it to the transaction. It returns a refusal, or nil.
func (c *custodian) addCheckpoint(transaction *ledgerpb.Transaction, task *ledgerpb.Task,
	reported *ledgerpb.Checkpoint, receipts []*ledgerpb.Receipt,
) *ledgerpb.Result {
	old := c.state.Task(task.Id)
	content, previous := reported.GetContent(), old.Checkpoint
	if content.GetEpoch() != old.Epoch || ledger.CompareVersions(content, previous.GetContent()) <= 0 ||
		!ledger.ListsNewOutputs(reported, previous) {
		return refuse(ledgerpb.Refusal_REFUSAL_CONFLICT,
			"checkpoint epoch=%d sequence=%d output_count=%d does not follow epoch=%d sequence=%d output_count=%d",
			content.GetEpoch(), content.GetSequence(), reported.GetOutputCount(),
			previous.GetContent().GetEpoch(), previous.GetContent().GetSequence(), previous.GetOutputCount())
	}
	checkpoint := &ledgerpb.Checkpoint{
		Content: content, WorkDone: reported.WorkDone, CommittedAt: transaction.Time,
		OutputCount: reported.OutputCount, NewOutputs: reported.NewOutputs,
	}
	inheritStateHistory(checkpoint, previous)
	if ledger.HasData(content) {
		object := c.editObject(transaction.Time, old)
		if checkpoint.Holders = c.acknowledgeContent(object, content, receipts, old.Cell); checkpoint.Holders == nil {
			return refuse(ledgerpb.Refusal_REFUSAL_INSUFFICIENT_COPIES,
				"%d receipts do not amount to the required copies on healthy cells", len(receipts))
		}
		transaction.Objects = append(transaction.Objects, object)
	}
	task.Checkpoint = checkpoint
	return nil
}

// acknowledgeContent makes content the version of object, a mutable record. It
// returns the cells that hold it, or nil if the receipts are insufficient.
func (c *custodian) acknowledgeContent(object *ledgerpb.Object, content *ledgerpb.Content, receipts []*ledgerpb.Receipt, source string) []string {
	var holders []string
	for _, replica := range object.Replicas {
		replica.Fetching = false
		replica.Verified = c.state.IsCurrent(replica) && slices.ContainsFunc(receipts, func(receipt *ledgerpb.Receipt) bool {
			return receipt.Cell == replica.Cell && receipt.Grant == replica.Grant
		})
		if replica.Verified {
			holders = append(holders, replica.Cell)
		}
	}
	if !c.state.AreSufficientHolders(holders, source) {
		c.repairs.schedule(object.Id, 0)
		return nil
	}
	object.Content = content
	object.ReservedBytes = max(object.ReservedBytes, getContentBytes(content))
	return holders
}

// completeTransaction adds the object changes that the transaction's task
// changes imply: a new instance needs replicas, and a finished task keeps only its result.
func (c *custodian) completeTransaction(transaction *ledgerpb.Transaction) {
	for _, task := range transaction.Tasks {
		if task.Spec == nil || !ledger.NeedsObject(task.Spec) {
			continue
		}
		c.recordUnsavedLogs(transaction, task)
		switch {
		case ledger.IsFinished(task) && c.state.Object(task.Id) != nil:
			c.retireObject(transaction.Time, c.includeObject(transaction, task), task)
		case ledger.IsStarted(task) && task.Epoch != c.state.Task(task.Id).GetEpoch():
			c.prepareReplicas(transaction, c.includeObject(transaction, task), task)
		}
	}
}

// includeObject returns the task's mutable object in the transaction, adding it if necessary.
func (c *custodian) includeObject(transaction *ledgerpb.Transaction, task *ledgerpb.Task) *ledgerpb.Object {
	for _, object := range transaction.Objects {
		if object.Id == task.Id {
			return object
		}
	}
	object := c.editObject(transaction.Time, task)
	transaction.Objects = append(transaction.Objects, object)
	return object
}

// prepareReplicas designates the cell of a new instance, and the others that its
// checkpoints need. Repair releases the surplus afterwards, and admits the fetches.
func (c *custodian) prepareReplicas(transaction *ledgerpb.Transaction, object *ledgerpb.Object, task *ledgerpb.Task) {
	cell := c.state.Cell(task.Cell).Record
	for _, replaced := range transaction.Cells {
		if replaced.Name == task.Cell {
			cell = replaced
		}
	}
	c.designate(object, cell)
	c.claimStorage(transaction.Time, object, task)
	if !ledger.HasData(object.Content) {
		c.addMissingReplicas(transaction.Time, object, task, task.Cell)
	}
}

// retireObject keeps the object of a finished task while it has a result or unsaved logs.
// A program that failed or was rejected keeps its state too, which its tenant can download.
func (c *custodian) retireObject(now int64, object *ledgerpb.Object, task *ledgerpb.Task) {
	if len(object.Content.GetResultTree()) == 0 && len(object.UnsavedLogs) == 0 {
		object.Deleted = true
		return
	}
	object.ExpiresAt = now + c.getObjectRetention()
	if object.Content == nil {
		object.ReservedBytes = 0
		return
	}
	isUnfinishedWork := task.Status == ledgerpb.Status_STATUS_FAILED || task.Status == ledgerpb.Status_STATUS_REJECTED
	if object.KeepsState = task.Spec.Exec != nil && isUnfinishedWork; object.KeepsState {
		object.ReservedBytes = getContentBytes(object.Content)
		return
	}
	// A checkpoint must be stored whole by the transaction that acknowledges it. Repair releases its state afterwards.
	if ledger.CompareVersions(object.Content, c.state.Object(object.Id).Content) == 0 || len(object.Content.StateTree) == 0 {
		releaseState(object)
	}
}

// releaseState leaves only the result in object, a mutable record of a finished task.
func releaseState(object *ledgerpb.Object) {
	content := object.Content
	object.Content = &ledgerpb.Content{
		Epoch: content.Epoch, Sequence: content.Sequence, ResultTree: content.ResultTree, ResultBytes: content.ResultBytes,
	}
	object.ReservedBytes = content.ResultBytes
}

// hasObsoleteState reports whether the object stores a state that its finished task does not keep.
func hasObsoleteState(object *ledgerpb.Object) bool {
	return object.ExpiresAt != 0 && !object.KeepsState && len(object.Content.GetStateTree()) > 0
}

func (c *custodian) getObjectRetention() int64 {
	return cmp.Or(c.state.Policy().ObjectRetention, DefaultObjectRetention)
}
