package planner_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

// gapTest has a job on p0-c0 whose partner is p0-c1. Their platform has a gap from 20 s to 120 s.
type gapTest struct {
	*dataPlane
	// dispatched and object are the records with which the gap begins.
	dispatched *pb.Task
	object     *pb.Object
	contactAt  int64
}

func newGapTest(t *testing.T, cellsPerPlatform int, edits ...func(*pb.Spec)) *gapTest {
	t.Parallel()
	g := &gapTest{dataPlane: newDataPlane(t, 3, cellsPerPlatform)}
	g.contactAt = g.now + 120*second
	plan := &pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: g.now + 20*second}, {Start: g.contactAt, BitsPerSecond: 1e9}}}
	g.execute(&pb.Command{Kind: &pb.Command_PutSettings{PutSettings: &pb.SettingsCommand{Settings: []*pb.Setting{ledger.NewLinkPlanSetting(plan)}}}}, pb.Refusal_REFUSAL_NONE)
	id := g.submit("p0-c0", edits...)
	g.dispatched, g.object = g.state.Task(id), g.state.Object(id)
	if ledger.GetPartner(g.dispatched) == "" {
		t.Fatalf("task = %v, expected one with a partner", g.dispatched)
	}
	return g
}

func (g *gapTest) getTask() *pb.Task { return g.state.Task(g.dispatched.Id) }

func (g *gapTest) getPartner() string { return g.dispatched.Dispatch.Partner }

func (g *gapTest) enterGap() {
	g.advance(g.contactAt - 100*second - g.now)
	g.silencePlatform("p0")
	g.advance(10 * second)
}

func (g *gapTest) endGap() { g.advance(g.contactAt - g.now) }

// reconnect registers the cell's agent, which announces a ContactReport. generation is its disk ID and its boot ID.
func (g *gapTest) reconnect(cell string, generation uint64) {
	delete(g.silent, cell)
	g.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
		Cell: cell, Platform: cell[:2], AwaitsSchedule: true, AnnouncesContactReport: true, Agent: &pb.Agent{DiskId: generation, BootId: generation, StorageBytes: 1 << 40, MemoryBytes: 1e9},
	}}}, pb.Refusal_REFUSAL_NONE)
	g.planner.RecordLinkStatus(g.now, cell, liveness.LinkStatus{})
	g.advance(250)
}

func (g *gapTest) reportContact(cell string, report *pb.ContactReport) {
	g.report(&pb.Report{Cell: cell, Kind: &pb.Report_Contact{Contact: report}}, pb.Refusal_REFUSAL_NONE)
}

func (g *gapTest) returnCell(cell string, report *pb.ContactReport) {
	g.reconnect(cell, 1)
	g.reportContact(cell, report)
}

// newPoint returns a version of epoch with the receipts of cells, as they had them before the gap.
func (g *gapTest) newPoint(epoch, sequence uint64, cells ...string) *pb.CheckpointReport {
	point := &pb.CheckpointReport{
		Instance: &pb.Instance{TaskId: g.dispatched.Id, Epoch: epoch}, IsRecoveryPoint: true,
		Checkpoint: &pb.Checkpoint{WorkDone: 1e5 * int64(sequence) * second, Content: &pb.Content{Epoch: epoch, Sequence: sequence, StateTree: []byte("state"), StateBytes: 1e6}},
	}
	for _, cell := range cells {
		point.Receipts = append(point.Receipts, &pb.Receipt{Cell: cell, Grant: ledger.FindReplica(g.object, cell).Grant})
	}
	return point
}

// newClaim returns the claim of epoch, which is 0 for the release, after a handoff.
func (g *gapTest) newClaim(epoch uint64) *pb.ClaimReport {
	dispatched := &pb.Instance{TaskId: g.dispatched.Id, Epoch: g.dispatched.Epoch}
	return &pb.ClaimReport{IsLost: epoch == 0, Claim: &pb.Claim{Dispatched: dispatched, Epoch: epoch, ResumePoint: g.newPoint(1, 30, "p0-c0", g.getPartner())}}
}

func (g *gapTest) returnPartnerWithJob() {
	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{g.newClaim(3)}})
}

func (g *gapTest) reportClaim(cell string, claim *pb.ClaimReport, expected pb.Refusal) {
	g.Helper()
	g.report(&pb.Report{Cell: cell, Kind: &pb.Report_Claim{Claim: claim}}, expected)
}

func (g *gapTest) setDraining(cell string, isDraining bool) {
	g.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: cell, Draining: isDraining}}}, pb.Refusal_REFUSAL_NONE)
}

func (g *gapTest) expectInstance(cell string, epoch uint64) {
	g.Helper()
	if task := g.getTask(); !ledger.IsStarted(task) || task.Cell != cell || task.Epoch != epoch {
		g.Fatalf("task = %v, expected an instance on %s with epoch=%d", task, cell, epoch)
	}
}

func TestPartnerThatIsDrainedInAGapKeepsItsReplicaAndItsClaim(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.setDraining(g.getPartner(), true)
	g.endGap()
	g.setDraining(g.getPartner(), false)

	g.returnPartnerWithJob()

	g.expectInstance(g.getPartner(), 3)
}

func TestDrainedPartnerIsReplacedOnceTheJobsCellHasAcknowledgedThat(t *testing.T) {
	g := newGapTest(t, 3)
	g.setDraining(g.getPartner(), true)
	g.advance(250)
	if task := g.getTask(); task.Dispatch.Partner != g.getPartner() || task.Dispatch.PartnerRevokedAt == 0 {
		t.Fatalf("dispatch = %v, expected a revoked partner %q", task.Dispatch, g.getPartner())
	}

	g.advance(2 * second)

	if partner := ledger.GetPartner(g.getTask()); partner == "" || partner == g.getPartner() || g.state.Cell(g.getPartner()).ObjectCount() != 0 {
		t.Errorf("partner = %q, object = %v, expected another partner, and no replica on %s", partner, g.state.Object(g.dispatched.Id), g.getPartner())
	}
}

func TestReleaseWaitsForAPartnerThatHasNotReportedToTheNewLeader(t *testing.T) {
	g := newGapTest(t, 2)
	g.silent[g.getPartner()] = true
	g.planner.BecomeLeader(g.now)
	g.advance(2 * second)
	g.reportClaim("p0-c0", g.newClaim(0), pb.Refusal_REFUSAL_CONFLICT)
	g.reconnect(g.getPartner(), 1)
	g.advance(2 * second)
	g.reportClaim("p0-c0", g.newClaim(0), pb.Refusal_REFUSAL_CONFLICT)

	g.reportContact(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{g.newClaim(3)}})

	g.expectInstance(g.getPartner(), 3)
}

func TestWipedCellWaitsForItsPartner(t *testing.T) {
	for name, hasJob := range map[string]bool{"with the job": true, "without the job": false} {
		t.Run(name, func(t *testing.T) {
			g := newGapTest(t, 2)
			g.enterGap()
			g.endGap()
			g.reconnect("p0-c0", 2)
			g.reportContact("p0-c0", &pb.ContactReport{})
			g.advance(3 * second)
			if !g.getTask().Dispatch.AwaitsPartner || g.state.Cell("p0-c0").Record.Liveness != pb.Liveness_LIVENESS_UNREACHABLE {
				t.Fatalf("task = %v, expected it to await its partner on an unreachable cell", g.getTask())
			}
			if hasJob {
				g.returnPartnerWithJob()
				g.expectInstance(g.getPartner(), 3)
			} else {
				g.returnCell(g.getPartner(), &pb.ContactReport{})
				g.reportClaim("p0-c0", &pb.ClaimReport{IsLost: true, Claim: &pb.Claim{Dispatched: g.newClaim(0).Claim.Dispatched}}, pb.Refusal_REFUSAL_NONE)
				g.expectInstance("p0-c0", 4)
			}
			if g.advance(second); g.state.Cell("p0-c0").Record.Liveness != pb.Liveness_LIVENESS_CONNECTED {
				t.Errorf("cell = %v, expected a connected one", g.state.Cell("p0-c0").Record)
			}
		})
	}
}

func TestSilentCellIsNotFencedWhileItsPartnerIsReporting(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	g.reconnect(g.getPartner(), 1)
	g.advance(20 * second)

	g.reportContact(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{g.newClaim(3)}})

	g.expectInstance(g.getPartner(), 3)
	if g.advance(second); g.state.Cell("p0-c0").Record.Liveness != pb.Liveness_LIVENESS_LOST {
		t.Errorf("cell = %v, expected a lost one", g.state.Cell("p0-c0").Record)
	}
}

func TestDrainAtContactDoesNotRecallAJobThatBackfillHasStarted(t *testing.T) {
	fillCell := func(spec *pb.Spec) {
		spec.Power, spec.MinPower, spec.Duration, spec.Platforms = 15e5, 15e5, 100*second, []string{"p0"}
	}
	g := newGapTest(t, 2, fillCell)
	g.submit("p0-c1", fillCell, func(spec *pb.Spec) { spec.Duration = hour })
	g.advance(18 * second)
	id := g.submit("p0-c0", fillCell)
	g.enterGap()
	g.setDraining("p0-c0", true)
	g.advance(10 * second)
	g.reconnect("p0-c1", 1)
	g.reconnect("p0-c0", 1)
	g.advance(second)
	if !ledger.AwaitsStart(g.state.Task(id), g.now) {
		t.Fatalf("task = %v, expected it to await its start", g.state.Task(id))
	}

	g.reportContact("p0-c0", &pb.ContactReport{Started: []*pb.ProgressReport{{Instance: &pb.Instance{TaskId: id, Epoch: 1}, WorkDone: 15e5 * second}}})
	g.advance(second)

	if task := g.state.Task(id); task.Epoch != 1 || ledger.AwaitsStart(task, g.now) {
		t.Errorf("task = %v, expected a job that has begun under epoch=1", task)
	}
}

func TestClaimFitsInTheMemoryOfAJobThatHasEndedInTheGap(t *testing.T) {
	useMostMemory := func(spec *pb.Spec) { spec.MemoryBytes = 6e8 }
	g := newGapTest(t, 2, useMostMemory)
	ended := &pb.Instance{TaskId: g.submit(g.getPartner(), useMostMemory), Epoch: 1}
	g.enterGap()
	g.endGap()

	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{g.newClaim(3)}, Ended: []*pb.Instance{ended}})

	g.expectInstance(g.getPartner(), 3)
}
