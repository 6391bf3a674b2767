package planner

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

func TestMain(m *testing.M) {
	flag.Parse()
	preemption.VerifiesShortcuts = flag.Lookup("test.bench").Value.String() == ""
	m.Run()
}

const (
	watt   = 1_000
	second = 1_000
	minute = 60 * second
	hour   = 60 * minute
)

const (
	accepted            = umbrav1.Outcome_OUTCOME_ACCEPTED
	acceptedWithChanges = umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES
	deferred            = umbrav1.Outcome_OUTCOME_DEFERRED
	rejected            = umbrav1.Outcome_OUTCOME_REJECTED
	needsApproval       = umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL
)

// testShard drives a planner whose cells leave customers 1,800 W of power and
// 1,700 W of heat. Its jobs exit when the planner's estimate says so.
type testShard struct {
	testing.TB
	state   *ledger.State
	planner *Planner
	now     int64
	// tasks holds the last record of every task, finished ones included, by request ID.
	tasks            map[string]*pb.Task
	changes          []*ledger.Change
	publicationCount uint64
	// hasManualExits leaves it to the test to report exits.
	hasManualExits bool
	// hasManualStops leaves it to the test to confirm stops.
	hasManualStops bool
	// silentCells send no heartbeats and report no exits.
	silentCells map[string]bool
}

func newTestShard(t testing.TB, platformCount, cellsPerPlatform int) *testShard {
	state := ledger.NewState()
	s := &testShard{TB: t, state: state, planner: New(state), now: 1_800_000_000_000, tasks: map[string]*pb.Task{}}
	s.planner.BecomeLeader(s.now)
	for index := range platformCount * cellsPerPlatform {
		name := fmt.Sprintf("p%d-c%d", index/cellsPerPlatform, index%cellsPerPlatform)
		s.register(name, &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
		s.publish(name, 2000)
	}
	return s
}

func getPlatformName(cell string) string { return cell[:strings.Index(cell, "-")] }

// tryCommand executes the command without a Tick, and returns its result.
func (s *testShard) tryCommand(command *pb.Command) *pb.Result {
	s.Helper()
	result := s.planner.Execute(s.now, command)
	s.collectChanges()
	return result
}

func (s *testShard) execute(command *pb.Command) *pb.Result {
	s.Helper()
	result := s.tryCommand(command)
	if result.Refusal != pb.Refusal_REFUSAL_NONE {
		s.Fatalf("refusal = %v (%s), expected none", result.Refusal, result.Message)
	}
	s.settle()
	return result
}

func (s *testShard) collectChanges() {
	s.Helper()
	if errs := s.planner.TakeErrors(); len(errs) > 0 {
		s.Fatalf("ledger refused transactions: %v", errs)
	}
	var stoppingIDs []uint64
	for _, change := range s.planner.TakeChanges() {
		s.changes = append(s.changes, change)
		for _, task := range change.Transaction.Tasks {
			s.tasks[task.RequestId] = task
			if ledger.IsStopping(task) && !s.hasManualStops && !s.silentCells[task.Cell] {
				stoppingIDs = append(stoppingIDs, task.Id)
			}
		}
	}
	for _, id := range stoppingIDs {
		if task := s.state.Task(id); ledger.IsStopping(task) {
			s.tryCommand(newAnswerCommand(task, false))
		}
	}
}

func (s *testShard) settle() {
	s.Helper()
	for tickCount := 0; s.planner.NextWakeTime() <= s.now; tickCount++ {
		if s.planner.Tick(s.now); tickCount > 1000 {
			s.Fatal("planner still has work after 1000 ticks at one instant")
		}
		s.collectChanges()
	}
}

// advance lets duration pass in steps of at most 100 ms.
func (s *testShard) advance(duration int64) {
	s.Helper()
	for end := s.now + duration; s.now < end; {
		s.now = min(end, s.now+100, max(s.now+1, s.planner.NextWakeTime()))
		for cell := range s.state.Cells("") {
			if !s.silentCells[cell.Name] {
				s.planner.RecordHeartbeat(s.now, cell.Name)
			}
		}
		for _, task := range s.state.Tasks() {
			if !s.hasManualExits && !s.silentCells[task.Cell] && ledger.IsStarted(task) && lifecycle.ComputeRemainingWork(s.now, task) == 0 {
				s.tryCommand(newExitCommand(task, &pb.ExitReport{WorkDone: ledger.ComputeTotalWork(task)}))
			}
		}
		s.settle()
	}
}

func newExitCommand(task *pb.Task, exit *pb.ExitReport) *pb.Command {
	exit.Instance = &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}
	return &pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_Exit{Exit: exit}}}}
}

func (s *testShard) newProgressCommand(task *pb.Task, workDone int64) *pb.Command {
	progress := &pb.ProgressReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}, WorkDone: workDone, Time: s.now}
	return &pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_Progress{Progress: progress}}}}
}

// newHandoffCommand returns the final checkpoint of a moving task without data.
func (s *testShard) newHandoffCommand(task *pb.Task) *pb.Command {
	report := &pb.CheckpointReport{
		Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}, MoveAttempt: task.Move.Attempt,
		Checkpoint: &pb.Checkpoint{Content: &pb.Content{Epoch: task.Epoch, Sequence: 1}, WorkDone: ledger.EstimateWorkDone(task, s.now)},
	}
	return &pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_Checkpoint{Checkpoint: report}}}}
}

// saveProgress commits a checkpoint without data at the work that the job has done.
func (s *testShard) saveProgress(requestID string) {
	s.Helper()
	task := s.tasks[requestID]
	report := &pb.CheckpointReport{
		Instance:   &pb.Instance{TaskId: task.Id, Epoch: task.Epoch},
		Checkpoint: &pb.Checkpoint{Content: &pb.Content{Epoch: task.Epoch, Sequence: s.state.Sequence()}, WorkDone: ledger.EstimateWorkDone(task, s.now)},
	}
	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_Checkpoint{Checkpoint: report}}}})
}

func (s *testShard) register(cell string, agent *pb.Agent) {
	s.Helper()
	s.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{Cell: cell, Platform: getPlatformName(cell), Agent: agent}}})
}

// newPublication returns the cell's next publication, with a power limit in watts.
func (s *testShard) newPublication(cell string, powerWatts int64, forecast ...*pb.LimitStep) *pb.Publication {
	s.publicationCount++
	return &pb.Publication{Cell: cell, Platform: getPlatformName(cell), Forecast: forecast, Telemetry: &pb.Telemetry{
		Sequence: s.publicationCount, ValidUntil: s.now + 1000*hour, PowerLimit: powerWatts * watt, HeatLimit: 1900 * watt,
		RatedPower: 2000 * watt, RatedHeat: 1900 * watt, SafetyPower: 200 * watt, SafetyHeat: 200 * watt,
		BackplaneBytesPerSecond: 12.5e6, TransferHeat: 150 * watt,
	}}
}

func newPublishCommand(publication *pb.Publication) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Publish{Publish: &pb.PublishCommand{Publications: []*pb.Publication{publication}}}}
}

func (s *testShard) publish(cell string, powerWatts int64, forecast ...*pb.LimitStep) {
	s.Helper()
	s.execute(newPublishCommand(s.newPublication(cell, powerWatts, forecast...)))
}

// newStep returns a forecast step that begins after delay.
func (s *testShard) newStep(delay, powerWatts int64) *pb.LimitStep {
	return &pb.LimitStep{Start: s.now + delay, Power: powerWatts * watt, Heat: 1900 * watt}
}

func (s *testShard) setPolicy(policy *pb.Policy) {
	s.Helper()
	s.execute(&pb.Command{Kind: &pb.Command_SetPolicy{SetPolicy: policy}})
}

func (s *testShard) setQuota(quota *pb.Quota) {
	s.Helper()
	s.execute(&pb.Command{Kind: &pb.Command_SetQuota{SetQuota: quota}})
}

type specOption func(*pb.Spec)

func asCritical(spec *pb.Spec)        { spec.Priority = umbrav1.Priority_PRIORITY_CRITICAL }
func asBatch(spec *pb.Spec)           { spec.Priority = umbrav1.Priority_PRIORITY_BATCH }
func withoutSuspension(spec *pb.Spec) { spec.ForbidSuspension = true }

func withMinPower(watts int64) specOption {
	return func(spec *pb.Spec) { spec.MinPower = watts * watt }
}
func withHeat(watts int64) specOption { return func(spec *pb.Spec) { spec.Heat = watts * watt } }
func onCell(name string) specOption   { return func(spec *pb.Spec) { spec.Cells = []string{name} } }
func onPlatform(name string) specOption {
	return func(spec *pb.Spec) { spec.Platforms = []string{name} }
}

// newSpec returns a rigid standard job with half its power as heat, due after timeout.
func (s *testShard) newSpec(powerWatts, duration, timeout int64, options ...specOption) *pb.Spec {
	spec := &pb.Spec{
		Power: powerWatts * watt, MinPower: powerWatts * watt, Heat: powerWatts * watt / 2, Duration: duration, MaxDuration: duration,
		Deadline: s.now + timeout, Priority: umbrav1.Priority_PRIORITY_STANDARD, MaxAttempts: 1,
	}
	for _, option := range options {
		option(spec)
	}
	return spec
}

// newKey returns the key of a request ID, whose tenant is the part before any slash.
func newKey(requestID string) *pb.TaskKey {
	tenant, _, hasTenant := strings.Cut(requestID, "/")
	if !hasTenant {
		tenant = "default"
	}
	return &pb.TaskKey{Tenant: tenant, RequestId: requestID}
}

func newSubmitCommand(requestID string, spec *pb.Spec) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: newKey(requestID).Tenant, RequestId: requestID, Spec: spec}}}
}

// submit returns the task as its submission answered it.
func (s *testShard) submit(requestID string, powerWatts, duration, timeout int64, options ...specOption) *pb.Task {
	s.Helper()
	return s.execute(newSubmitCommand(requestID, s.newSpec(powerWatts, duration, timeout, options...))).Task
}

// submitMany submits count equal tasks, named prefix0, prefix1 and so on.
func (s *testShard) submitMany(prefix string, count int, powerWatts, duration, timeout int64, options ...specOption) {
	s.Helper()
	for index := range count {
		s.submit(fmt.Sprint(prefix, index), powerWatts, duration, timeout, options...)
	}
}

func (s *testShard) cancel(requestID string) {
	s.Helper()
	s.execute(&pb.Command{Kind: &pb.Command_Cancel{Cancel: newKey(requestID)}})
}

func newApproveCommand(requestID string, isApproved bool) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Approve{Approve: &pb.ApproveCommand{Key: newKey(requestID), Approved: isApproved}}}
}

// expectDecision fails unless the task's last decision has the outcome and the reason, which lacks the enum's prefix.
func (s *testShard) expectDecision(requestID string, outcome umbrav1.Outcome, reason string) *pb.Decision {
	s.Helper()
	decision := s.tasks[requestID].GetDecision()
	if decision.GetOutcome() != outcome || decision.Reason.String() != "REASON_CODE_"+reason {
		s.Fatalf("decision of %q = %v, expected %v with reason %s", requestID, decision, outcome, reason)
	}
	return decision
}

func (s *testShard) expectStatus(requestID string, expected pb.Status) {
	s.Helper()
	if err := s.checkStatus(requestID, expected); err != nil {
		s.Fatal(err)
	}
}

// sumPower returns the watts that the tasks whose request ID has the prefix may draw now.
func (s *testShard) sumPower(prefix string) int64 {
	var power int64
	for requestID, task := range s.tasks {
		if strings.HasPrefix(requestID, prefix) && ledger.IsStarted(task) {
			power += ledger.FindSegment(ledger.GetProfile(task), s.now).GetPower()
		}
	}
	return power / watt
}

func expectEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if err := checkEqual(name, actual, expected); err != nil {
		t.Error(err)
	}
}

func (s *testShard) checkStatus(requestID string, expected pb.Status) error {
	if task := s.tasks[requestID]; task.GetStatus() != expected {
		return fmt.Errorf("status of %q = %v with decision %v, expected %v", requestID, task.GetStatus(), task.GetDecision(), expected)
	}
	return nil
}

func checkEqual[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s = %v, expected %v", name, actual, expected)
	}
	return nil
}
