package planner

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// runRandomCommands drives a small overloaded shard, and checks it after every step.
func runRandomCommands(t *testing.T, seed uint64) *testShard {
	random := rand.New(rand.NewPCG(seed, 0))
	s := newTestShard(t, 2, 2)
	s.setPolicy(&pb.Policy{ApprovalThreshold: 1500 * watt})
	heldPowers := map[string]int64{}
	for step := range 400 {
		s.changes = nil
		committedTasks := maps.Clone(s.tasks)
		s.tryCommand(s.drawCommand(random, step))
		if random.IntN(3) == 0 {
			s.tryWithFinished(s.drawAmendCommand(random, step))
		}
		s.advance(random.Int64N(3) * random.Int64N(300))
		if random.IntN(20) == 0 {
			for _, change := range slices.Backward(s.changes) {
				s.planner.Observe(s.state.Revert(change))
			}
			s.tasks = committedTasks
			s.planner.BecomeLeader(s.now)
		}
		s.settle()
		s.checkDeferrals()
		s.checkJobTotals()
		s.checkReasons()
		s.checkPowerQuotas(heldPowers)
		if actual, expected := describeIndexes(s.planner), describeIndexes(New(s.state)); actual != expected {
			t.Fatalf("step %d: incremental indexes:\n%s\nexpected those built from the records:\n%s", step, actual, expected)
		}
	}
	return s
}

func (s *testShard) drawCommand(random *rand.Rand, step int) *pb.Command {
	cell := fmt.Sprintf("p%d-c%d", random.IntN(2), random.IntN(2))
	tenant := fmt.Sprint("tenant", random.IntN(3)*random.IntN(2))
	if tasks := s.state.Tasks(); len(tasks) > 0 && random.IntN(3) == 0 {
		switch task := tasks[random.IntN(len(tasks))]; {
		case task.Move != nil:
			return s.newHandoffCommand(task)
		case lifecycle.IsAwaitingApproval(task):
			return newApproveCommand(task.RequestId, random.IntN(4) > 0)
		case random.IntN(4) == 0:
			return &pb.Command{Kind: &pb.Command_Cancel{Cancel: newKey(task.RequestId)}}
		case !ledger.IsStarted(task):
			return &pb.Command{Kind: &pb.Command_Explain{Explain: newKey(task.RequestId)}}
		case random.IntN(3) == 0:
			return newExitCommand(task, &pb.ExitReport{ExitCode: random.Int32N(2)})
		default:
			return s.newProgressCommand(task, random.Int64N(1+2*ledger.EstimateWorkDone(task, s.now)))
		}
	}
	switch random.IntN(20) {
	case 0, 1, 2:
		return newPublishCommand(s.newPublication(cell, min(2000, random.Int64N(4000)),
			s.newStep(random.Int64N(5*second), random.Int64N(2000)), s.newStep(5*second+random.Int64N(5*second), 2000)))
	case 3:
		return &pb.Command{Kind: &pb.Command_SetQuota{SetQuota: &pb.Quota{
			Tenant: tenant, Weight: random.Int64N(3), RunningPower: random.Int64N(3) * 2000 * watt,
		}}}
	case 4:
		return &pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: cell, Draining: random.IntN(4) == 0}}}
	}
	power, duration := 20+random.Int64N(40)*random.Int64N(45), 100+random.Int64N(20*second)
	spec := s.newSpec(power, duration, duration+random.Int64N(30*second), withHeat(random.Int64N(2*power)), withMinPower(min(power, 1+random.Int64N(2*power))))
	spec.Priority, spec.ForbidSuspension = umbrav1.Priority(1+random.IntN(3)), random.IntN(6) == 0
	spec.MaxAttempts, spec.MaxDuration = 2, 2*duration
	if random.IntN(5) == 0 {
		spec.Platforms = []string{getPlatformName(cell)}
	}
	if random.IntN(8) == 0 {
		spec.EarliestStart = s.now + random.Int64N(10*second)
	}
	return newSubmitCommand(fmt.Sprint(tenant, "/", step), spec)
}

// drawAmendCommand updates or requeues the task of a recent step, if that step submitted one.
func (s *testShard) drawAmendCommand(random *rand.Rand, step int) *pb.Command {
	requestID := fmt.Sprint("tenant0/", step-random.IntN(60))
	changes := &pb.Amendment{Deadline: s.now + random.Int64N(60*second), Priority: umbrav1.Priority(random.IntN(4))}
	if task := s.tasks[requestID]; task != nil && ledger.IsFinished(task) {
		return newRequeueCommand(requestID, changes)
	}
	return newUpdateCommand(requestID, changes)
}

// checkPowerQuotas fails if a tenant's power has grown since heldPowers, which it updates, and is above its quota.
func (s *testShard) checkPowerQuotas(heldPowers map[string]int64) {
	powers := map[string]int64{}
	for _, task := range s.state.Tasks() {
		if len(task.Reservation)+len(task.Move.GetReservation()) > 0 {
			powers[task.Tenant] += task.Spec.Power
		}
	}
	for name, power := range powers {
		if limit := s.state.Quota(name).GetRunningPower(); limit > 0 && power > max(limit, heldPowers[name]) {
			s.Fatalf("power of %s grew from %d to %d, expected at most its quota of %d", name, heldPowers[name], power, limit)
		}
	}
	clear(heldPowers)
	maps.Copy(heldPowers, powers)
}

// checkReasons fails if the quantities of a decision, committed or explained, contradict its reason.
func (s *testShard) checkReasons() {
	var tasks []*pb.Task
	for _, change := range s.changes {
		tasks = append(tasks, change.Transaction.Tasks...)
	}
	for _, task := range s.state.Tasks() {
		tasks = append(tasks, s.planner.explainTask(s.now, newKey(task.RequestId)).Task)
	}
	for _, task := range tasks {
		decision := task.Decision
		isWithinBudget := decision.Reason == umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET
		if decision.Resource != 0 && isWithinBudget == (decision.Available < decision.Requested) || isWithinBudget && decision.Outcome == rejected {
			s.Fatalf("the reason of %q is false: %v", task.RequestId, decision)
		}
	}
}

// checkDeferrals fails if a task waits within the rejection margin of its deadline, or a profile breaks its spec.
func (s *testShard) checkDeferrals() {
	for _, task := range s.state.Tasks() {
		spec := task.Spec
		if !ledger.IsAccepting(task.Decision.Outcome) && s.now >= spec.Deadline-lifecycle.RejectionMargin {
			s.Fatalf("task still waits %d ms before its deadline: %v", spec.Deadline-s.now, task)
		}
		for index, segment := range task.Reservation {
			hasGap := index > 0 && task.Reservation[index-1].End < segment.Start
			if segment.Power < spec.MinPower || segment.Power > spec.Power || segment.Start < spec.EarliestStart ||
				segment.End > spec.Deadline || hasGap && spec.ForbidSuspension {
				s.Fatalf("segment %d breaks the spec: %v", index, task)
			}
		}
	}
}

// describeIndexes lists what the planner derives from the records alone.
func describeIndexes(p *Planner) string {
	var lines []string
	for _, name := range p.fleet.cells.List() {
		cell := p.fleet.cells.Get(name)
		var slowedIDs []uint64
		for _, entry := range cell.slowed {
			slowedIDs = append(slowedIDs, entry.id)
		}
		lines = append(lines, fmt.Sprint("cell ", name, slowedIDs, cell.criticalPower))
	}
	for _, name := range p.tenants.byName.List() {
		owner := p.tenants.byName.Get(name)
		lines = append(lines, fmt.Sprint("tenant ", name, " ", owner.weight, owner.liveTasks, owner.reserved, owner.started, owner.critical, owner.quota.GetHeld(), owner.startedBatch, owner.reservationEnds, owner.quota.Share))
		if owner.quotaHolders != nil {
			lines = append(lines, fmt.Sprint("quota holders ", name, owner.quotaHolders.Items()))
		}
	}
	lines = append(lines, p.margins.DescribeExitBatches()...)
	queuedCount, requested := 0, fluid.Amount{}
	for id, w := range p.backlog.waiters {
		lines = append(lines, fmt.Sprint("waiter ", id, w.minPower, w.minHeat, w.work, w.end, w.rank, w.request, w.deadlineTimer.getKey() == Never))
		if w.tier < tierOverQuota && len(p.state.Task(id).Spec.Platforms) == 0 {
			queuedCount++
		}
		if w.isInPlan() {
			requested = requested.Plus(w.request)
		}
	}
	slices.Sort(lines)
	var planned fluid.Amount
	for level := range queuedTierCount {
		planned = planned.Plus(p.fleet.all.plan.queues[level].Sum())
	}
	return fmt.Sprintln(strings.Join(lines, "\n"), planned.Minus(requested), p.fleet.all.queues.count-queuedCount,
		p.tenants.totalWeight, p.tenants.critical, p.fleet.liveBySize, p.backlog.deadlineCounts,
		p.fleet.requestedLoad, p.fleet.pinnedPowers, p.fleet.totalPinnedPower, p.fleet.platforms["p0"].pinnedPower)
}

func TestRandomCommandsKeepPromisesAndIndexes(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runRandomCommands(t, seed) })
	}
}

func TestEqualCommandsGiveEqualRecords(t *testing.T) {
	t.Parallel()
	first, second := runRandomCommands(t, 1), runRandomCommands(t, 1)
	for requestID, task := range first.tasks {
		if !proto.Equal(task, second.tasks[requestID]) {
			t.Fatalf("second run = %v, expected %v", second.tasks[requestID], task)
		}
	}
}
