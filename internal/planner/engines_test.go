package planner

import (
	"fmt"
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

func inDefaultMode(spec *pb.Spec) {
	inProcessMode(spec)
	spec.CheckpointMode, spec.IsModeDefault = explicitMode, true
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

func TestProcessModeIsTheDefaultOnlyWhereItCostsNoTask(t *testing.T) {
	const duration = 600_000
	engine := newEngine(1, 1)
	s := newEngineShard(t, engine, engine, engine, nil)
	expectMode := func(requestID string, expected umbrav1.CheckpointMode, timeout int64, options ...specOption) {
		t.Helper()
		s.submit(requestID, 10, duration, timeout, append([]specOption{inDefaultMode}, options...)...)
		s.expectStatus(requestID, pb.Status_STATUS_STARTED)
		expectEqual(t, "mode of "+requestID, ledger.GetPresentMode(s.tasks[requestID]), expected)
	}
	expectMode("one cell has no engine", explicitMode, 3*duration)
	s.cancel("one cell has no engine")
	s.drain("p0-c3")
	first := s.newSpec(10, duration, 3*duration, inDefaultMode)
	s.execute(newSubmitCommand("supported", first))
	expectEqual(t, "mode", ledger.GetPresentMode(s.tasks["supported"]), processMode)
	expectEqual(t, "reserved bytes", s.state.Object(s.tasks["supported"].Id).ReservedBytes, 2*(first.MemoryBytes+ledger.ImageOverheadBytes))
	expectEqual(t, "ID of a resubmission", s.execute(newSubmitCommand("supported", first)).Task.Id, s.tasks["supported"].Id)
	expectMode("no time for a second run", explicitMode, 2*duration)
	expectMode("too little storage", explicitMode, 3*duration, func(spec *pb.Spec) { spec.MemoryBytes = 2 << 30 })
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

func TestOnlyAdmittedTasksTakeTheStorageOfTheDefaultMode(t *testing.T) {
	const duration = 600_000
	engine := newEngine(1, 1)
	s := newEngineShard(t, engine, engine, engine)
	for index := range 20 {
		s.execute(&pb.Command{Kind: &pb.Command_Plan{Plan: &pb.SubmitCommand{Tenant: "default", Spec: s.newSpec(10, duration, 3*duration, inDefaultMode)}}})
		requestID := fmt.Sprint("oversized-", index)
		s.submit(requestID, 5000, duration, 3*duration, inDefaultMode)
		s.expectStatus(requestID, pb.Status_STATUS_REJECTED)
	}
	var modes []umbrav1.CheckpointMode
	for index := range 10 {
		requestID := fmt.Sprint("admitted-", index)
		s.submit(requestID, 10, duration, 3*duration, inDefaultMode)
		modes = append(modes, ledger.GetPresentMode(s.tasks[requestID]))
	}
	expectEqual(t, "mode of the first task", modes[0], processMode)
	expectEqual(t, "mode beyond half of the storage", modes[len(modes)-1], explicitMode)
}
