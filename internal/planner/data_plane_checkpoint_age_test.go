package planner_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
)

const (
	agePlatformCount, ageCellCount = 40, 640
	ageLinkRate                    = 1.25e9
	ageStep                        = 10 * second
	// ageMeanDuration follows from 200,000 tasks a day on 38,400 job slots.
	ageMeanDuration = 4.6 * hour
)

// ageJob is a running job whose checkpoints are modelled as fluid transfers.
type ageJob struct {
	task      *pb.Task
	cellIndex int
	// links lists the platform of each backplane crossing of the job's chain.
	links       []int
	endsAt      int64
	dueAt       int64
	unsentBytes float64
	// capturedAt is that of the version in transit, and savedAt that of the acknowledged one, or 0.
	capturedAt, savedAt int64
}

// ageModel keeps every cell at a fixed number of jobs. The production planner
// grants their intervals and chooses their replicas. Like an agent, a cell sends
// one checkpoint after another, and the cells share a backplane max-min fairly.
type ageModel struct {
	*testing.B
	state      *ledger.State
	planner    *planner.Planner
	random     *rand.Rand
	now        int64
	drawState  func() int64
	jobs       []*ageJob
	sendQueues [ageCellCount][]*ageJob
}

func getAgeCellName(index int) string { return fmt.Sprintf("p%d-c%d", index/16, index%16) }

func (m *ageModel) execute(command *pb.Command) *pb.Task {
	result := m.planner.Execute(m.now, command)
	if m.planner.TakeChanges(); result.Refusal != pb.Refusal_REFUSAL_NONE {
		m.Fatal(result)
	}
	return result.Task
}

func (m *ageModel) addCells() {
	for index := range ageCellCount {
		name, platform := getAgeCellName(index), fmt.Sprint("p", index/16)
		m.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{Cell: name, Platform: platform, Agent: &pb.Agent{StorageBytes: 1 << 50}}}})
		m.execute(&pb.Command{Kind: &pb.Command_Publish{Publish: &pb.PublishCommand{Publications: []*pb.Publication{{
			Cell: name, Platform: platform, Telemetry: &pb.Telemetry{
				Sequence: 1, ValidUntil: 1000 * hour, PowerLimit: 2e6, HeatLimit: 2e6, RatedPower: 2e6, RatedHeat: 2e6, BackplaneBytesPerSecond: ageLinkRate,
			},
		}}}}})
	}
}

func (m *ageModel) startJob(cellIndex int) *ageJob {
	duration, name := minute+int64(min(6, m.random.ExpFloat64())*ageMeanDuration), fmt.Sprint(m.state.Sequence())
	task := m.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: fmt.Sprint(m.random.IntN(3000)), RequestId: name, Spec: &pb.Spec{
		Power: 28e3, MinPower: 28e3, Duration: duration, MaxDuration: duration, MaxAttempts: 1, Deadline: m.now + 2*duration + hour,
		Priority: umbrav1.Priority_PRIORITY_STANDARD, StateBytes: m.drawState(), DirtyMillionths: 1e5, Cells: []string{getAgeCellName(cellIndex)},
	}}}})
	if !ledger.IsStarted(task) || task.Cell != getAgeCellName(cellIndex) {
		m.Fatalf("task = %v, expected it to start on cell %d", task, cellIndex)
	}
	job := &ageJob{task: task, cellIndex: cellIndex, endsAt: m.now + duration, dueAt: m.now + task.CheckpointInterval - m.random.Int64N(task.CheckpointInterval/2)}
	previous := cellIndex / 16
	for _, replica := range m.state.Object(task.Id).Replicas {
		var platform int
		if _, err := fmt.Sscanf(replica.Cell, "p%d", &platform); err == nil && replica.Cell != task.Cell {
			job.links, previous = append(job.links, slices.Compact([]int{previous, platform})...), platform
		}
	}
	return job
}

// advanceJobs replaces the jobs that have ended, and queues the checkpoints that are due.
func (m *ageModel) advanceJobs() {
	for index, job := range m.jobs {
		queue := &m.sendQueues[job.cellIndex]
		switch task := job.task; {
		case job.endsAt <= m.now:
			*queue = slices.DeleteFunc(*queue, func(other *ageJob) bool { return other == job })
			m.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{
				Cell: task.Cell, Kind: &pb.Report_Exit{Exit: &pb.ExitReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}}},
			}}})
			m.jobs[index] = m.startJob(job.cellIndex)
		case job.dueAt <= m.now && job.unsentBytes <= 0:
			dirtyShare := 1.0
			if job.savedAt != 0 {
				dirtyShare = min(1, 0.1*float64(m.now-job.savedAt)/float64(task.CheckpointInterval))
			}
			job.unsentBytes, job.capturedAt = dirtyShare*float64(task.Spec.StateBytes), m.now
			job.dueAt = m.now + task.CheckpointInterval - m.random.Int64N(task.CheckpointInterval/8)
			*queue = append(*queue, job)
		}
	}
}

// transfer fills the backplanes progressively for one step, and returns the share of them that was used.
func (m *ageModel) transfer() (utilization float64) {
	const capacity, quantum = ageLinkRate * ageStep / second, ageLinkRate * ageStep / second / 128
	var usedBytes [agePlatformCount]float64
	for cellIndexes := m.random.Perm(ageCellCount); len(cellIndexes) > 0; {
		cellIndexes = slices.DeleteFunc(cellIndexes, func(cellIndex int) (isBlocked bool) {
			queue := &m.sendQueues[cellIndex]
			index := slices.IndexFunc(*queue, func(job *ageJob) bool {
				return !slices.ContainsFunc(job.links, func(link int) bool { return usedBytes[link]+2*quantum > capacity })
			})
			if index < 0 {
				return true
			}
			job := (*queue)[index]
			byteCount := min(quantum, job.unsentBytes)
			for _, link := range job.links {
				usedBytes[link] += byteCount
				utilization += byteCount / capacity / agePlatformCount
			}
			if job.unsentBytes -= byteCount; job.unsentBytes <= 0 {
				job.savedAt, *queue = job.capturedAt, slices.Delete(*queue, index, index+1)
			}
			return false
		})
	}
	return utilization
}

// BenchmarkCheckpointAge simulates the customer's fleet at true sizes for two
// days, and samples the second. It reports the share of the jobs that have a
// checkpoint, the age of those checkpoints, and the mean run time that a job
// would lose with its cell.
func BenchmarkCheckpointAge(b *testing.B) {
	for _, load := range []struct{ jobsPerCell, minGigabytes, maxGigabytes int64 }{{60, 2, 40}, {30, 2, 40}, {10, 2, 40}, {60, 2, 4}, {3, 2, 40}} {
		b.Run(fmt.Sprintf("jobs=%d/gigabytes=%d-%d", load.jobsPerCell, load.minGigabytes, load.maxGigabytes), func(b *testing.B) {
			m := &ageModel{B: b, state: ledger.NewState(), random: rand.New(rand.NewPCG(1, 2)), now: hour}
			m.drawState = func() int64 {
				return load.minGigabytes*1e9 + m.random.Int64N((load.maxGigabytes-load.minGigabytes)*1e9)
			}
			m.planner = planner.New(m.state)
			m.planner.BecomeLeader(m.now)
			m.addCells()
			for index := range int(load.jobsPerCell) * ageCellCount {
				m.jobs = append(m.jobs, m.startJob(index*16%ageCellCount+index/agePlatformCount%16))
			}
			m.measure()
		})
	}
}

func (m *ageModel) measure() {
	var ages []float64
	var sampleCount, lostMinutes, utilization float64
	for ; m.now < 49*hour; m.now += ageStep {
		m.advanceJobs()
		if used := m.transfer(); m.now >= 25*hour {
			utilization += used * ageStep / (24 * hour)
		}
		for _, job := range m.jobs {
			if m.now < 25*hour || m.now%hour != 0 {
				break
			}
			age := float64(m.now-max(job.savedAt, job.task.StartedAt)) / minute
			if sampleCount, lostMinutes = sampleCount+1, lostMinutes+age; job.savedAt != 0 {
				ages = append(ages, age)
			}
		}
	}
	slices.Sort(ages)
	for name, value := range map[string]float64{
		"ns/op": 0, "%-checkpointed": 100 * float64(len(ages)) / sampleCount, "%-link-used": 100 * utilization,
		"p50-age-min": ages[len(ages)/2], "p90-age-min": ages[len(ages)*9/10], "mean-loss-min": lostMinutes / sampleCount,
	} {
		m.ReportMetric(math.Round(value*10)/10, name)
	}
}
