package planner

import (
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/dependency"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/profiles"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// maxWork bounds the microjoules of one task, far below overflow: 30 MW for a year.
const maxWork = 1e18

// maxSuggestionHorizon is how many milliseconds ahead a suggested deadline may lie.
const maxSuggestionHorizon = 30 * 24 * 3_600_000

// newTask returns the first record of a request, and a result that holds it.
func (p *Planner) newTask(now int64, command *ledgerpb.SubmitCommand) (*ledgerpb.Task, *ledgerpb.Result) {
	block := p.submissions.Allocate(p.state.KeepsTasksDecoded())
	task := &block.task
	task.Id = p.state.Sequence() + 1
	task.Tenant = command.Tenant
	task.RequestId = command.RequestId
	task.Spec = command.Spec
	if task.Spec.GetUnpackedBytes() > 0 {
		task.Spec = ledger.CopyMessage(task.Spec)
		ledger.CoverUnpackedBytes(task.Spec)
	}
	task.Revision = 1
	task.Status = ledgerpb.Status_STATUS_PENDING
	task.SubmittedAt = now
	if command.ForwardTo != nil || command.Ownership.GetTransferCount() > 0 {
		task.Ownership = command.Ownership
	}
	block.result.Task = task
	return task, &block.result
}

// submitTask commits the first decision of a request, or returns the task that an earlier submission created.
func (p *Planner) submitTask(now int64, command *ledgerpb.SubmitCommand) *ledgerpb.Result {
	if existing := p.state.FindTask(command.Tenant, command.RequestId); existing != nil {
		return ledger.AnswerResubmission(existing, command.Spec)
	}
	if fence := p.state.SlotFence(); command.SlotTableVersion < fence {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_STALE_ROUTE, "the request was routed by slot_table_version=%d, expected at least %d", command.SlotTableVersion, fence)
	}
	if refusal := checkPins(now, command.SubmissionDeadline); refusal != nil {
		return refusal
	}
	if command.MayHaveOtherOwner && p.state.IsReconciling() {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_POINTER_UNCERTAIN, "the shard is being restored, and another may have request_id %q", command.RequestId)
	}
	// The import of an existing request ID is never refused.
	if p.fullTenants[command.Tenant] && (!command.HasOwner || command.ForwardTo == nil || command.IsTransfer) {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_HISTORY_LIMIT,
			"the finished tasks of tenant %q have reached the policy's history limit; wait until some expire, or ask an operator to raise it", command.Tenant)
	}
	if command.ForwardTo != nil {
		return p.forwardTask(now, command, *command.ForwardTo)
	}
	if refusal := p.arrayLocks.CheckSubmission(now, command); refusal != nil {
		return refusal
	}
	p.tenants.byName.Remember(command.Tenant)
	owner := p.getTenant(command.Tenant)
	if refusal := p.checkLiveTasks(owner); refusal != nil {
		return refusal
	}
	task, result := p.newTask(now, command)
	profiles.PredictUsage(p.state, now, task)
	displaced, refusal := p.admitWithDependencies(now, task, owner)
	if refusal != nil {
		return refusal
	}
	// A task that needs approval overflows too, since it cannot change shards once it has that.
	// During a restore, the other shards may not have this shard's epoch floor yet.
	if command.OverflowTo != nil && !p.state.IsReconciling() && IsOverflowing(command, task.Decision, len(displaced) > 0) {
		return p.forwardTask(now, command, *command.OverflowTo)
	}
	transaction := p.committer.NewTransaction(now, append(displaced, task)...)
	profiles.RecordSubmission(p.state, transaction, task)
	p.dependencies.MarkFailedProducers(transaction, task, p.finishedTasks)
	return p.committer.CommitResult(transaction, result)
}

// IsOverflowing reports whether a task with decision at its home goes to the shard command.OverflowTo.
func IsOverflowing(command *ledgerpb.SubmitCommand, decision *ledgerpb.Decision, displacesTasks bool) bool {
	if command.OverflowsOnlyIfUnlikely {
		return decision.Outcome == umbrav1.Outcome_OUTCOME_REJECTED || decision.WindowUnlikely
	}
	return displacesTasks || !ledger.IsAccepting(decision.Outcome)
}

// checkPins returns the refusal of a command whose inputs were pinned until deadline, or nil.
func checkPins(now, deadline int64) *ledgerpb.Result {
	if deadline == 0 || now < deadline {
		return nil
	}
	return commit.Refuse(ledgerpb.Refusal_REFUSAL_PIN_EXPIRED, "the request arrived %d ms after the pins of its inputs expired, and is safe to retry", now-deadline)
}

// forwardTask commits a pointer to the shard that decides the request.
func (p *Planner) forwardTask(now int64, command *ledgerpb.SubmitCommand, shard uint32) *ledgerpb.Result {
	pointer, result := p.newTask(now, command)
	pointer.Status = ledgerpb.Status_STATUS_FORWARDED
	pointer.OwnerShard = shard
	pointer.FinishedAt = now
	return p.committer.CommitResult(p.committer.NewTransaction(now, pointer), result)
}

// admitTask decides task, a new record that is pending and has no reservation.
// It changes no state, and returns the next revisions of the preempted tasks.
func (p *Planner) admitTask(now int64, task *ledgerpb.Task, owner *tenant) []*ledgerpb.Task {
	if p.rejectInfeasible(now, task) || p.requireApproval(now, task) || ledger.IsBlocked(task) && p.holdBlockedTask(now, task) {
		return nil
	}
	nominee := p.nominateTask(now, task, owner)
	if nominee.cell == nil && now >= lifecycle.ComputeExpiry(task) {
		p.rejectExpired(now, task, nominee.cause)
		return nil
	}
	return p.applyNomination(now, task, &nominee)
}

// requireApproval decides task, a new record, if it needs an approval, and reports whether it does.
func (p *Planner) requireApproval(now int64, task *ledgerpb.Task) bool {
	cause, isRequired := p.findApprovalCause(task)
	if !isRequired {
		return false
	}
	if now < lifecycle.ComputeExpiry(task) {
		lifecycle.AddDecision(now, task, umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL, cause)
	} else {
		lifecycle.RejectTask(now, task, cause.WithReason(umbrav1.ReasonCode_REASON_CODE_APPROVAL_EXPIRED))
		p.suggestPower(task, cause.Available)
	}
	return true
}

// rejectInfeasible rejects task, a new record, if not even an empty fleet could finish it.
func (p *Planner) rejectInfeasible(now int64, task *ledgerpb.Task) bool {
	spec := task.Spec
	best := p.fleet.getBestRating(now, spec)
	if best == (timeline.Load{}) && len(spec.Platforms) > 0 {
		lifecycle.RejectTask(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL}).ConfiningGroup = spec.Pipeline.GetGroup()
		return true
	}
	if p.rejectUnmetRequirements(now, task, best) {
		return true
	}
	if p.rejectAboveRating(now, task, best) {
		return true
	}
	if cause, isExceeded := p.checkQuotaSize(task); isExceeded {
		lifecycle.RejectTask(now, task, cause)
		return true
	}
	start := max(now, spec.EarliestStart)
	neededTime := (ledger.ComputeTotalWork(task)-task.WorkDone)/max(spec.MinPower, computeRatedPower(spec, best)) + lifecycle.GetPaddingTime(task) + lifecycle.MinFinishMargin
	if start+neededTime > spec.Deadline {
		cause := lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE, umbrav1.Resource_RESOURCE_TIME, neededTime, max(0, spec.Deadline-start))
		lifecycle.RejectTask(now, task, cause).SuggestedDeadline = start + neededTime + lifecycle.RejectionMargin
		return true
	}
	return false
}

// rejectOversized rejects task, a new record, if it exceeds the rating of every cell that it may use.
func (p *Planner) rejectOversized(now int64, task *ledgerpb.Task) bool {
	return p.rejectAboveRating(now, task, p.fleet.getBestRating(now, task.Spec))
}

// isAboveRating reports whether the job exceeds the rating best, which is zero if there is no cell.
func isAboveRating(spec *ledgerpb.Spec, best timeline.Load) bool {
	return best != (timeline.Load{}) && !getMinRequirement(spec).FitsIn(best)
}

// rejectAboveRating is rejectOversized for the rating best, which is zero if there is no cell.
func (p *Planner) rejectAboveRating(now int64, task *ledgerpb.Task, best timeline.Load) bool {
	spec := task.Spec
	cause, isExceeded := lifecycle.ToCause(getMinRequirement(spec).FindShortfall(best))
	if !isExceeded || best == (timeline.Load{}) {
		return false
	}
	lifecycle.RejectTask(now, task, cause.WithReason(umbrav1.ReasonCode_REASON_CODE_EXCEEDS_CELL_CAPACITY))
	// A declared heat does not fall with the power. The default equals it.
	otherNeeds := getMinRequirement(spec)
	otherNeeds.Power, otherNeeds.Heat = 0, spec.Heat
	if spec.Heat == spec.Power {
		otherNeeds.Heat = 0
	}
	if power := computeRatedPower(spec, best); power < spec.MinPower && otherNeeds.FitsIn(best) {
		p.suggestPower(task, power)
	}
	return true
}

// getMinRequirement returns what the job needs of one cell at its lowest power.
func getMinRequirement(spec *ledgerpb.Spec) timeline.Load {
	requirement := getMinLoad(spec).Plus(ledger.GetInstanceFootprint(spec))
	requirement.Add(timeline.Storage, ledger.ComputeReservedBytes(spec))
	return requirement
}

// computeRatedPower returns the most power that the job can draw on a cell with the rating best, which is zero if there is no cell.
func computeRatedPower(spec *ledgerpb.Spec, best timeline.Load) int64 {
	switch {
	case best == (timeline.Load{}):
		return spec.Power
	case spec.Heat > best.Heat:
		return min(best.Power, timeline.MulDiv(spec.Power, best.Heat, spec.Heat))
	}
	return min(best.Power, spec.Power)
}

// checkWorkSize returns the limit on the work of any one task, if spec exceeds it.
func checkWorkSize(spec *ledgerpb.Spec) (lifecycle.Cause, bool) {
	work := timeline.MulDiv(spec.Power, max(spec.Duration, spec.MaxDuration), 1)
	return lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_EXCEEDS_CELL_CAPACITY, umbrav1.Resource_RESOURCE_ENERGY, work, maxWork), work > maxWork
}

// checkQuotaSize returns the limit that the task exceeds by itself, if any.
func (p *Planner) checkQuotaSize(task *ledgerpb.Task) (lifecycle.Cause, bool) {
	if cause, isExceeded := checkWorkSize(task.Spec); isExceeded {
		return cause, true
	}
	if p.state.Quota(task.Tenant) == nil && p.state.Policy().DefaultQuota == nil {
		return lifecycle.Cause{}, false
	}
	return quota.DescribeExcess(ledger.GetQuotaDemand(task), p.getTenant(task.Tenant).quota.Total)
}

// findExpiryCause returns what keeps a task that has expired from running. That of its last decision may have ended since.
func (p *Planner) findExpiryCause(now int64, task *ledgerpb.Task, owner *tenant) lifecycle.Cause {
	if cause, isBlocked := p.checkPolicy(task, owner); isBlocked {
		return cause
	}
	switch task.Decision.Reason {
	case umbrav1.ReasonCode_REASON_CODE_ADMISSION_PAUSED, umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED, umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL,
		umbrav1.ReasonCode_REASON_CODE_TASK_UPDATED, umbrav1.ReasonCode_REASON_CODE_TASK_REQUEUED, umbrav1.ReasonCode_REASON_CODE_REBALANCED:
	default:
		return lifecycle.GetCause(task)
	}
	if ledger.IsStarted(task) {
		return p.findBlockingCause(now, task, p.fleet.cells.Get(task.Cell), false)
	}
	search := p.newSearch(now, task)
	p.fleet.sampleCells(now, task, probeCount, false, func(cell *cellEntry) bool { return search.probeCell(cell) || search.firstHost != nil })
	return search.nominateWait(0).cause
}

// rejectExpired rejects task, a new record that can wait no longer, and suggests a deadline that would fit.
func (p *Planner) rejectExpired(now int64, task *ledgerpb.Task, cause lifecycle.Cause) {
	if p.replanExpiredTask(now, task, cause) {
		return
	}
	if ledger.IsBlocked(task) {
		lifecycle.RejectTask(now, task, dependency.WaitingCause)
		return
	}
	deadline := p.suggestDeadline(now, task, rejectionProbeCount)
	lifecycle.RejectTask(now, task, cause).SuggestedDeadline = deadline
}

// rejectionProbeCount is small, because a whole backlog can expire at once.
const rejectionProbeCount = 2

// suggestDeadline returns a deadline with which the task would fit on one of cellCount cells, or 0. A planner that is late in rejecting tasks suggests none.
func (p *Planner) suggestDeadline(now int64, task *ledgerpb.Task, cellCount int) int64 {
	if p.backlog.deadlineTimers.first.getKey() < now-maxLateness {
		return 0
	}
	if _, isBlocked := p.checkPolicy(task, p.getTenant(task.Tenant)); isBlocked {
		// No timeline tells when a pause ends or a quota becomes free.
		return 0
	}
	search := p.newSearch(now, task)
	search.demand.LatestStart, search.demand.End = Never, now+maxSuggestionHorizon
	p.fleet.sampleCells(now, task, cellCount, false, search.probeCell)
	if search.best == nil {
		return 0
	}
	return getEnd(search.getProfile()) + lifecycle.RejectionMargin
}

// planTask returns the decision that a submission would get now.
func (p *Planner) planTask(now int64, command *ledgerpb.SubmitCommand) *ledgerpb.Result {
	task, result := p.newTask(now, command)
	profiles.PredictUsage(p.state, now, task)
	if _, refusal := p.admitWithDependencies(now, task, p.getTenant(command.Tenant)); refusal != nil {
		return refusal
	}
	p.addSuggestions(now, task)
	return result
}

// explainTask returns the task with its present estimate in place of its decision.
func (p *Planner) explainTask(now int64, key *ledgerpb.TaskKey) *ledgerpb.Result {
	old, refusal := p.findTask(key)
	if refusal != nil {
		return refusal
	}
	task := lifecycle.CopyTask(old)
	task.Revision = old.Revision
	switch {
	case lifecycle.IsAwaitingApproval(task):
		task.Decision = proto.CloneOf(task.Decision)
		p.suggestPower(task, p.state.Policy().ApprovalThreshold)
	case ledger.IsBlocked(task):
		p.dependencies.ExplainBlockedTask(now, task)
	case ledger.IsStarted(task) && !lifecycle.IsConnected(p.state, task.Cell):
		p.liveness.ExplainUnreachableCell(now, task)
	case ledger.HasJobExited(task):
		lifecycle.AddDecision(now, task, umbrav1.Outcome_OUTCOME_ACCEPTED, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET}).Cell = task.Cell
	case len(task.Reservation) > 0 || ledger.IsStarted(task):
		cause, isBlocked := p.checkQuota(task, p.getTenant(task.Tenant))
		if !isBlocked {
			cause = p.findBlockingCause(now, task, p.fleet.cells.Get(task.Cell), isAsRequested(now, task, lifecycle.AppendGrants(nil, ledger.GetProfile(task), now)))
		}
		lifecycle.DecideTask(now, task, cause)
		if lacksEstimate(now, task) {
			setEstimatedWindow(now, task, p.estimateNextStart(now, old, task, false).snapTo(now, old.Decision))
		} else if ledger.IsStarted(task) && lifecycle.ComputeUncoveredWork(task) > task.Spec.Power*lifecycle.MaxWorkError {
			// The end of the reservation is a suspension, and the finish is unknown.
			task.Decision.WindowEnd, task.Decision.WindowReserved = task.Spec.Deadline, false
		}
	default:
		nominee := p.nominateTask(now, task, p.getTenant(task.Tenant))
		if nominee.cell != nil {
			// The task's next retry would reserve this window.
			nominee = nomination{cause: nominee.cause, start: estimate(nominee.profile[0].Start)}
		}
		if restartTime := getRestartTime(task); restartTime > now {
			nominee.cause, nominee.start = lifecycle.GetCause(old), max(nominee.start, estimate(restartTime))
		}
		nominee.start = nominee.start.snapTo(now, old.Decision)
		p.applyNomination(now, task, &nominee)
	}
	p.addSuggestions(now, task)
	task.Decision.Version = 0
	return &ledgerpb.Result{Task: task}
}

// addSuggestions adds to the uncommitted deferral of task the power that could
// start now and, without a reservation, a deadline that would fit.
func (p *Planner) addSuggestions(now int64, task *ledgerpb.Task) {
	decision, spec := task.Decision, task.Spec
	if decision.Outcome != umbrav1.Outcome_OUTCOME_DEFERRED || ledger.IsBlocked(task) {
		return
	}
	start, freePower := max(now, spec.EarliestStart), int64(0)
	p.fleet.sampleCells(now, task, probeCount, false, func(cell *cellEntry) bool {
		free := cell.Timeline.MinimumFree(start, start+ledger.GetInitialDuration(task)+lifecycle.GetPaddingTime(task)).Minus(p.newCellDemand(now, task, cell).Headroom)
		power := min(free.Power, timeline.MulDiv(spec.Power, max(0, free.Heat), max(1, spec.Heat)))
		coversDevices := power > ledger.GetDevicePower(cell.Record.Agent.GetDevices(), spec)
		if _, isBlocked := p.checkHost(task, cell); !isBlocked && coversDevices && power < spec.MinPower && p.computeFootprint(task, cell).FitsIn(free) {
			freePower = max(freePower, power)
		}
		return false
	})
	p.suggestPower(task, freePower)
	if !decision.WindowReserved {
		if deadline := p.suggestDeadline(now, task, probeCount); deadline > spec.Deadline+lifecycle.RejectionMargin {
			decision.SuggestedDeadline = deadline
		}
	}
}

// suggestPower adds power, which a cell allows, to the uncommitted decision of task, unless
// the devices or the tenant's quota refuse it too. For a deferral it must be able to start now.
func (p *Planner) suggestPower(task *ledgerpb.Task, power int64) {
	if power <= 0 {
		return
	}
	resized := lifecycle.CopyTask(task)
	resized.Status, resized.Reservation = ledgerpb.Status_STATUS_PENDING, nil
	spec := ledger.ReviseSpec(resized)
	spec.Power, spec.MinPower = power, min(power, spec.MinPower)
	_, isBelowDevices := p.fleet.findDevicePowerShortfall(spec)
	_, isRefused := p.checkQuotaSize(resized)
	if !isRefused && task.Decision.Outcome == umbrav1.Outcome_OUTCOME_DEFERRED && len(task.Reservation) == 0 {
		_, isRefused = p.checkPolicy(resized, p.getTenant(task.Tenant))
	}
	if !isBelowDevices && !isRefused {
		task.Decision.SuggestedPower = power
	}
}

func (p *Planner) findTask(key *ledgerpb.TaskKey) (*ledgerpb.Task, *ledgerpb.Result) {
	task := p.state.FindTask(key.GetTenant(), key.GetRequestId())
	if task == nil {
		return nil, commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "tenant %q has no task with request_id %q", key.GetTenant(), key.GetRequestId())
	}
	return task, nil
}

func (p *Planner) cancelTask(now int64, key *ledgerpb.TaskKey) *ledgerpb.Result {
	old, refusal := p.findTask(key)
	if refusal != nil {
		return refusal
	}
	task := p.makeCancelledTask(now, old)
	return p.committer.CommitResult(p.committer.NewTransaction(now, task), &ledgerpb.Result{Task: task})
}

// makeCancelledTask returns the final record of old.
func (p *Planner) makeCancelledTask(now int64, old *ledgerpb.Task) *ledgerpb.Task {
	task := lifecycle.CopyTask(old)
	if ledger.IsStarted(task) && !lifecycle.IsConnected(p.state, task.Cell) {
		// The cell may be dead, so the job is billed only until its last heartbeat to this leader.
		lifecycle.ReplaceProfile(p.liveness.GetLastHeartbeat(task.Cell), task, nil)
	}
	lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_CANCELLED)
	return task
}

// approveTask decides an approved task afresh, or rejects a denied one. A repeated approval changes nothing.
func (p *Planner) approveTask(now int64, command *ledgerpb.ApproveCommand) *ledgerpb.Result {
	old, refusal := p.findTask(command.Key)
	switch {
	case refusal != nil:
		return refusal
	case old.Approved && command.Approved:
		return &ledgerpb.Result{Task: old}
	case !lifecycle.IsAwaitingApproval(old):
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "task %q does not need approval: its outcome is %s", old.RequestId, old.Decision.Outcome)
	}
	task := lifecycle.CopyTask(old)
	var displaced []*ledgerpb.Task
	task.Approved = command.Approved
	task.Verdict = &ledgerpb.Verdict{Approved: command.Approved, Approver: command.Approver, DecidedAt: now}
	if task.Approved {
		displaced = p.admitTask(now, task, p.getTenant(task.Tenant))
	} else {
		lifecycle.RejectTask(now, task, lifecycle.GetCause(old).WithReason(umbrav1.ReasonCode_REASON_CODE_APPROVAL_DENIED))
	}
	task.Decision.Verdict = task.Verdict
	return p.committer.CommitResult(p.committer.NewTransaction(now, append(displaced, task)...), &ledgerpb.Result{Task: task})
}
