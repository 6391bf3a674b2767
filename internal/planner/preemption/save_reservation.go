package preemption

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A task that gets a reservation waits for the saves of its victims. But a claim on a revocable instance can also arise
// from reservations that already exist: when a job begins to overrun, or another is slowed or extended. So whichever
// transaction would shorten a save also postpones the reservations that are in its way, as far as their slack allows.

// shortSave is what an occupant needs beyond its allotment to save its state. A grant that it does not need is empty.
type shortSave struct {
	occupant         *occupant
	footprint, power timeline.Grant
}

// listShortSaves returns the saves for which the allotment leaves less than they need, if it differs in that from the state.
func (r *reconciliation) listShortSaves(link Link) (saves []shortSave) {
	if !r.mayChangeFootprints {
		return nil
	}
	var stateBytes int64
	for _, o := range r.occupants {
		if o.releaseAt != timeline.Forever && o.task.Spec.Exec != nil {
			stateBytes += ledger.EstimateStateBytes(o.task)
		}
	}
	for index := range r.occupants {
		o := &r.occupants[index]
		if o.footprintClaim == (Claim{}) && o.powerClaim == (Claim{}) || o.releaseAt == 0 {
			continue
		}
		task, old := o.task, r.state.Task(o.task.Id)
		isNewInstance := old.GetEpoch() != task.Epoch || old.Lease == nil && task.Lease.GetIsInitial()
		start := FindSaveStart(r.now, task)
		if lacksPowerToSave(r.now, task) {
			start = r.now // Its save begins by reserving that power.
		}
		if isNewInstance || start == timeline.Forever {
			continue
		}
		save := shortSave{occupant: o}
		if o.releaseAt != GetReleaseTime(old) {
			end := min(start+ComputeSaveTime(link, task, stateBytes), task.Spec.Deadline)
			save.footprint = timeline.Grant{Start: max(r.now, o.releaseAt), End: end, Load: ledger.GetInstanceFootprint(task.Spec)}
		}
		if task.Lease != nil && ledger.SavesOnStopSignal(task) {
			end := min(start+task.Spec.StopGracePeriod, lifecycle.GetReservationEnd(task), task.Lease.ExpiresAt)
			if old.Lease != nil && !ledger.IsBorrowing(old) {
				end = min(end, lifecycle.GetReservationEnd(old))
			}
			save.power = timeline.Grant{Start: max(r.now, start, getEnd(o.profile)), End: end, Load: lifecycle.GetMinLoad(task.Spec)}
		}
		if save.getMissingTime() > 0 {
			saves = append(saves, save)
		}
	}
	return saves
}

// getMissingTime returns the milliseconds of footprint and of power that the save lacks.
func (s shortSave) getMissingTime() int64 {
	return max(0, s.footprint.End-s.footprint.Start) + max(0, s.power.End-s.power.Start)
}

func sumMissingTime(saves []shortSave) (sum int64) {
	for _, save := range saves {
		sum += save.getMissingTime()
	}
	return sum
}

// reserveSaves is allotCell, but first adds to transaction the postponements that lengthen a save which it would shorten.
// If the reservations lack the slack for the whole saves, it tries half of their time, and so on.
func (c *Reconciler) reserveSaves(cell *ledger.Cell, transaction *ledgerpb.Transaction) *reconciliation {
	r := c.allotCell(cell, transaction)
	saves := r.listShortSaves(c.planner)
	var duration int64
	for _, save := range saves {
		duration = max(duration, save.footprint.End-r.now, save.power.End-r.now)
	}
	for ; len(saves) > 0 && duration > lifecycle.StartLead; duration /= 2 {
		unallotted := c.newReconciliation(cell, transaction)
		unallotted.listTasks()
		budget := &unallotted.budget
		budget.AddProfile(r.listHeldGrants(saves, r.now+duration))
		budget.Remove(r.now+duration, timeline.Forever, r.indefiniteFootprint) // A window that waits for such a job may still be shifted.
		revisions := shiftReservations(c.planner.NewHost(cell), r.now, cell, budget, transaction.Tasks, r.mayReviseRecord)
		if len(revisions) == 0 {
			continue
		}
		unchanged := slices.DeleteFunc(slices.Clone(transaction.Tasks), func(task *ledgerpb.Task) bool { return findTask(revisions, task.Id) != nil })
		trial := c.allotCell(cell, &ledgerpb.Transaction{Time: r.now, Cells: transaction.Cells, Tasks: append(unchanged, revisions...)})
		if sumMissingTime(trial.listShortSaves(c.planner)) >= sumMissingTime(saves) {
			continue
		}
		if task := saves[0].occupant.task; !slices.Contains(transaction.Tasks, task) {
			// Only beside a revised instance does the ledger admit a window that waits for a footprint.
			revisions = append(revisions, lifecycle.CopyTask(task))
		}
		addRevisions(transaction, revisions, r.state.Task)
		return c.allotCell(cell, transaction)
	}
	return r
}

// mayReviseRecord reports whether task, a record of the transaction, is a window, or an instance that stays as it is but for its profile.
func (r *reconciliation) mayReviseRecord(task *ledgerpb.Task) bool {
	old := r.state.Task(task.Id)
	return ledger.HasAdvanceReservation(task) || ledger.IsStarted(old) && ledger.IsStarted(task) && old.Epoch == task.Epoch && task.Move == nil
}

// addRevisions adds revisions to transaction. If that already has a record of the task, it changes that record, which the caller's reply shares.
// getCommitted returns the ledger's record of a task, or nil.
func addRevisions(transaction *ledgerpb.Transaction, revisions []*ledgerpb.Task, getCommitted func(id uint64) *ledgerpb.Task) {
	for _, revision := range revisions {
		if task := findTask(transaction.Tasks, revision.Id); task != nil {
			if task.Decision.Version != getCommitted(task.Id).GetDecision().GetVersion() {
				// The revision replaces the transaction's own decision.
				revision.Decision.Version, revision.Decision.Verdict = task.Decision.Version, task.Decision.Verdict
			}
			task.Reservation, task.StorageCells, task.Decision = revision.Reservation, revision.StorageCells, revision.Decision
			task.WorkDone, task.WorkTime = revision.WorkDone, revision.WorkTime
		} else {
			transaction.Tasks = append(transaction.Tasks, revision)
		}
	}
}

// listHeldGrants returns what the occupants have until end if they also get saves, and the footprint that any without a lease has later.
func (r *reconciliation) listHeldGrants(saves []shortSave, end int64) (grants []timeline.Grant) {
	for _, save := range saves {
		grants = append(grants, TruncateProfile([]timeline.Grant{save.footprint, save.power}, end)...)
	}
	for _, o := range r.occupants {
		footprint := timeline.Grant{Start: r.now, End: o.releaseAt, Load: ledger.GetInstanceFootprint(o.task.Spec)}
		if o.task.Lease != nil {
			footprint.End = min(footprint.End, end)
		}
		grants = append(grants, footprint)
		if HasFirmLease(o.task) {
			grants = append(grants, TruncateProfile(o.profile, end)...)
		}
	}
	return slices.DeleteFunc(grants, func(grant timeline.Grant) bool { return grant.End <= grant.Start })
}
