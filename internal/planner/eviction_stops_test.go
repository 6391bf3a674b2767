package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// newAnswerCommand returns an answer to the task's pending stop.
func newAnswerCommand(task *pb.Task, hasJobEnded bool) *pb.Command {
	instance := &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}
	report := &pb.Report{Cell: task.Cell, Kind: &pb.Report_Stop{Stop: &pb.StopReport{Instance: instance}}}
	if hasJobEnded {
		report.Kind = &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: instance}}
	}
	return &pb.Command{Kind: &pb.Command_Report{Report: report}}
}

func TestEvictingTaskStartsBeforeItsVictimsCellAnswers(t *testing.T) {
	withUnpackedBytes := func(spec *pb.Spec) { asProgram(spec); spec.UnpackedBytes = cellStorage * 2 / 3 }
	for name, test := range map[string]struct {
		option     specOption
		otherCount int
		delay      int64
	}{
		"memory":           {withMemory(cellMemory), 0, 0},
		"storage":          {withUnpackedBytes, 0, 0},
		"slot":             {withMemory(0), ledger.MaxTasksPerCell - 1, 0},
		"memory of window": {withMemory(cellMemory), 0, 10 * second},
		"slot of window":   {withMemory(0), ledger.MaxTasksPerCell - 1, 10 * second},
	} {
		for _, hasJobEnded := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/has_job_ended=", hasJobEnded), func(t *testing.T) {
				s := newTestShard(t, 3, 1).enableStops()
				s.submit("job", 1, 10*minute, hour, asProgram, asBatch, onPlatform("p0"), test.option, withGracePeriod(test.delay/10))
				s.submitMany("other", test.otherCount, 1, 10*minute, hour, onPlatform("p0"))
				s.submit("critical", 100, 10*second, 11*second+test.delay, asCritical, onPlatform("p0"), test.option, startingAt(s.now+test.delay))
				s.advance(test.delay + 200)
				s.expectFirstInstanceRunning("critical")
				s.advance(2 * second)
				expectEqual(t, "is evicted", ledger.IsEvicted(s.tasks["job"]), true)

				s.execute(newAnswerCommand(s.tasks["job"], hasJobEnded))

				expectEqual(t, "keeps its instance", s.tasks["job"].Epoch == 1, hasJobEnded)
				s.advance(10 * second)
				s.expectStatus("critical", pb.Status_STATUS_SUCCEEDED)
			})
		}
	}
}

// The harness also fails on any transaction that the ledger refuses.
func TestRandomCommandsEndEveryPendingStop(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	evictionCount := 0
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 2)), newTestShard(t, 2, 2).enableStops()
			s.hasManualExits = true
			for step := range 300 {
				s.changes = nil
				command := s.drawCommand(random, step)
				if spec := command.GetSubmit().GetSpec(); spec != nil {
					asProgram(spec)
					spec.MemoryBytes = 1 + random.Int64N(cellMemory/2)
				}
				s.tryCommand(command)
				s.advance(random.Int64N(3) * random.Int64N(300))
				for _, task := range s.state.Tasks() {
					if !ledger.IsStopping(task) || random.IntN(3) > 0 {
						continue
					}
					if ledger.IsEvicted(task) {
						evictionCount++
					}
					if agent := ledger.CopyMessage(s.state.Cell(task.Cell).Record.Agent); random.IntN(8) == 0 {
						s.silentCells = map[string]bool{task.Cell: true}
						s.advance(3 * second)
						s.silentCells = nil
						agent.BootId++
						s.register(task.Cell, agent)
					} else {
						s.tryCommand(newAnswerCommand(task, random.IntN(3) == 0))
					}
					expectEqual(t, "has a pending stop", ledger.IsStopping(s.tasks[task.RequestId]), false)
					break
				}
				s.settle()
				s.checkReasons()
				s.checkTimelines()
				for cell := range s.state.Cells("") {
					expectEqual(t, "memory is overcommitted", cell.GetVacancy().Get(timeline.Memory) < 0, false)
				}
			}
		})
	}
	if evictionCount < 20 {
		t.Errorf("answered evictions = %d, expected at least 20", evictionCount)
	}
}

// enableStops leaves it to the test to answer pending stops.
func (s *testShard) enableStops() *testShard {
	s.hasManualStops = true
	return s
}
