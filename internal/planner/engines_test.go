package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	processMode  = umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS
	explicitMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
)

func inProcessMode(spec *pb.Spec) {
	spec.Exec, spec.CheckpointMode = &umbrav1.ExecJob{}, processMode
	spec.MemoryBytes = 100 << 20
}

func newEngine(id, systemDigest uint64, cpuFeatures ...string) *pb.Engine {
	return &pb.Engine{Id: id, Version: "1", SystemDigest: systemDigest, CpuFeatures: cpuFeatures, Executables: []uint64{1}}
}

// newEngineShard returns one platform whose cells have the engines, which may be nil.
func newEngineShard(t *testing.T, engines ...*pb.Engine) *testShard {
	s := newTestShard(t, 1, 0)
	for index, engine := range engines {
		name := "p0-c" + string(rune('0'+index))
		s.register(name, &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 32, MemoryBytes: 1 << 32, Engine: engine})
		s.publish(name, 2000)
	}
	return s
}

// A gateway that is not upgraded yet still sets is_mode_default.
func TestUndeclaredModeStaysExplicitOnAFleetWithEngines(t *testing.T) {
	engine := newEngine(1, 1)
	s := newEngineShard(t, engine, engine, engine)

	s.submit("job", 10, 600_000, 3_600_000, inProcessMode, func(spec *pb.Spec) { spec.CheckpointMode, spec.IsModeDefault = explicitMode, true })

	expectEqual(t, "mode", ledger.GetPresentMode(s.tasks["job"]), explicitMode)
}

func TestDrainWaitsIfNoCellHasACompatibleEngine(t *testing.T) {
	otherVersion, otherExecutable := newEngine(2, 1, "avx"), newEngine(3, 1, "avx")
	otherVersion.Version, otherExecutable.Executables = "2", []uint64{2}
	s := newEngineShard(t, newEngine(1, 1, "avx"), otherVersion, otherExecutable, newEngine(4, 1))
	s.submit("job", 100, 600_000, 3_600_000, inProcessMode, onCell("p0-c0"))

	s.drain("p0-c0")

	expectEqual(t, "target", s.tasks["job"].Move.GetTarget(), "")
}

func TestJobMovesOnlyToACellThatCanRestoreItsImage(t *testing.T) {
	origin := newEngine(1, 1, "avx", "sse")
	otherVersion, otherExecutable, upgraded := newEngine(2, 1, "avx", "sse"), newEngine(3, 1, "avx", "sse"), newEngine(4, 1, "avx", "avx2", "sse")
	otherVersion.Version, otherExecutable.Executables = "2", []uint64{2}
	upgraded.Executables = []uint64{2, 1}
	s := newEngineShard(t, origin, nil, newEngine(5, 1, "sse"), newEngine(6, 2, "avx", "sse"), otherVersion, otherExecutable, upgraded)
	s.submit("neighbor", 1500, 600_000, 3_600_000, onCell("p0-c6"))
	s.submit("job", 100, 600_000, 3_600_000, inProcessMode, onCell("p0-c0"))

	s.drain("p0-c0")

	expectEqual(t, "target", s.tasks["job"].Move.GetTarget(), "p0-c6")
}

func TestAnyEngineMayTryAnImageThatNoCellIsKnownToRestore(t *testing.T) {
	s := newEngineShard(t, newEngine(1, 1), nil, nil, newEngine(2, 2), nil)
	s.submit("job", 100, 600_000, 3_600_000, inProcessMode, onCell("p0-c0"))

	s.drain("p0-c0")

	expectEqual(t, "target", s.tasks["job"].Move.GetTarget(), "p0-c3")
}

func TestJobWithoutPowerOrAnImageWaitsForHalfOfItsSlack(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("job", 1500, 2*minute, 10*minute, asCrashSafeProgram, onCell("p0-c0"))
	s.advance(minute)
	s.publish("p0-c0", 200)
	cutTime := s.now

	for ; s.tasks["job"].MoveCount == 0 && s.now < cutTime+10*minute; s.advance(second) {
		if task := s.tasks["job"]; task.Move != nil {
			command := s.newHandoffCommand(task)
			final := command.GetReport().GetCheckpoint().Checkpoint
			final.WorkDone, final.Content.Image = 0, &pb.Image{Failure: "the cause"}
			s.execute(command)
		}
	}

	expectEqual(t, "minutes before the move, of 7 of slack", (s.now-cutTime)/minute, 3)
	s.advance(3 * minute)
	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
}
