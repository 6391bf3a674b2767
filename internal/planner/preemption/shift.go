package preemption

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// maxShiftRounds bounds how often the reservations are fitted again around one that cannot be postponed.
const maxShiftRounds = 8

// shift places the reservations of a cell again. Each keeps its profile if that still fits. They go in their present order, or else
// by deadline, and then with each window as early as it fits. If one still fits nowhere, those with little slack stay, and so does each that then fits nowhere.
type shift struct {
	host     Host
	now      int64
	cellName string
	budget   timeline.Timeline
	// advancesWindows is set while each window takes the earliest fit, instead of keeping its own.
	advancesWindows bool
}

// shiftReservations returns the next revisions of the tasks that it postpones to make room in budget, which contains
// all reservations of cell. Every task still finishes in time. newRecords replace their tasks, and only those that satisfy mayRevise may be postponed.
func shiftReservations(host Host, now int64, cell *ledger.Cell, budget *timeline.Timeline, newRecords []*ledgerpb.Task, mayRevise func(*ledgerpb.Task) bool) []*ledgerpb.Task {
	tasks := slices.DeleteFunc(slices.Collect(cell.Tasks()), func(task *ledgerpb.Task) bool { return findTask(newRecords, task.Id) != nil })
	for _, task := range newRecords {
		if mayRevise(task) {
			tasks = append(tasks, task)
		}
	}
	tasks = slices.DeleteFunc(tasks, func(task *ledgerpb.Task) bool { return task.Cell != cell.Name || !canShift(now, task) })
	slices.SortStableFunc(tasks, func(a, b *ledgerpb.Task) int {
		return cmp.Or(cmp.Compare(findLastStart(now, a), findLastStart(now, b)), cmp.Compare(computeSlack(a), computeSlack(b)))
	})
	s := shift{host: host, now: now, cellName: cell.Name}
	byDeadline := slices.SortedStableFunc(slices.Values(tasks), func(a, b *ledgerpb.Task) int { return cmp.Compare(a.Spec.Deadline, b.Spec.Deadline) })
	for index, order := range [][]*ledgerpb.Task{tasks, byDeadline, byDeadline} {
		s.advancesWindows = index == 2
		if revisions, failedIndex := s.placeTasks(budget, order); failedIndex < 0 {
			return revisions
		}
	}
	s.advancesWindows, tasks = false, slices.DeleteFunc(tasks, lacksSlack)
	for range maxShiftRounds {
		revisions, failedIndex := s.placeTasks(budget, tasks)
		if failedIndex < 0 {
			return revisions
		}
		tasks = slices.Delete(tasks, failedIndex, failedIndex+1)
	}
	return nil
}

// findTask returns the one of tasks with id, or nil.
func findTask(tasks []*ledgerpb.Task, id uint64) *ledgerpb.Task {
	if index := slices.IndexFunc(tasks, func(task *ledgerpb.Task) bool { return task.Id == id }); index >= 0 {
		return tasks[index]
	}
	return nil
}

// canShift reports whether the task has a window or a profile that covers it. A job that forbids suspension is only throttled.
func canShift(now int64, task *ledgerpb.Task) bool {
	if ledger.HasAdvanceReservation(task) {
		return true
	}
	return len(task.Reservation) > 0 && task.Phase == ledger.PhaseActive && task.Eviction == nil &&
		ledger.GetDispatch(task) == nil && !ledger.IsOverrunning(task) && lifecycle.ComputeUncoveredWork(task) == 0 && lifecycle.GetReservationEnd(task) > now
}

// findLastStart returns when the task's reservation begins its last uninterrupted run, or now if that is in progress.
func findLastStart(now int64, task *ledgerpb.Task) int64 {
	index := len(task.Reservation) - 1
	for index > 0 && task.Reservation[index-1].End == task.Reservation[index].Start {
		index--
	}
	return max(now, task.Reservation[index].Start)
}

// lacksSlack reports whether half of the task's slack is not worth a wait, so that it must finish no later than it does.
func lacksSlack(task *ledgerpb.Task) bool { return computeSlack(task)/2 < MinSaveDelay }

// computeSlack returns how much later the task may end, for its deadline and for its consumers.
func computeSlack(task *ledgerpb.Task) int64 {
	return max(0, ledger.GetTargetFinish(task)-lifecycle.GetReservationEnd(task))
}

// listShiftedGrants returns the part of the task's reservation that a postponement frees. An instance keeps its footprint.
func (s *shift) listShiftedGrants(task *ledgerpb.Task) []timeline.Grant {
	grants := lifecycle.AppendGrants(nil, task.Reservation, s.now)
	if !ledger.IsStarted(task) {
		occupation := ledger.GetOccupation(task, s.cellName)
		occupation.Start = min(max(s.now, occupation.Start), occupation.End)
		grants = append(grants, occupation)
	}
	return grants
}

// placeTasks returns the next revisions of the tasks that it postpones and -1, or the index of the first task that fits nowhere.
func (s *shift) placeTasks(budget *timeline.Timeline, tasks []*ledgerpb.Task) (revisions []*ledgerpb.Task, failedIndex int) {
	s.budget.CopyFrom(budget, s.now)
	s.host.AddCost(1 + int64(len(tasks)/4))
	for _, task := range tasks {
		s.budget.RemoveProfile(s.listShiftedGrants(task))
	}
	for index, old := range tasks {
		grants := s.listShiftedGrants(old)
		var task *ledgerpb.Task
		if shortIndex := slices.IndexFunc(grants, func(grant timeline.Grant) bool { return !s.budget.CanReserve(grant) }); shortIndex >= 0 {
			if task = s.postponeTask(old); task == nil {
				return nil, index
			}
			shortfall, _ := s.budget.FindShortfall(grants[shortIndex])
			cause, _ := lifecycle.ToCause(shortfall)
			lifecycle.DecideTask(s.now, task, cause)
			revisions = append(revisions, task)
		} else if task = s.advanceWindow(old); task != nil {
			revisions = append(revisions, task)
		}
		s.budget.AddProfile(grants)
		if task != nil {
			ledger.AddReservations(&s.budget, old, s.cellName, -1)
			ledger.AddReservations(&s.budget, task, s.cellName, 1)
		}
	}
	return revisions, -1
}

// advanceWindow returns the next revision of old with an earlier window that is not yet due, or nil.
func (s *shift) advanceWindow(old *ledgerpb.Task) *ledgerpb.Task {
	if !s.advancesWindows || ledger.IsStarted(old) {
		return nil
	}
	task := s.postponeTask(old)
	if task == nil || task.Reservation[0].Start >= old.Reservation[0].Start {
		return nil
	}
	lifecycle.DecideTask(s.now, task, lifecycle.GetCause(old))
	return task
}

// postponeTask returns the next revision of old with a profile that fits the budget, or nil. It leaves the task ReservedSlack, or half of its slack.
func (s *shift) postponeTask(old *ledgerpb.Task) *ledgerpb.Task {
	s.host.AddCost(2)
	task, demand := lifecycle.CopyTask(old), s.host.NewDemand(s.now, old)
	demand.End = min(demand.End, lifecycle.GetReservationEnd(old)+computeSlack(old)-min(ReservedSlack, computeSlack(old)/2))
	if lacksSlack(old) {
		demand.End = min(demand.End, lifecycle.GetReservationEnd(old))
	}
	if ledger.IsStarted(old) {
		demand.End = min(demand.End, findVacancyEnd(s.now, &s.budget, ledger.GetOccupation(old, s.cellName)))
		profile, isFound := s.budget.Fit(&demand, nil)
		if !isFound {
			return nil
		}
		s.host.AddStopReserve(s.now, task, &s.budget, &demand, profile)
		lifecycle.ReplaceProfile(s.now, task, profile)
		return task
	}
	if s.advancesWindows {
		demand.Start = max(demand.Start, s.now+2*lifecycle.StartLead)
	} else {
		demand.Start = max(demand.Start, old.Reservation[0].Start)
	}
	profile, isFound := s.host.FitIncoming(s.now, old, &s.budget, &demand, true)
	if !isFound {
		return nil
	}
	s.host.AddStopReserve(s.now, task, &s.budget, &demand, profile)
	s.host.ReplaceWindow(s.now, task, profile)
	return task
}
