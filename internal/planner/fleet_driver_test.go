package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// publicationsPerCommand is how many cells a server publishes in one command.
const publicationsPerCommand = 32

// agentBehavior is what the modelled agents do with a started job.
type agentBehavior int

const (
	// agentsRun follows the reservations, and completes each move after handoffDelay.
	agentsRun agentBehavior = iota
	// agentsIgnore sends heartbeats and nothing else.
	agentsIgnore
	// agentsStall reports every stallReportInterval that the job has done no work.
	agentsStall
	// agentsDisconnect sends nothing.
	agentsDisconnect
)

const (
	handoffDelay        = 20
	stallReportInterval = 10 * second
)

// fleetLoad describes an open-loop load like that of umbra bench: log-normal
// tasks of 20 W on average, from tenants and for platforms that follow Zipf's law.
type fleetLoad struct {
	platformCount, tasksPerSecond int
	meanDuration                  int64
	pinnedShare                   float64
	stateBytes                    int64
	// waitingCount tasks may start only after two to four hours.
	waitingCount int
	// The agents of the first faultyPercent of the platforms have the behavior fault.
	fault         agentBehavior
	faultyPercent int
	// From twice rampTime on, in each rampTime another third of the platforms falls by 35% in steps of one second, without a forecast.
	rampTime int64
}

// fleetDriver plays a fleetLoad in virtual time, and passes each call of the planner to observeCall.
type fleetDriver struct {
	*testShard
	fleetLoad
	random      *rand.Rand
	startTime   int64
	cellNames   []string
	submitCount int
	// reports holds, by time, the revisions of tasks on which an agent then reports.
	reports     map[int64][]*pb.Task
	revisions   map[uint64]uint64
	observeCall func(kind string, call func())
}

func newFleetDriver(t testing.TB, load fleetLoad) *fleetDriver {
	d := &fleetDriver{
		testShard: newTestShard(t, load.platformCount, 16), fleetLoad: load, random: rand.New(rand.NewPCG(1, 0)),
		reports: map[int64][]*pb.Task{}, revisions: map[uint64]uint64{},
		observeCall: func(_ string, call func()) { call() },
	}
	d.changes, d.startTime = nil, d.now
	for cell := range d.state.Cells("") {
		d.cellNames = append(d.cellNames, cell.Name)
	}
	for range load.waitingCount {
		delay := 2*hour + d.random.Int64N(2*hour)
		d.submitTask(func(spec *pb.Spec) { spec.EarliestStart, spec.Deadline = d.now+delay, spec.Deadline+delay })
	}
	return d
}

func (d *fleetDriver) getBehavior(cellName string) agentBehavior {
	if cellCount := 16 * (d.platformCount * d.faultyPercent / 100); cellCount > 0 && cellName <= d.cellNames[cellCount-1] {
		return d.fault
	}
	return agentsRun
}

func (d *fleetDriver) drawZipfIndex(count int) int {
	return int(math.Pow(float64(count+1), d.random.Float64())) - 1
}

func (d *fleetDriver) submitTask(options ...specOption) {
	duration := 1 + int64(float64(d.meanDuration)*math.Exp(d.random.NormFloat64()/2-0.125))
	timeout := 10*second + 2*duration + d.random.Int64N(8*duration)
	spec := d.newSpec(min(900, 1+int64(12*math.Exp(d.random.NormFloat64()))), duration, timeout, options...)
	if spec.Heat, spec.StateBytes = spec.Power, d.stateBytes; d.random.Float64() < d.pinnedShare {
		spec.Platforms = []string{fmt.Sprint("p", d.drawZipfIndex(d.platformCount))}
	}
	d.submitCount++
	d.executeCommand("submit", &pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{
		Tenant: "tenant-" + strconv.Itoa(d.drawZipfIndex(3000)), RequestId: strconv.Itoa(d.submitCount), Spec: spec,
	}}})
}

func (d *fleetDriver) executeCommand(kind string, command *pb.Command) {
	d.observeCall(kind, func() { d.planner.Execute(d.now, command) })
	d.deliverChanges()
}

// deliverChanges compacts the planner's changes, as a commit does, and schedules the agents' reports.
func (d *fleetDriver) deliverChanges() {
	if errs := d.planner.TakeErrors(); len(errs) > 0 {
		d.Fatalf("ledger refused transactions: %v", errs)
	}
	for _, change := range d.planner.TakeChanges() {
		change.Encode(make([]byte, change.Transaction.SizeVT()))
		d.state.Compact(change.AppendLiveTasks(nil))
		for _, task := range change.Transaction.Tasks {
			if delete(d.revisions, task.Id); !ledger.IsStarted(task) {
				continue
			}
			if reportTime := max(d.now+1, d.findReportTime(task)); reportTime != Never {
				d.revisions[task.Id], d.reports[reportTime] = task.Revision, append(d.reports[reportTime], task)
			}
		}
	}
}

func (d *fleetDriver) findReportTime(task *pb.Task) int64 {
	switch {
	case d.getBehavior(task.Cell) == agentsStall:
		return d.now + stallReportInterval
	case task.Move != nil:
		return d.now + handoffDelay
	}
	for _, segment := range task.Reservation {
		if surplus := ledger.EstimateWorkDone(task, segment.End) - ledger.ComputeTotalWork(task); surplus >= 0 {
			return segment.End - surplus/segment.Power
		}
	}
	return Never
}

func (d *fleetDriver) sendReports() {
	for _, task := range d.reports[d.now] {
		switch behavior := d.getBehavior(task.Cell); {
		case d.revisions[task.Id] != task.Revision || behavior == agentsIgnore || behavior == agentsDisconnect:
		case behavior == agentsStall:
			d.executeCommand("report", d.newProgressCommand(task, 0))
		case task.Move != nil:
			d.executeCommand("report", d.newHandoffCommand(task))
		default:
			d.executeCommand("report", newExitCommand(task, &pb.ExitReport{WorkDone: ledger.ComputeTotalWork(task)}))
		}
	}
	delete(d.reports, d.now)
}

// publishLimits publishes powerWatts for the named cells, in commands of the size that a server makes.
func (d *fleetDriver) publishLimits(cellNames []string, powerWatts int64) {
	for names := range slices.Chunk(cellNames, publicationsPerCommand) {
		command := &pb.PublishCommand{}
		for _, name := range names {
			command.Publications = append(command.Publications, d.newPublication(name, powerWatts))
		}
		d.executeCommand("publish", &pb.Command{Kind: &pb.Command_Publish{Publish: command}})
	}
}

// publishWave lowers one third of the cells by a step, and raises the third that fell two ramps earlier.
func (d *fleetDriver) publishWave(elapsed int64) {
	thirds := slices.Collect(slices.Chunk(d.cellNames, (len(d.cellNames)+2)/3))
	rampIndex, fallWatts := (elapsed-1)/d.rampTime, 700*((elapsed-1)%d.rampTime+1)/d.rampTime
	if rampIndex >= 2 {
		d.publishLimits(thirds[rampIndex%3], 2000-fallWatts)
	}
	if rampIndex >= 4 {
		d.publishLimits(thirds[(rampIndex-2)%3], 1300+fallWatts)
	}
}

// runFor plays duration milliseconds, with at most one Tick in each.
func (d *fleetDriver) runFor(duration int64) {
	for range duration {
		d.now++
		elapsed := d.now - d.startTime
		if elapsed%second == 0 {
			for _, name := range d.cellNames {
				if d.getBehavior(name) != agentsDisconnect {
					d.planner.RecordHeartbeat(d.now, name)
				}
			}
			if d.rampTime > 0 {
				d.publishWave(elapsed)
			}
		}
		d.sendReports()
		for range elapsed*int64(d.tasksPerSecond)/second - (elapsed-1)*int64(d.tasksPerSecond)/second {
			d.submitTask()
		}
		if d.planner.NextWakeTime() <= d.now {
			d.observeCall("tick", func() { d.planner.Tick(d.now) })
			d.deliverChanges()
		}
	}
}
