package planner_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

// listAlternatingSteps returns steps that begin a gap, a contact, a gap and so on at each of offsets from now.
func (d *dataPlane) listAlternatingSteps(offsets ...int64) (steps []*pb.LinkStep) {
	for index, offset := range offsets {
		steps = append(steps, &pb.LinkStep{Start: d.now + offset, BitsPerSecond: int64(index%2) * 1e9})
	}
	return steps
}

func (d *dataPlane) replaceLinkPlan(plan *pb.LinkPlan) {
	setting := ledger.NewLinkPlanSetting(plan)
	setting.Revision = d.state.Setting(setting.Key).GetRevision()
	d.execute(&pb.Command{Kind: &pb.Command_PutSettings{PutSettings: &pb.SettingsCommand{Settings: []*pb.Setting{setting}}}}, pb.Refusal_REFUSAL_NONE)
}

func (d *dataPlane) planGroundLink(offsets ...int64) {
	d.replaceLinkPlan(&pb.LinkPlan{Platform: "p0", GroundLink: d.listAlternatingSteps(offsets...)})
}

func (d *dataPlane) checkLivenessAfter(duration int64, expected pb.Liveness) {
	d.Helper()
	if d.advance(duration); d.state.Cell("p0-c0").Record.Liveness != expected {
		d.Fatalf("liveness = %v, expected %v", d.state.Cell("p0-c0").Record.Liveness, expected)
	}
}

// startRecoverableJob starts a job on p0 that an unplanned outage of p0 restarts elsewhere after about 10 s.
func (d *dataPlane) startRecoverableJob() uint64 {
	d.silencePlatform("p1")
	d.silencePlatform("p2")
	d.advance(4 * second)
	id := d.submit("p0-c0", func(spec *pb.Spec) {
		spec.Cells, spec.StateBytes, spec.Duration, spec.MaxDuration, spec.Deadline = nil, 0, 5*second, 5*second, d.now+25*second
	})
	clear(d.silent)
	d.advance(second)
	return id
}

func TestOnlyUnexplainedSilenceRestartsJobElsewhere(t *testing.T) {
	for name, explainSilence := range map[string]func(*dataPlane){
		"unexplained":  func(*dataPlane) {},
		"planned gap":  func(d *dataPlane) { d.planGroundLink(0, minute) },
		"late contact": func(d *dataPlane) { d.planGroundLink(0, 4*second) },
		"slow link and election": func(d *dataPlane) {
			d.planner.RecordLinkStatus(d.now, "p0-c0", liveness.LinkStatus{Allowance: 6 * second})
			d.advance(second)
			d.planner.BecomeLeader(d.now)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, 3, 1)
			id := d.startRecoverableJob()
			explainSilence(d)
			d.silencePlatform("p0")

			d.advance(14 * second)

			if task := d.state.Task(id); (task.GetEpoch() == 1) == (name == "unexplained") {
				t.Errorf("task = %v, expected a new epoch only after unexplained silence", task)
			}
		})
	}
}

func TestPlatformTimeoutCountsOnlyPlannedContactTime(t *testing.T) {
	d := newDataPlane(t, 3, 1)
	d.execute(&pb.Command{Kind: &pb.Command_SetPolicy{SetPolicy: &pb.Policy{PlatformTimeout: 20 * second}}}, pb.Refusal_REFUSAL_NONE)
	d.planGroundLink(0, 2*minute)
	d.silencePlatform("p0")

	d.checkLivenessAfter(second, pb.Liveness_LIVENESS_UNREACHABLE)
	d.checkLivenessAfter(minute, pb.Liveness_LIVENESS_UNREACHABLE)
	d.planGroundLink(0, minute) // It omits the part of the gap that has passed.
	d.checkLivenessAfter(minute+18*second, pb.Liveness_LIVENESS_UNREACHABLE)
	d.checkLivenessAfter(4*second, pb.Liveness_LIVENESS_LOST)
}

func TestPlatformIsFencedAfterThreeMissedContacts(t *testing.T) {
	d := newDataPlane(t, 3, 1)
	d.planGroundLink(0, 50*second, minute, 110*second, 2*minute, 170*second, 3*minute, 230*second)
	d.silencePlatform("p0")

	d.checkLivenessAfter(179*second, pb.Liveness_LIVENESS_UNREACHABLE)
	d.checkLivenessAfter(2*second, pb.Liveness_LIVENESS_LOST)
}

func TestHeartbeatsOverridePlannedGap(t *testing.T) {
	d := newDataPlane(t, 3, 2)
	d.planGroundLink(0)

	d.checkLivenessAfter(2*second, pb.Liveness_LIVENESS_CONNECTED)
	d.silent["p0-c0"] = true
	d.checkLivenessAfter(10*second, pb.Liveness_LIVENESS_LOST)
}

func TestDrainedCellWithoutFurtherContactIsFenced(t *testing.T) {
	d := newDataPlane(t, 3, 1)
	d.planGroundLink(0)
	d.silencePlatform("p0")
	d.checkLivenessAfter(liveness.CopyTimeout+minute, pb.Liveness_LIVENESS_UNREACHABLE)

	d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c0", Draining: true}}}, pb.Refusal_REFUSAL_NONE)

	d.checkLivenessAfter(2*second, pb.Liveness_LIVENESS_LOST)
}

func TestCopiesAvoidPlannedCrosslinkGap(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	d.replaceLinkPlan(&pb.LinkPlan{Platform: "p1", Crosslink: d.listAlternatingSteps(0, hour)})

	for range 8 {
		id := d.submit("p0-c0")
		d.checkpoint(id)
		if holders := d.listHolders(id); len(holders) != 3 || slices.ContainsFunc(holders, func(name string) bool { return strings.HasPrefix(name, "p1") }) {
			t.Errorf("holders = %v, expected three outside p1", holders)
		}
	}
	d.submit("p1-c0") // A job that fetches nothing still starts there.
}

func TestCopiesGoToAPlatformWhoseCrosslinkIsUpWithTheSenders(t *testing.T) {
	for name, start := range map[string]int64{"from its start": 10 * minute, "for a part of it": 15 * minute} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, 4, 3)
			d.replaceLinkPlan(&pb.LinkPlan{Platform: "p0", Crosslink: d.listAlternatingSteps(0, 10*minute, 20*minute)})
			d.replaceLinkPlan(&pb.LinkPlan{Platform: "p3", Crosslink: d.listAlternatingSteps(0, start, 20*minute)})
			for _, platform := range []string{"p1", "p2"} {
				d.replaceLinkPlan(&pb.LinkPlan{Platform: platform, Crosslink: d.listAlternatingSteps(9*minute, 21*minute)})
			}

			for range 8 {
				if platforms := d.listReplicaPlatforms(d.submit("p0-c0")); !slices.Contains(platforms, "p3") || slices.Contains(platforms, "p1") || slices.Contains(platforms, "p2") {
					t.Errorf("platforms of the replicas = %v, expected only p0 and p3", platforms)
				}
			}
		})
	}
}

func TestJobGetsHoldersOnPlatformWhoseContactIsNext(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	d.replaceLinkPlan(&pb.LinkPlan{Platform: "p1", GroundLink: d.listAlternatingSteps(0, 20*minute)})
	d.replaceLinkPlan(&pb.LinkPlan{Platform: "p2", GroundLink: d.listAlternatingSteps(0, 10*minute)})
	d.silencePlatform("p1")
	d.silencePlatform("p2")
	d.advance(4 * second)
	id := d.submit("p0-c0")
	object := d.state.Object(id)
	if platforms := d.listReplicaPlatforms(id); !slices.Equal(platforms, []string{"p0", "p0", "p2"}) {
		t.Fatalf("platforms = %v, expected p0, p0 and p2", platforms)
	}

	// Until its contact, the holder refuses the copy.
	d.report(newReplicaFailureReport("p0-c0", id, ""), pb.Refusal_REFUSAL_NONE)
	d.report(newReplicaFailureReport("p0-c0", id, object.Replicas[2].Cell), pb.Refusal_REFUSAL_NONE)

	if replicas := d.state.Object(id).Replicas; d.state.Object(id) != object {
		t.Errorf("replicas = %v, expected %v", replicas, object.Replicas)
	}
	d.checkpoint(id)
}

// passGap silences p0 for gapLength, and then lets it be in contact for contactLength.
func (d *dataPlane) passGap(gapLength, contactLength int64) {
	d.silencePlatform("p0")
	d.advance(gapLength)
	clear(d.silent)
	d.advance(contactLength)
}

func TestOnlySeriesOfUnplannedGapsYieldsEstimatedPlan(t *testing.T) {
	for name, separateGaps := range map[string]func(*dataPlane){
		"series":       func(*dataPlane) {},
		"long contact": func(d *dataPlane) { d.advance(20 * minute) },
		"election":     func(d *dataPlane) { d.planner.BecomeLeader(d.now); d.advance(second) },
		"operator":     func(d *dataPlane) { d.planGroundLink(hour, 2*hour) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, 3, 1)
			d.advance(second)
			d.passGap(90*second, 20*second)
			separateGaps(d)

			d.passGap(90*second, second)

			if isEstimated := d.state.LinkPlan("p0").GetIsGroundLinkEstimated(); isEstimated != (name == "series") {
				t.Fatalf("plan = %v, expected an estimate only for a series", d.state.LinkPlan("p0"))
			}
			start, end, _ := d.state.GetNextGap("p0", d.now)
			if name == "series" && ((start-d.now+500)/second != 19 || (end-start)/second != 90) {
				t.Errorf("gap = [%d, %d) ms from now, expected 90 s from about 19 s on", start-d.now, end-d.now)
			}
		})
	}
}

func TestWaitingTaskIsExpectedAtNextContact(t *testing.T) {
	d := newDataPlane(t, 2, 1)
	spec := ledger.CopyMessage(d.state.Task(d.submit("p0-c0")).Spec)
	contactAt := d.now + 30*minute
	d.planGroundLink(0, 30*minute)
	d.silencePlatform("p0")
	d.advance(4 * second)

	for name, deadline := range map[string]int64{"reachable": contactAt + 2*hour, "unreachable": contactAt + 50*minute} {
		spec = ledger.CopyMessage(spec)
		spec.Platforms, spec.Deadline = []string{"p0"}, deadline
		decision := d.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: name, RequestId: name, Spec: spec}}}, pb.Refusal_REFUSAL_NONE).Task.Decision
		if isReachable := name == "reachable"; decision.WindowUnlikely == isReachable || isReachable && decision.WindowStart != contactAt {
			t.Errorf("decision for a deadline that is %s = %v, expected a start at %d only if it is reachable", name, decision, contactAt)
		}
	}
}
