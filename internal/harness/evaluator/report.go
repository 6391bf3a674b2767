package evaluator

import (
	"cmp"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/quality"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const loadWindow = 10 * time.Second

// Report is the result of an evaluation. A share of nothing is 1.
type Report struct {
	Bound              scenario.Bound `json:"bound"`
	GoodputWattSeconds float64        `json:"goodput_watt_seconds"`
	// Goodput and GreedyGoodput are shares of the bound.
	Goodput       float64   `json:"goodput"`
	GreedyGoodput float64   `json:"greedy_goodput"`
	BudgetUse     BudgetUse `json:"budget_use"`
	LostWork      LostWork  `json:"lost_work"`

	TaskCount     int            `json:"task_count"`
	FirstOutcomes map[string]int `json:"first_outcomes"`
	// ReservedDeferralShare is the share of first deferrals that a reservation backs.
	ReservedDeferralShare float64 `json:"reserved_deferral_share"`
	// The finish shares leave out cancelled tasks, and unfinished ones whose deadline follows the end.
	AcceptedFinishShare float64 `json:"accepted_finish_share"`
	CriticalFinishShare float64 `json:"accepted_critical_finish_share"`
	WindowsKeptShare    float64 `json:"reserved_windows_kept_share"`
	OverdueTasks        int     `json:"overdue_tasks"`
	// These are shares of the true watt-seconds that count as goodput.
	FinishedByPriority map[string]float64 `json:"finished_by_priority"`
	FinishedBySize     map[string]float64 `json:"finished_by_size"`
	WorstTenantShare   float64            `json:"worst_tenant_share"`
	quality.Figures

	DecisionsPerTask           float64 `json:"decisions_per_task"`
	MaxDecisions               uint64  `json:"max_decisions"`
	MovesPerTask               float64 `json:"moves_per_task"`
	MeanSecondsToStart         float64 `json:"mean_seconds_to_start"`
	MeanRejectionNoticeSeconds float64 `json:"mean_rejection_notice_seconds"`
	TransactionsPerTask        float64 `json:"transactions_per_task"`
	// MeanBacklog and MaxBacklog count the deferred tasks.
	MeanBacklog float64 `json:"mean_backlog"`
	MaxBacklog  int     `json:"max_backlog"`
	// The planner's times are the only figures that vary between runs of one file.
	// PeakPlannerCores is its time in the busiest loadWindow, divided by that window.
	PeakPlannerCores           float64 `json:"peak_planner_cores"`
	PlannerMicrosecondsPerTask float64 `json:"planner_microseconds_per_task"`
	IgnoredFaults              int     `json:"ignored_faults"`
}

// mean accumulates a weighted mean.
type mean struct{ sum, weight float64 }

func (m *mean) add(value, weight float64) { m.sum, m.weight = m.sum+value*weight, m.weight+weight }

func (m *mean) getValue() float64 { return m.sum / cmp.Or(m.weight, 1) }

func getShare(tally quality.Tally) float64 { return tally.Summarize().Share }

func getShares(groups quality.Groups) map[string]float64 {
	shares := map[string]float64{}
	for group, work := range groups {
		shares[group] = getShare(work)
	}
	return shares
}

type statistics struct {
	Report
	losses lossStatistics
	// waitingCount counts the unfinished tasks without an instance that need no approval.
	waitingCount int
	// windowStarts holds, by task id, the starts of the reserved windows that are not yet kept or broken.
	windowStarts                                    map[uint64][]int64
	reservedDeferrals, windows                      quality.Tally
	decisions, moves, startDelays, rejectionNotices mean
	budget                                          budgetMeter
	plannerTime                                     time.Duration
	// windowTimes holds the planner's time in each loadWindow.
	windowTimes      map[time.Duration]time.Duration
	transactionCount int
	backlog          mean
	// firstDecisions holds, by task id, the first decisions of the unfinished tasks.
	firstDecisions    map[uint64]quality.Task
	quality           quality.Counter
	ignoredFaultCount int
}

func newStatistics() *statistics {
	return &statistics{
		Report: Report{FirstOutcomes: map[string]int{}}, windowStarts: map[uint64][]int64{}, losses: lossStatistics{unrecovered: map[uint64]*victim{}},
		windowTimes: map[time.Duration]time.Duration{}, firstDecisions: map[uint64]quality.Task{},
	}
}

func countWaiting(task *ledgerpb.Task) int {
	if task.GetStatus() == ledgerpb.Status_STATUS_PENDING && task.Decision.Outcome == umbrav1.Outcome_OUTCOME_DEFERRED {
		return 1
	}
	return 0
}

// observeTask counts the replacement of old, which may be nil, by task.
func (s *statistics) observeTask(now int64, old, task *ledgerpb.Task) {
	s.losses.observeTask(task)
	decision := task.Decision
	isDeferred := decision.Outcome == umbrav1.Outcome_OUTCOME_DEFERRED
	s.waitingCount += countWaiting(task) - countWaiting(old)
	if old == nil {
		s.TaskCount++
		s.MaxBacklog = max(s.MaxBacklog, s.waitingCount)
		first := describeWork(scenario.TaskKey{Tenant: task.Tenant, RequestID: task.RequestId}, task.Spec)
		first.DecidedAt, first.WindowStart, first.IsDeferred, first.IsReserved = toElapsed(now), toElapsed(decision.WindowStart), isDeferred, decision.WindowReserved
		first.IsUnlikely, first.IsRejectedInitially = decision.WindowUnlikely, task.Status == ledgerpb.Status_STATUS_REJECTED
		s.firstDecisions[task.Id] = first
		s.FirstOutcomes[decision.Outcome.String()]++
		if isDeferred {
			s.reservedDeferrals.Add(decision.WindowReserved, 1)
		}
	} else if !ledger.IsAccepting(old.Decision.Outcome) && now > task.Spec.Deadline {
		s.OverdueTasks++
	}
	if isDeferred && decision.WindowReserved && task.StartedAt == 0 && decision != old.GetDecision() {
		s.windowStarts[task.Id] = append(s.windowStarts[task.Id], decision.WindowStart)
	}
	isFirstStart := task.StartedAt != 0 && task.StartedAt != old.GetStartedAt() // A recall clears StartedAt.
	if isFirstStart {
		s.startDelays.add(float64(task.StartedAt-task.SubmittedAt)/1000, 1)
	}
	if isFirstStart || task.Status == ledgerpb.Status_STATUS_REJECTED {
		for _, start := range s.windowStarts[task.Id] {
			s.windows.Add(isFirstStart && now <= start+quality.WindowTolerance.Milliseconds(), 1)
		}
		delete(s.windowStarts, task.Id)
	}
	if ledger.IsFinished(task) {
		s.observeOutcome(now, task)
	}
}

// observeOutcome counts a task that has finished, or that the end of the run has cut short.
func (s *statistics) observeOutcome(now int64, task *ledgerpb.Task) {
	spec := task.Spec
	s.decisions.add(float64(task.Decision.Version), 1)
	s.MaxDecisions = max(s.MaxDecisions, task.Decision.Version)
	s.moves.add(float64(task.MoveCount), 1)
	outcome := s.firstDecisions[task.Id]
	delete(s.firstDecisions, task.Id)
	if task.Status == ledgerpb.Status_STATUS_CANCELLED {
		return
	}
	isInTime := task.Status == ledgerpb.Status_STATUS_SUCCEEDED && task.FinishedAt <= spec.Deadline
	if task.Status == ledgerpb.Status_STATUS_REJECTED && task.Decision.Version > 1 {
		s.rejectionNotices.add(float64(spec.Deadline-now)/1000, 1)
	}
	if !ledger.IsFinished(task) && !ledger.IsAccepting(task.Decision.Outcome) && spec.Deadline < now {
		s.OverdueTasks++
	}
	outcome.WasAccepted, outcome.HasStarted, outcome.StartedAt = task.StartedAt != 0, task.StartedAt != 0, toElapsed(task.StartedAt)
	outcome.IsRejected, outcome.IsFinishedInTime = task.Status == ledgerpb.Status_STATUS_REJECTED, isInTime
	outcome.IsOpen = !ledger.IsFinished(task) && spec.Deadline > now
	s.quality.AddTask(outcome)
}

func (s *statistics) newReport(bound scenario.Bound, greedyWattSeconds float64) *Report {
	report := s.Report
	report.Figures, report.MeanBacklog = s.quality.Summarize(), s.backlog.getValue()
	report.Bound, report.GoodputWattSeconds = bound, s.quality.FinishedWattSeconds
	report.IgnoredFaults = s.ignoredFaultCount
	report.Goodput = getShare(quality.Tally{HeldWeight: report.GoodputWattSeconds, Weight: bound.WattSeconds})
	report.GreedyGoodput = getShare(quality.Tally{HeldWeight: greedyWattSeconds, Weight: bound.WattSeconds})
	report.BudgetUse = s.budget.summarize(report.GoodputWattSeconds / cmp.Or(bound.Budget, 1))
	report.ReservedDeferralShare, report.WindowsKeptShare = getShare(s.reservedDeferrals), getShare(s.windows)
	report.AcceptedFinishShare, report.CriticalFinishShare = getShare(s.quality.Accepted), getShare(s.quality.Critical)
	report.FinishedByPriority, report.FinishedBySize = getShares(s.quality.ByPriority), getShares(s.quality.BySize)
	report.WorstTenantShare = 1
	for _, work := range s.quality.ByTenant {
		if work.Count >= quality.MinRankedTasks {
			report.WorstTenantShare = min(report.WorstTenantShare, getShare(work))
		}
	}
	report.DecisionsPerTask, report.MovesPerTask = s.decisions.getValue(), s.moves.getValue()
	report.MeanSecondsToStart, report.MeanRejectionNoticeSeconds = s.startDelays.getValue(), s.rejectionNotices.getValue()
	report.PlannerMicrosecondsPerTask = float64(s.plannerTime.Microseconds()) / float64(max(1, s.TaskCount))
	for _, busyTime := range s.windowTimes {
		report.PeakPlannerCores = max(report.PeakPlannerCores, busyTime.Seconds()/loadWindow.Seconds())
	}
	report.TransactionsPerTask = float64(s.transactionCount) / float64(max(1, s.TaskCount))
	return &report
}
