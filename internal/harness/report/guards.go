package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/quality"
	"github.com/kobalt-orbital/umbra/internal/history"
)

const worstTenantCount = 10

// Guards are the figures that keep a good goodput or latency from hiding a bad service.
type Guards struct {
	FirstOutcomes map[string]int `json:"first_outcomes"`
	FinalStates   map[string]int `json:"final_states"`
	// ReservedShare is the share of first decisions that hold a reservation.
	ReservedShare *float64 `json:"reserved_share"`
	// AcceptedFinishShare is the share of the tasks that were ever accepted which finished by their
	// deadline. It leaves out cancelled tasks, and unfinished ones whose deadline follows the end.
	AcceptedFinishShare *float64 `json:"accepted_finish_share"`
	CriticalFinishShare *float64 `json:"accepted_critical_finish_share"`
	// WindowsKeptShare is the share of reserved windows of deferred tasks by whose start the job had started.
	WindowsKeptShare *float64 `json:"reserved_windows_kept_share"`
	// OverdueTasks counts tasks that were still waiting for a decision at their deadline, with or without a quorum.
	OverdueTasks int `json:"overdue_tasks"`

	GoodputByPriority map[string]*Service `json:"goodput_by_priority"`
	GoodputBySize     map[string]*Service `json:"goodput_by_size"`
	WorstTenants      []*Service          `json:"worst_tenants"`
	quality.Figures

	DecisionsPerTask   Distribution `json:"decisions_per_task"`
	MovesPerTask       Distribution `json:"moves_per_task"`
	TimeToStartSeconds Distribution `json:"time_to_start_seconds"`
	// RejectionNoticeSeconds is the time left to the deadline when a task that had another decision is rejected.
	RejectionNoticeSeconds Distribution `json:"rejection_notice_seconds"`
	// CheckpointAgeSeconds is the age that a job's resume point had reached when it was replaced or the job ended.
	CheckpointAgeSeconds Distribution `json:"checkpoint_age_seconds"`
	// RecomputedWattSeconds is the reserved work that fenced instances did between the capture of their last checkpoint and their death.
	RecomputedWattSeconds float64 `json:"recomputed_watt_seconds"`
	// LostSecondsByFault is the run time that a job with state repeated after its cell was killed, by the fault's action.
	LostSecondsByFault map[string]Distribution `json:"lost_seconds_by_fault"`
	ExposureSeconds    Exposure                `json:"exposure_seconds"`
}

// Service is how well a group of tasks was served. Cancelled tasks are left out.
type Service struct {
	Tenant               string   `json:"tenant,omitempty"`
	Tasks                int      `json:"tasks"`
	RequestedWattSeconds float64  `json:"requested_watt_seconds"`
	FinishedWattSeconds  float64  `json:"finished_watt_seconds"`
	Share                *float64 `json:"share"`
}

type guardCounts struct {
	Guards
	exposure                                                     exposureCounts
	losses                                                       map[string]*samples
	quality                                                      quality.Counter
	reserved, windows                                            quality.Tally
	decisions, moves, startDelays, rejectionNotices, checkpoints samples
}

func newGuardCounts() guardCounts {
	return guardCounts{losses: map[string]*samples{}, Guards: Guards{FirstOutcomes: map[string]int{}, FinalStates: map[string]int{}}}
}

// observeTask counts a task whose revision at the end of the run is last.
func (g *guardCounts) observeTask(task *history.Task, last *history.Revision, end time.Duration, faults []history.Fault) {
	request, first := task.FirstSubmit.Request, task.Revisions[0]
	revisions := task.Revisions[:slices.Index(task.Revisions, last)+1]
	g.FirstOutcomes[first.Decision.Outcome]++
	g.FinalStates[last.GetStateAt(end)]++
	g.reserved.Add(len(first.Reservation) > 0, 1)
	g.decisions.add(float64(last.Decision.Version))
	g.moves.add(float64(last.MoveCount))
	g.observeCheckpointAges(revisions, request)
	visitRecomputedWork(task, revisions, faults, func(last *history.Revision, end time.Duration, wattSeconds float64) {
		g.RecomputedWattSeconds += wattSeconds
		if action := findFatalFault(last, end, faults); action != "" && request.StateBytes > 0 {
			g.losses[action] = cmp.Or(g.losses[action], &samples{})
			g.losses[action].add(wattSeconds * 1000 / float64(request.Power))
		}
	})
	if last.State == history.StateCancelled {
		return
	}
	startTime := g.observeWaiting(task, revisions, end)
	isFinishedInTime := last.State == history.StateSucceeded && last.FinishedAt <= request.Deadline
	wasAccepted := slices.ContainsFunc(revisions, func(revision *history.Revision) bool { return revision.Decision.IsAccepting() })
	wattSeconds := float64(cmp.Or(request.ActualPower, request.Power)) / 1000 * request.GetActualDuration().Seconds()
	g.quality.AddTask(quality.Task{
		RequestID: task.RequestID, Group: request.Group, Dependencies: request.Dependencies, IsUnderdeclared: request.ActualDuration > request.Duration,
		Tenant: task.Tenant, WattSeconds: wattSeconds, Priority: request.Priority, PowerMilliwatts: request.Power, Duration: request.Duration, Deadline: request.Deadline,
		DecidedAt: first.Time, WindowStart: first.Decision.WindowStart, IsDeferred: first.Decision.Outcome == history.OutcomeDeferred,
		IsReserved: first.Decision.IsReserved, IsUnlikely: first.Decision.IsUnlikely, IsRejectedInitially: first.State == history.StateRejected,
		StartedAt: startTime, HasStarted: startTime != history.Never, IsRejected: last.State == history.StateRejected,
		WasAccepted: wasAccepted, IsFinishedInTime: isFinishedInTime, IsOpen: !last.IsFinished() && request.Deadline > end,
	})
}

// observeWaiting counts what happened while the task had no instance, and returns when it got one, or history.Never.
func (g *guardCounts) observeWaiting(task *history.Task, revisions []*history.Revision, end time.Duration) time.Duration {
	deadline, last := task.FirstSubmit.Request.Deadline, revisions[len(revisions)-1]
	startTime := history.Never
	if index := slices.IndexFunc(revisions, (*history.Revision).IsStarted); index >= 0 {
		startTime = revisions[index].Time
		g.startDelays.add(max(0, startTime-task.FirstSubmit.Scheduled).Seconds())
	}
	if last.State == history.StateRejected && last.Decision.Version > 1 {
		g.rejectionNotices.add((deadline - last.Time).Seconds())
	}
	if waiting := task.GetRevisionAt(deadline); deadline < end && waiting != nil && !waiting.IsFinished() && !waiting.Decision.IsAccepting() {
		g.OverdueTasks++
	}
	var countedVersion uint64
	for _, revision := range revisions {
		decision := revision.Decision
		due := decision.WindowStart + quality.WindowTolerance
		if decision.Outcome == history.OutcomeDeferred && decision.IsReserved && decision.Version > countedVersion && revision.Time < startTime && due <= end {
			g.windows.Add(startTime <= due, 1)
		}
		countedVersion = decision.Version
	}
	return startTime
}

// observeCheckpointAges counts the age of each resume point when it is replaced.
func (g *guardCounts) observeCheckpointAges(revisions []*history.Revision, request *history.Request) {
	var resumePointTime time.Duration
	previous := &history.Revision{}
	for _, revision := range revisions {
		if isNewResumePoint(previous, revision) || revision.Epoch != previous.Epoch || revision.IsFinished() {
			if previous.IsStarted() && request.StateBytes > 0 {
				g.checkpoints.add((revision.Time - resumePointTime).Seconds())
			}
			resumePointTime = revision.Time
		}
		previous = revision
	}
}

func (g *guardCounts) summarize() Guards {
	guards := g.Guards
	guards.Figures = g.quality.Summarize()
	guards.ReservedShare, guards.WindowsKeptShare = getShare(g.reserved), getShare(g.windows)
	guards.AcceptedFinishShare, guards.CriticalFinishShare = getShare(g.quality.Accepted), getShare(g.quality.Critical)
	guards.DecisionsPerTask, guards.MovesPerTask = g.decisions.summarize(), g.moves.summarize()
	guards.TimeToStartSeconds, guards.RejectionNoticeSeconds = g.startDelays.summarize(), g.rejectionNotices.summarize()
	guards.CheckpointAgeSeconds = g.checkpoints.summarize()
	guards.ExposureSeconds = g.exposure.summarize()
	guards.LostSecondsByFault = map[string]Distribution{}
	for action, losses := range g.losses {
		guards.LostSecondsByFault[action] = losses.summarize()
	}
	guards.GoodputByPriority, guards.GoodputBySize = convertGroups(g.quality.ByPriority), convertGroups(g.quality.BySize)
	ranked := []*Service{}
	for tenant, service := range convertGroups(g.quality.ByTenant) {
		service.Tenant = tenant
		if service.Tasks >= quality.MinRankedTasks && service.Share != nil {
			ranked = append(ranked, service)
		}
	}
	slices.SortFunc(ranked, func(a, b *Service) int {
		return cmp.Or(cmp.Compare(*a.Share, *b.Share), cmp.Compare(a.Tenant, b.Tenant))
	})
	guards.WorstTenants = ranked[:min(len(ranked), worstTenantCount)]
	return guards
}

func getShare(tally quality.Tally) *float64 { return computeShare(tally.HeldWeight, tally.Weight) }

func convertGroups(groups quality.Groups) map[string]*Service {
	services := map[string]*Service{}
	for name, work := range groups {
		services[name] = &Service{Tasks: work.Count, RequestedWattSeconds: work.Weight, FinishedWattSeconds: work.HeldWeight, Share: getShare(work)}
	}
	return services
}
