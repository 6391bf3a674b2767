package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestTaskThatFitsStartsAsRequested(t *testing.T) {
	s := newTestShard(t, 1, 1)
	task := s.submit("a", 120, minute, hour)

	decision := s.expectDecision("a", accepted, "WITHIN_BUDGET")
	expectEqual(t, "epoch", task.Epoch, 1)
	expectEqual(t, "available power", decision.Available, 1800*watt)
	expectEqual(t, "window length", decision.WindowEnd-decision.WindowStart, minute+lifecycle.ProfilePadding)
	s.advance(minute)
	s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "reserved power after the exit", s.state.Cell("p0-c0").Timeline.At(s.now).Reserved.Power, 0)
}

func TestResubmissionReturnsTaskOnlyForEqualSpec(t *testing.T) {
	s := newTestShard(t, 1, 1)
	first, sequence := s.submit("a", 120, minute, hour), s.state.Sequence()

	expectEqual(t, "task of an equal spec", s.submit("a", 120, minute, hour).String(), first.String())
	expectEqual(t, "refusal of another spec",
		s.tryCommand(newSubmitCommand("a", s.newSpec(121, minute, hour))).Refusal, pb.Refusal_REFUSAL_ALREADY_EXISTS)
	expectEqual(t, "sequence", s.state.Sequence(), sequence)
}

func TestInfeasibleTaskIsRejectedAtOnce(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1_000_000 * watt, ReservedWork: 1000 * watt * hour})
	for _, test := range []struct {
		name, reason string
		spec         *pb.Spec
		resource     umbrav1.Resource
	}{
		{"power", "EXCEEDS_CELL_CAPACITY", s.newSpec(1801, minute, hour), umbrav1.Resource_RESOURCE_POWER},
		{"largest power", "EXCEEDS_CELL_CAPACITY", s.newSpec(1e9, second, hour), umbrav1.Resource_RESOURCE_POWER},
		{"heat", "EXCEEDS_CELL_CAPACITY", s.newSpec(1000, minute, hour, withHeat(2000)), umbrav1.Resource_RESOURCE_HEAT},
		{"memory", "EXCEEDS_CELL_CAPACITY", s.newSpec(1, minute, hour, func(spec *pb.Spec) { spec.MemoryBytes = 2 << 30 }), umbrav1.Resource_RESOURCE_MEMORY},
		{"storage", "EXCEEDS_CELL_CAPACITY", s.newSpec(1, minute, hour, func(spec *pb.Spec) { spec.StateBytes = 1 << 40 }), umbrav1.Resource_RESOURCE_STORAGE},
		{"near deadline", "DEADLINE_UNREACHABLE", s.newSpec(1, minute, minute), umbrav1.Resource_RESOURCE_TIME},
		{"deadline in year 1", "DEADLINE_UNREACHABLE", s.newSpec(1, minute, -64e12), umbrav1.Resource_RESOURCE_TIME},
		{"too slow when throttled", "DEADLINE_UNREACHABLE", s.newSpec(3600, minute, 90*second, withMinPower(100)), umbrav1.Resource_RESOURCE_TIME},
		{"unknown platform", "NO_ELIGIBLE_CELL", s.newSpec(1, minute, hour, onPlatform("p9")), umbrav1.Resource_RESOURCE_UNSPECIFIED},
		{"quota", "QUOTA_EXCEEDED", s.newSpec(1001, hour, 2*hour), umbrav1.Resource_RESOURCE_ENERGY},
	} {
		s.execute(newSubmitCommand(test.name, test.spec))
		decision := s.expectDecision(test.name, rejected, test.reason)
		expectEqual(t, test.name+": resource", decision.Resource, test.resource)
		if test.resource != umbrav1.Resource_RESOURCE_UNSPECIFIED && decision.Requested <= decision.Available {
			t.Errorf("%s: requested = %d, expected more than available = %d", test.name, decision.Requested, decision.Available)
		}
	}
	expectEqual(t, "suggested power", s.tasks["power"].Decision.SuggestedPower, 1800*watt)
	expectEqual(t, "suggested power for a declared heat", s.tasks["heat"].Decision.SuggestedPower, 0)
	expectEqual(t, "suggested power for the default heat", s.submit("default heat", 1750, minute, hour, withHeat(1750)).Decision.SuggestedPower, 1700*watt)
	s.submit("retry", 1, minute, s.tasks["near deadline"].Decision.SuggestedDeadline-s.now)
	s.expectDecision("retry", accepted, "WITHIN_BUDGET")
}

func TestElasticTaskRunsAtReducedPower(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("rigid", 1500, 10*minute, hour)
	s.submit("elastic", 600, minute, hour, withMinPower(200))

	decision := s.expectDecision("elastic", acceptedWithChanges, "INSUFFICIENT_POWER")
	expectEqual(t, "granted power", decision.Changes[0].Granted, 300*watt)
	expectEqual(t, "heat", s.tasks["elastic"].Reservation[0].Heat, 150*watt)
	s.cancel("rigid")
	s.expectDecision("elastic", accepted, "WITHIN_BUDGET")
	expectEqual(t, "power after the cancellation", s.sumPower("elastic"), 600)
}

func TestHeatBindsBeforePower(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("hot", 100, minute, hour, withHeat(1650))
	s.submit("warm", 100, minute, hour, withHeat(100))

	expectEqual(t, "available heat", s.expectDecision("warm", deferred, "INSUFFICIENT_HEAT").Available, 50*watt)
}

func TestProfileSuspendsAcrossForecastEclipseUnlessForbidden(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 2000, s.newStep(30*second, 600), s.newStep(50*second, 2000))
	s.submit("suspendable", 800, minute, hour)
	s.submit("continuous", 800, minute, hour, withoutSuspension)

	expectEqual(t, "suspension", s.expectDecision("suspendable", acceptedWithChanges, "INSUFFICIENT_POWER").Changes[0].Granted, 20*second+ledger.RiseDelay)
	expectEqual(t, "delay", s.expectDecision("continuous", deferred, "INSUFFICIENT_POWER").WindowStart-s.now, 50*second+ledger.RiseDelay)
	s.advance(50 * second)
	expectEqual(t, "decision versions before the rise", s.tasks["suspendable"].Decision.Version, 1)
	s.publish("p0-c0", 2000)
	s.advance(50)
	expectEqual(t, "power once the rise is observed", s.sumPower(""), 1600)
	s.advance(70 * second)
	s.expectStatus("suspendable", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "decision versions, with that for the observed rise", s.tasks["suspendable"].Decision.Version, 2)
}

func TestEarliestStartIsAcceptedAndKeepsItsDecision(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("a", 100, minute, hour, func(spec *pb.Spec) { spec.EarliestStart = s.now + 10*second })

	s.expectDecision("a", accepted, "WITHIN_BUDGET")
	s.advance(9 * second)
	s.expectStatus("a", pb.Status_STATUS_PENDING)
	s.advance(second)
	expectEqual(t, "power", s.sumPower("a"), 100)
	expectEqual(t, "decision version", s.tasks["a"].Decision.Version, 1)
}

func TestPlacementObeysPlatformsCellsMemoryAndDriver(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.register("p1-c0", &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, ExecUnavailable: "no sandbox"})
	withMemory := func(spec *pb.Spec) { spec.MemoryBytes = 600 << 20 }

	expectEqual(t, "preferred cell", s.submit("preferred", 10, minute, hour, onCell("p2-c0")).Cell, "p2-c0")
	expectEqual(t, "pinned cell", s.submit("pinned", 10, minute, hour, onPlatform("p0"), onCell("p2-c0"), withMemory).Cell, "p0-c0")
	s.submit("memory", 10, minute, hour, onPlatform("p0"), withMemory)
	s.expectDecision("memory", deferred, "INSUFFICIENT_MEMORY")
	s.submit("exec", 10, minute, hour, onPlatform("p1"), func(spec *pb.Spec) { spec.Exec = &umbrav1.ExecJob{} })
	s.expectDecision("exec", deferred, "NO_ELIGIBLE_CELL")
	s.cancel("pinned")
	s.expectStatus("memory", pb.Status_STATUS_STARTED)
}

func TestApprovalDenialAndExpiry(t *testing.T) {
	s := newTestShard(t, 1, 3)
	s.setPolicy(&pb.Policy{ApprovalThreshold: 900 * watt})
	s.submitMany("large", 3, 901, 10*second, 30*second)
	s.submit("small", 900, minute, hour)

	s.expectDecision("large0", needsApproval, "APPROVAL_REQUIRED")
	s.execute(newApproveCommand("large0", true))
	s.execute(newApproveCommand("large0", true))
	expectEqual(t, "version after two approvals", s.expectDecision("large0", accepted, "WITHIN_BUDGET").Version, 2)
	expectEqual(t, "late denial", s.tryCommand(newApproveCommand("large0", false)).Refusal, pb.Refusal_REFUSAL_WRONG_STATE)
	expectEqual(t, "needless approval", s.tryCommand(newApproveCommand("small", true)).Refusal, pb.Refusal_REFUSAL_WRONG_STATE)
	s.execute(newApproveCommand("large1", false))
	s.expectDecision("large1", rejected, "APPROVAL_DENIED")
	s.advance(20 * second)
	s.expectDecision("large2", rejected, "APPROVAL_EXPIRED")
}

func TestPointerIsCommittedOnlyWhenRequired(t *testing.T) {
	s := newTestShard(t, 1, 1)
	submit := func(requestID string, forwardTo, overflowTo *uint32) *pb.Task {
		command := newSubmitCommand(requestID, s.newSpec(1000, minute, hour))
		command.GetSubmit().ForwardTo, command.GetSubmit().OverflowTo = forwardTo, overflowTo
		return s.execute(command).Task
	}

	expectEqual(t, "owner of a forwarded task", submit("forwarded", new(uint32(3)), nil).OwnerShard, 3)
	expectEqual(t, "status of a task that fits", submit("fits", nil, new(uint32(2))).Status, pb.Status_STATUS_STARTED)
	expectEqual(t, "owner of an overflowing task", submit("overflows", nil, new(uint32(2))).OwnerShard, 2)
	s.setPolicy(&pb.Policy{ApprovalThreshold: 900 * watt})
	expectEqual(t, "owner of a task that needs approval", submit("large", nil, new(uint32(2))).OwnerShard, 2)
	expectEqual(t, "live tasks", s.state.TaskCount(), 1)
}

func TestPlanAndExplainCommitNothing(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("running", 1500, minute, minute+second)
	s.submit("waiting", 500, minute, 90*second)
	sequence := s.state.Sequence()

	plan := s.execute(&pb.Command{Kind: &pb.Command_Plan{Plan: &pb.SubmitCommand{Tenant: "default", Spec: s.newSpec(400, minute, hour)}}}).Task.Decision
	expectEqual(t, "planned start", plan.WindowStart, s.now+minute+lifecycle.ProfilePadding)
	expectEqual(t, "power that could start now", plan.SuggestedPower, 300*watt)
	result := s.execute(&pb.Command{Kind: &pb.Command_Explain{Explain: newKey("waiting")}}).Task.Decision
	expectEqual(t, "available power", result.Available, 300*watt)
	expectEqual(t, "reserved", result.WindowReserved, false)
	expectEqual(t, "suggested deadline", result.SuggestedDeadline, s.now+2*(minute+lifecycle.ProfilePadding)+lifecycle.RejectionMargin)
	expectEqual(t, "sequence", s.state.Sequence(), sequence)
	expectEqual(t, "committed version", s.state.FindTask("default", "waiting").Decision.Version, 1)
}

func TestSettingsAreWrittenAtomicallyWithAudit(t *testing.T) {
	s := newTestShard(t, 0, 0)
	newCommand := func(settings ...*pb.Setting) *pb.Command {
		return &pb.Command{Audit: &pb.AuditRecord{Actor: "ada"}, Kind: &pb.Command_PutSettings{PutSettings: &pb.SettingsCommand{Settings: settings}}}
	}
	s.execute(newCommand(&pb.Setting{Key: "a", Value: []byte("1")}))

	expectEqual(t, "actor", s.changes[0].Transaction.Audit.GetActor(), "ada")
	expectEqual(t, "refusal", s.tryCommand(newCommand(&pb.Setting{Key: "b", Value: []byte("2")}, &pb.Setting{Key: "a"})).Refusal, pb.Refusal_REFUSAL_CONFLICT)
	expectEqual(t, "setting b", s.state.Setting("b"), nil)
	s.execute(newCommand(&pb.Setting{Key: "a", Revision: 1}))
	expectEqual(t, "setting a", s.state.Setting("a"), nil)
}

func TestEmptyCellsThatCannotHostDoNotHideOthers(t *testing.T) {
	s := newTestShard(t, 3, 16)
	for cell := range s.state.Cells("p1") {
		s.submit("load-"+cell.Record.Name, 500, hour, 2*hour, onCell(cell.Record.Name))
	}
	for cell := range s.state.Cells("") {
		if name := cell.Record.Name; cell.Record.Platform == "p0" {
			s.publish(name, 2000, s.newStep(2*second, 200))
		}
	}
	s.submit("a", 100, minute, hour)
	s.expectDecision("a", accepted, "WITHIN_BUDGET")
}

func TestFutureReservationsLeaveSlotsForTasksThatStartNow(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("later", ledger.MaxTasksPerCell, 1, minute, 2*hour, func(spec *pb.Spec) { spec.EarliestStart = s.now + hour })
	s.submit("now", 100, minute, hour)

	s.expectDecision(fmt.Sprint("later", maxTasksForAdvanceReservation), deferred, "INSUFFICIENT_JOB_SLOTS")
	s.expectDecision("now", accepted, "WITHIN_BUDGET")
}
