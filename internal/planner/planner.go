// Package planner makes a shard's decisions. It turns commands and the passage
// of time into ledger transactions, and applies each one at once, so the next
// decision sees it.
//
// The package is pure: it has no I/O, clock, goroutine or floating point, and no
// result depends on map order. Units are those of ledgerpb.
package planner

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Never is the result of NextWakeTime when no work is scheduled.
const Never = timeline.Forever

// Planner decides for one shard. Every replica has one and calls Observe; only
// the leader calls the other methods. It is not safe for concurrent use.
//
// A method that takes now treats a value before the ledger's time as that time.
type Planner struct {
	state     *ledger.State
	custodian *custodian
	changes   []*ledger.Change
	errs      []error
}

// New returns a planner for state, and indexes the records that state already has.
func New(state *ledger.State) *Planner {
	p := &Planner{state: state}
	p.custodian = newCustodian(p)
	return p
}

// Observe updates the indexes after the caller has applied, reverted or loaded
// change. The planner observes the changes of Execute and Tick by itself.
func (p *Planner) Observe(change *ledger.Change) {
	p.custodian.observe(change)
}

// BecomeLeader restarts the timers that are not in the ledger. The caller has
// applied every entry of earlier terms.
func (p *Planner) BecomeLeader(now int64) {
	p.custodian.becomeLeader(max(now, p.state.Time()))
}

// Execute runs a validated command. Its result may be revealed once the
// ledger's present sequence has committed.
func (p *Planner) Execute(now int64, command *ledgerpb.Command) *ledgerpb.Result {
	return p.custodian.execute(max(now, p.state.Time()), command)
}

// Tick does a bounded amount of the work that is due by now. If more remains,
// NextWakeTime is at most now afterwards.
func (p *Planner) Tick(now int64) {
	p.custodian.tick(max(now, p.state.Time()))
}

// NextWakeTime returns when Tick next has work, which may be in the past, or
// Never. Any other call may change it.
func (p *Planner) NextWakeTime() int64 {
	return p.custodian.nextWakeTime()
}

// RecordHeartbeat notes that the cell's agent was alive at now.
func (p *Planner) RecordHeartbeat(now int64, cell string) {
	p.custodian.recordHeartbeat(max(now, p.state.Time()), cell)
}

// TakeChanges returns, in order, the changes that the planner has applied since the last call.
func (p *Planner) TakeChanges() []*ledger.Change {
	changes := p.changes
	p.changes = nil
	return changes
}

// TakeErrors returns why the ledger has refused transactions of the planner
// since the last call. Each error is a planner bug that changed nothing.
func (p *Planner) TakeErrors() []error {
	errs := p.errs
	p.errs = nil
	return errs
}

// newTransaction returns the ledger's next transaction, with the given tasks.
func (p *Planner) newTransaction(now int64, tasks ...*ledgerpb.Task) *ledgerpb.Transaction {
	return &ledgerpb.Transaction{Sequence: p.state.Sequence() + 1, Time: now, Tasks: tasks}
}

// commit applies the transaction and observes it. On error, the state is
// unchanged and the error is kept for TakeErrors.
func (p *Planner) commit(transaction *ledgerpb.Transaction) error {
	p.custodian.completeTransaction(transaction)
	change, err := p.state.Apply(transaction)
	if err != nil {
		p.errs = append(p.errs, err)
		return err
	}
	p.changes = append(p.changes, change)
	p.Observe(change)
	return nil
}

// commitResult commits the transaction and returns result, or an internal refusal.
func (p *Planner) commitResult(transaction *ledgerpb.Transaction, result *ledgerpb.Result) *ledgerpb.Result {
	if err := p.commit(transaction); err != nil {
		return refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	return result
}

// refuse returns the result of a command that changed nothing.
func refuse(refusal ledgerpb.Refusal, format string, arguments ...any) *ledgerpb.Result {
	return &ledgerpb.Result{Refusal: refusal, Message: fmt.Sprintf(format, arguments...)}
}
