package convert

import (
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

type spec = umbrav1.TaskSpec

func newSpec() *spec {
	return &spec{
		PowerWatts: 120, Duration: durationpb.New(10 * time.Minute), Deadline: &timestamppb.Timestamp{Seconds: 1_800_000_000},
		Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
	}
}

func setExec(s *spec, command ...string) *spec {
	s.Driver = &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: command}}
	return s
}

func checkNamesField(t *testing.T, err error, field string) {
	t.Helper()
	if status.Code(err) != codes.InvalidArgument || !strings.HasPrefix(status.Convert(err).Message(), field+" ") {
		t.Errorf("error = %v, expected InvalidArgument that starts with %q", err, field)
	}
}

func TestToLedgerSpecNamesTheInvalidField(t *testing.T) {
	for _, test := range []struct {
		field  string
		modify func(*spec)
	}{
		{"power_watts", func(s *spec) { s.PowerWatts = 0 }},
		{"power_watts", func(s *spec) { s.PowerWatts = -1 }},
		{"power_watts", func(s *spec) { s.PowerWatts = math.NaN() }},
		{"power_watts", func(s *spec) { s.PowerWatts = math.Inf(1) }},
		{"power_watts", func(s *spec) { s.PowerWatts, s.Duration = 1e6, durationpb.New(MaxDuration) }},
		{"min_power_watts", func(s *spec) { s.MinPowerWatts = 121 }},
		{"heat_watts", func(s *spec) { s.HeatWatts = new(-1.0) }},
		{"duration", func(s *spec) { s.Duration = nil }},
		{"duration", func(s *spec) { s.Duration = durationpb.New(-time.Second) }},
		{"duration", func(s *spec) { s.Duration = &durationpb.Duration{Seconds: math.MaxInt64} }},
		{"max_duration", func(s *spec) { s.MaxDuration = durationpb.New(time.Second) }},
		{"max_duration", func(s *spec) { s.MaxDuration = durationpb.New(0) }},
		{"deadline", func(s *spec) { s.Deadline = nil }},
		{"deadline", func(s *spec) { s.Deadline.Seconds = math.MaxInt64 }},
		{"priority", func(s *spec) { s.Priority = 9 }},
		{"state_bytes", func(s *spec) { s.StateBytes = -1 }},
		{"max_attempts", func(s *spec) { s.MaxAttempts = -1 }},
		{"platforms", func(s *spec) { s.Platforms = []string{""} }},
		{"labels", func(s *spec) { s.Labels = map[string]string{"": "x"} }},
		{"synthetic", func(s *spec) { s.Driver = nil }},
		{"synthetic.dirty_fraction", func(s *spec) { s.GetSynthetic().DirtyFraction = new(1.5) }},
		{"image", func(s *spec) { s.OutputPaths = []string{"out"} }},
		{"exec.command", func(s *spec) { setExec(s) }},
		{"exec.command", func(s *spec) { setExec(s, "echo", "a\x00") }},
		{"exec.env", func(s *spec) { setExec(s, "true").GetExec().Env = map[string]string{"UMBRA_EPOCH": "9"} }},
		{"exec.env", func(s *spec) { setExec(s, "true").GetExec().Env = map[string]string{"UMBRA_CHECKPOINTS": "never"} }},
		{"checkpoint_mode", func(s *spec) { s.StopSignal = "TERM" }},
		{"checkpoint_mode", func(s *spec) { setExec(s, "true").CheckpointMode = 9 }},
		{"checkpoint_mode", func(s *spec) {
			setExec(s, "true").GetExec().Env = map[string]string{"UMBRA_CHECKPOINTS": "explicit"}
			s.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
		}},
		{"stop_signal", func(s *spec) { setExec(s, "true").StopSignal = "SIGKILL" }},
		{"stop_signal", func(s *spec) {
			setExec(s, "true").StopSignal, s.CheckpointMode = "TERM", umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS
		}},
		{"stop_grace_period", func(s *spec) { setExec(s, "true").StopGracePeriod = durationpb.New(time.Second) }},
		{"stop_grace_period", func(s *spec) { setExec(s, "true").StopSignal, s.StopGracePeriod = "TERM", durationpb.New(time.Hour) }},
		{"output_paths", func(s *spec) { setExec(s, "true").OutputPaths = []string{"a/../../b"} }},
		{"output_paths", func(s *spec) { setExec(s, "true").OutputPaths = []string{"/b"} }},
		{"inputs.path", func(s *spec) {
			setExec(s, "true").Inputs = []*umbrav1.Input{{Artifact: "a"}, {Artifact: "b", Path: "./a/b"}}
		}},
	} {
		invalid := newSpec()
		test.modify(invalid)
		_, err := ToLedgerSpec(invalid)
		checkNamesField(t, err, "spec."+test.field)
	}
	_, err := ToLedgerSpec(setExec(newSpec(), strings.Repeat("x", maxSpecBytes)))
	checkNamesField(t, err, "spec")
}

func TestToLedgerSpecFillsDefaults(t *testing.T) {
	actual, err := ToLedgerSpec(newSpec())
	expected := &ledgerpb.Spec{
		Power: 120_000, MinPower: 120_000, Heat: 120_000, Duration: 600_000, MaxDuration: 600_000, Deadline: 1_800_000_000_000,
		Priority: umbrav1.Priority_PRIORITY_STANDARD, MaxAttempts: 1, DirtyMillionths: 100_000,
	}
	if err != nil || !proto.Equal(actual, expected) {
		t.Errorf("spec = %v, error = %v, expected %v", actual, err, expected)
	}
}

func TestProgramMayOverrunOnlyWithoutMaxDuration(t *testing.T) {
	for _, maxDuration := range []*durationpb.Duration{nil, newSpec().Duration, durationpb.New(time.Hour)} {
		request := setExec(newSpec(), "true")
		request.MaxDuration = maxDuration
		converted, err := ToLedgerSpec(request)
		if err != nil || converted.MayOverrun != (maxDuration == nil) || !proto.Equal(ToAPISpec(converted).MaxDuration, maxDuration) {
			t.Errorf("spec for max_duration=%v is %v, error = %v", maxDuration, converted, err)
		}
	}
}

// FuzzSpec checks that an accepted spec cannot overflow, and that the spec which the API returns is an identical retry.
func FuzzSpec(f *testing.F) {
	elaborate := setExec(newSpec(), "sh", "-c", "true")
	elaborate.Inputs, elaborate.OutputPaths = []*umbrav1.Input{{Artifact: "scene"}}, []string{"./tiles/"}
	elaborate.HeatWatts, elaborate.MinPowerWatts, elaborate.Duration = new(0.0), 0.0001, durationpb.New(1)
	elaborate.StopSignal = "usr1"
	for _, seed := range []*spec{newSpec(), elaborate} {
		data, _ := proto.Marshal(seed)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		request := &spec{}
		if proto.Unmarshal(data, request) != nil {
			return
		}
		first, err := ToLedgerSpec(request)
		if err != nil {
			return
		}
		if first.MinPower <= 0 || first.Duration <= 0 || first.Power > math.MaxInt64/2/first.MaxDuration {
			t.Fatalf("accepted %v", first)
		}
		if second, err := ToLedgerSpec(ToAPISpec(first)); err != nil || !proto.Equal(first, second) {
			t.Fatalf("round trip = %v, error = %v, expected %v", second, err, first)
		}
	})
}

func TestComputeStateFollowsReservationAndTime(t *testing.T) {
	task := &ledgerpb.Task{Status: ledgerpb.Status_STATUS_STARTED, Reservation: []*ledgerpb.Segment{{Start: 10, End: 20, Power: 5}, {Start: 30, End: 40, Power: 5}}}
	const running, suspended = umbrav1.TaskState_TASK_STATE_RUNNING, umbrav1.TaskState_TASK_STATE_SUSPENDED
	for now, expected := range map[int64]umbrav1.TaskState{10: running, 20: suspended, 39: running, 40: suspended} {
		if actual := ComputeState(task, now); actual != expected {
			t.Errorf("state at %d = %v, expected %v", now, actual, expected)
		}
	}
	if task.Move = (&ledgerpb.Move{}); ComputeState(task, 10) != umbrav1.TaskState_TASK_STATE_MOVING {
		t.Errorf("state with a move = %v, expected MOVING", ComputeState(task, 10))
	}
}

func TestEveryReasonHasAMessage(t *testing.T) {
	for code, name := range umbrav1.ReasonCode_name {
		if code != 0 && reasonMessages[umbrav1.ReasonCode(code)] == "" {
			t.Errorf("%s has no message", name)
		}
	}
}

func TestReasonStatesQuantitiesAndWhatWouldFit(t *testing.T) {
	reason := ToAPIDecision(&ledgerpb.Decision{
		Outcome: umbrav1.Outcome_OUTCOME_REJECTED, Reason: umbrav1.ReasonCode_REASON_CODE_EXCEEDS_CELL_CAPACITY,
		Resource: umbrav1.Resource_RESOURCE_POWER, Requested: 2_500_500, Available: 1_800_000, SuggestedPower: 1_800_000,
	}).Reason
	const expected = "the task is too large for any eligible cell (2500.5 W requested, 1800 W available); it would fit at 1800 W"
	if reason.Message != expected || reason.Requested != 2500.5 || reason.Available != 1800 {
		t.Errorf("reason = %v, expected the message %q and its quantities", reason, expected)
	}
}

func TestRejectionForHeatNamesHeat(t *testing.T) {
	message := ToAPIDecision(&ledgerpb.Decision{
		Outcome: umbrav1.Outcome_OUTCOME_REJECTED, Reason: umbrav1.ReasonCode_REASON_CODE_EXCEEDS_CELL_CAPACITY,
		Resource: umbrav1.Resource_RESOURCE_HEAT, Requested: 1_750_000, Available: 1_700_000,
	}).Reason.Message
	if expected := "the task is too large for any eligible cell (1750 W of heat requested, 1700 W available)"; message != expected {
		t.Errorf("message = %q, expected %q", message, expected)
	}
}

func TestSafetyShareGetsAllOfALowerLimit(t *testing.T) {
	cell := SummarizeCell(&shardpb.CellSummary{
		Record: &ledgerpb.Cell{
			Telemetry: &ledgerpb.Telemetry{SafetyPower: 200_000, SafetyHeat: 200_000},
			Limits:    []*ledgerpb.LimitStep{{Power: 150_000, Heat: 1_900_000}, {Start: 50, Power: 2_000_000, Heat: 1_900_000}},
		},
		Timeline: []*shardpb.TimelineStep{{}, {Start: 50, ReservedPower: 100_000}},
	}, 0, &shardpb.QueryResult{Time: 10}, true)
	if !cell.SafetyAlarm || cell.PowerLimitWatts != 150 || cell.ReservedPowerWatts != 150 || cell.ReservedHeatWatts != 200 || cell.Timeline[1].ReservedPowerWatts != 300 {
		t.Errorf("cell = %v, expected an alarm, 150 W of 150 W reserved now, and 300 W later", cell)
	}
}

func TestToPublicationsNamesTheInvalidCell(t *testing.T) {
	late, early := &umbrav1.ForecastStep{Start: &timestamppb.Timestamp{Seconds: 2}}, &umbrav1.ForecastStep{Start: &timestamppb.Timestamp{Seconds: 1}}
	for field, invalid := range map[string]*umbrav1.CellTelemetry{
		"cells[1].cell":              {Cell: "p0-c0", Platform: "p0"},
		"cells[1].platform":          {Cell: "p0-c1"},
		"cells[1].power_limit_watts": {Cell: "p0-c1", Platform: "p0", PowerLimitWatts: math.NaN()},
		"cells[1].forecast":          {Cell: "p0-c1", Platform: "p0", Forecast: []*umbrav1.ForecastStep{late, early}},
	} {
		_, err := ToPublications(&umbrav1.PublishTelemetryRequest{ValidUntil: timestamppb.Now(), Cells: []*umbrav1.CellTelemetry{{Cell: "p0-c0", Platform: "p0"}, invalid}})
		checkNamesField(t, err, field)
	}
}

func BenchmarkConvertSubmission(b *testing.B) {
	request := newSpec()
	task := &ledgerpb.Task{
		Status: ledgerpb.Status_STATUS_STARTED, SubmittedAt: 1, StartedAt: 1, Reservation: []*ledgerpb.Segment{{Start: 1, End: 2, Power: 1}},
		Decision: &ledgerpb.Decision{Outcome: umbrav1.Outcome_OUTCOME_ACCEPTED, Reason: umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET, DecidedAt: 1, WindowStart: 1, WindowEnd: 2},
	}
	b.ReportAllocs()
	for b.Loop() {
		task.Spec, _ = ToLedgerSpec(request)
		ToAPITaskWithoutSpec(task, 1)
	}
}

func TestDecisionOfARestoreClaimsNoEstimate(t *testing.T) {
	decision := &ledgerpb.Decision{Outcome: umbrav1.Outcome_OUTCOME_DEFERRED, Reason: umbrav1.ReasonCode_REASON_CODE_LEDGER_RESTORED}
	if message := describeReason(decision); !strings.HasSuffix(message, "may start long before its window") {
		t.Errorf("message = %q, expected it to say that the window is no estimate", message)
	}
}
