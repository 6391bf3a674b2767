// Package commit applies the transactions of the planner and its subpackages to the ledger, and meters their work.
package commit

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Cost measures work without a clock. Its unit is one profile fit or one read of a task, which take 0.1 to 2 microseconds.
const (
	// TickCost is the cost after which a tick begins nothing more.
	TickCost = 1_000
	// RecordCost is the cost of a transaction, and of each record in it.
	RecordCost = 4
)

// ScanInterval is the period, in milliseconds, of the checks of liveness, moves and evacuations.
const ScanInterval = 250

// EmptyResult is shared by the commands that succeed without a value. No caller modifies a result.
var EmptyResult = &ledgerpb.Result{}

// Committer applies transactions, and keeps their changes until the shard takes them.
type Committer struct {
	// Audit and CallRecord belong to the command in progress, until its first transaction takes them.
	Audit      *ledgerpb.AuditRecord
	CallRecord []*ledgerpb.Setting

	state    *ledger.State
	complete func(*ledgerpb.Transaction)
	observe  func(*ledger.Change)
	changes  []*ledger.Change
	errs     []error
	// cost is the part of GetCost that the ledger does not count.
	cost, costLimit int64
}

// NewCommitter returns a committer that calls complete before it applies a transaction to state, and observe afterwards.
func NewCommitter(state *ledger.State, complete func(*ledgerpb.Transaction), observe func(*ledger.Change)) *Committer {
	return &Committer{state: state, complete: complete, observe: observe}
}

// NewTransaction returns the ledger's next transaction, with the given tasks.
func (c *Committer) NewTransaction(now int64, tasks ...*ledgerpb.Task) *ledgerpb.Transaction {
	transaction := c.state.NewTransaction()
	transaction.Sequence, transaction.Time = c.state.Sequence()+1, now
	transaction.Tasks = append(transaction.Tasks, tasks...)
	return transaction
}

// Commit applies the transaction and observes it. On error, the state is unchanged and the error is kept for TakeErrors.
func (c *Committer) Commit(transaction *ledgerpb.Transaction) error {
	transaction.Audit, c.Audit = c.Audit, nil
	transaction.ChecksOccupancy, transaction.ChecksDecisions = true, true
	if c.CallRecord != nil {
		transaction.Settings = append(transaction.Settings, c.CallRecord...)
		c.CallRecord = nil
	}
	c.cost += RecordCost * int64(1+len(transaction.Tasks)+len(transaction.Cells))
	c.complete(transaction)
	c.state.RecordRetention(transaction)
	change, err := c.applyUnlessRepeated(transaction)
	if err != nil {
		c.errs = append(c.errs, err)
		return err
	}
	c.changes = append(c.changes, change)
	c.observe(change)
	return nil
}

// CommitTasks commits a transaction that has only tasks.
func (c *Committer) CommitTasks(now int64, tasks ...*ledgerpb.Task) error {
	return c.Commit(c.NewTransaction(now, tasks...))
}

// CommitResult commits the transaction and returns result, or an internal refusal.
func (c *Committer) CommitResult(transaction *ledgerpb.Transaction, result *ledgerpb.Result) *ledgerpb.Result {
	if err := c.Commit(transaction); err != nil {
		return Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	return result
}

// CommitCell commits a transaction that has only record.
func (c *Committer) CommitCell(now int64, record *ledgerpb.Cell) *ledgerpb.Result {
	transaction := c.NewTransaction(now)
	transaction.Cells = []*ledgerpb.Cell{record}
	return c.CommitResult(transaction, EmptyResult)
}

// ListChanges returns the changes since the last TakeChanges. The slice is valid until the next commit.
func (c *Committer) ListChanges() []*ledger.Change { return c.changes }

// TakeChanges is ListChanges, and forgets the changes.
func (c *Committer) TakeChanges() []*ledger.Change {
	changes := c.changes
	c.changes = changes[:0]
	return changes
}

// TakeErrors returns why the ledger has refused transactions since the last call.
func (c *Committer) TakeErrors() []error {
	errs := c.errs
	c.errs = nil
	return errs
}

// AddCost counts work that is neither a commit nor a read of a task.
func (c *Committer) AddCost(cost int64) { c.cost += cost }

// GetCost returns the cost since the committer was created.
func (c *Committer) GetCost() int64 { return c.cost + c.state.ReadCount() }

// SetCostLimit sets the value of GetCost that ends the phase in progress.
func (c *Committer) SetCostLimit(limit int64) { c.costLimit = limit }

// RaiseCostLimit lengthens the phase in progress.
func (c *Committer) RaiseCostLimit(cost int64) { c.costLimit += cost }

// IsWithinCostLimit reports whether the phase in progress may begin another piece of work.
func (c *Committer) IsWithinCostLimit() bool { return c.GetCost() < c.costLimit }

// FindInstance returns the task if the instance is the current one and runs on
// the named cell. Otherwise it returns the refusal that tells the instance to stop.
func (c *Committer) FindInstance(cellName string, instance *ledgerpb.Instance) (*ledgerpb.Task, *ledgerpb.Result) {
	task := c.state.Task(instance.GetTaskId())
	if !ledger.IsStarted(task) || task.Epoch != instance.Epoch || task.Cell != cellName {
		return nil, Refuse(ledgerpb.Refusal_REFUSAL_STALE_EPOCH, "task %d has no instance with epoch=%d on cell %q",
			instance.GetTaskId(), instance.GetEpoch(), cellName)
	}
	return task, nil
}

// Refuse returns the result of a command that changed nothing.
func Refuse(refusal ledgerpb.Refusal, format string, arguments ...any) *ledgerpb.Result {
	return &ledgerpb.Result{Refusal: refusal, Message: fmt.Sprintf(format, arguments...)}
}
