package core_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	second = 1_000
	hour   = 3_600 * second
	watt   = 1_000
	self   = "p0-c0"
	// linkRate carries a job's 20 MB in 400 ms.
	linkRate = 50e6
)

var defaultReading = core.Reading{Power: 1_000 * watt, Heat: 1_000 * watt, LinkRate: linkRate, TransferHeat: 160 * watt}

// harness records the effects of one cell, whose ledger time equals its monotonic time.
type harness struct {
	testing.TB
	cell     *core.Cell
	now      int64
	sequence uint64

	operations   []*core.Operation
	probes       []*core.Operation
	cancelled    []*core.Operation
	reports      []*pb.Report
	lastNumber   uint64
	haltCount    int
	timeLimit    int64
	shares       map[uint64]float64
	draw         core.Draw
	eventKinds   []umbrav1.JobEventKind
	savedExits   map[uint64]*pb.ExitReport
	answeredUpTo uint64
	signalledIDs []uint64
}

func (h *harness) StartOperation(operation *core.Operation) {
	if operation.Kind == core.OperationProbe {
		h.probes = append(h.probes, operation)
	} else {
		h.operations = append(h.operations, operation)
	}
}

func (h *harness) CancelOperation(operation *core.Operation) {
	h.cancelled = append(h.cancelled, operation)
}

func (h *harness) SendReport(number uint64, report *pb.Report) {
	h.reports, h.lastNumber = append(h.reports, report), number
}

func (h *harness) HaltInstance(uint64) { h.haltCount++ }

func (h *harness) SetTimeLimit(_ uint64, time int64) { h.timeLimit = time }

func (h *harness) SetPowerShare(taskID uint64, share float64) { h.shares[taskID] = share }
func (h *harness) SendStopSignal(taskID uint64)               { h.signalledIDs = append(h.signalledIDs, taskID) }
func (h *harness) SetDraw(draw core.Draw)                     { h.draw = draw }
func (h *harness) RecordEvent(event *umbrav1.JobEvent) {
	h.eventKinds = append(h.eventKinds, event.Kind)
}
func (h *harness) AcknowledgeRequests(_, requestID uint64) { h.answeredUpTo = requestID }
func (h *harness) SaveExit(exit *pb.ExitReport)            { h.savedExits[exit.Instance.TaskId] = exit }
func (h *harness) ForgetExit(taskID uint64)                { delete(h.savedExits, taskID) }

// newDisconnectedHarness returns a cell that has a reading and no session.
func newDisconnectedHarness(t testing.TB, config core.Config) *harness {
	h := &harness{TB: t, shares: map[uint64]float64{}, savedExits: map[uint64]*pb.ExitReport{}}
	config.Name = self
	h.cell = core.NewCell(config, h)
	h.setReading(defaultReading)
	return h
}

func newHarness(t testing.TB, records ...proto.Message) *harness {
	h := newDisconnectedHarness(t, core.Config{})
	h.connect(records...)
	return h
}

func (h *harness) setReading(reading core.Reading) {
	h.cell.SetReading(reading)
	h.cell.Advance(h.now)
}

func (h *harness) connect(records ...proto.Message) {
	h.apply(&agentpb.ScheduleUpdate{Full: true, Record: &pb.Cell{}}, records...)
}

func (h *harness) disconnect() {
	h.cell.EndSession(h.now)
	h.cell.Advance(h.now)
}

func (h *harness) put(records ...proto.Message) { h.apply(&agentpb.ScheduleUpdate{}, records...) }

func (h *harness) apply(update *agentpb.ScheduleUpdate, records ...proto.Message) {
	h.sequence++
	update.Sequence = h.sequence
	for _, record := range records {
		switch record := proto.Clone(record).(type) {
		case *pb.Task:
			update.Tasks = append(update.Tasks, record)
		case *pb.Object:
			update.Objects = append(update.Objects, record)
		case *pb.Cell:
			update.Record = record
		}
	}
	h.cell.ApplyUpdate(update)
	h.cell.Advance(h.now)
}

// elapse passes time, and advances the cell only when it asks to be.
func (h *harness) elapse(duration int64) {
	h.Helper()
	end := h.now + duration
	for wakeAt := h.cell.NextWakeTime(); wakeAt <= end; wakeAt = h.cell.NextWakeTime() {
		if wakeAt <= h.now {
			h.Fatalf("NextWakeTime = %d, expected a time after %d", wakeAt, h.now)
		}
		h.now = wakeAt
		h.cell.Advance(h.now)
	}
	h.now = end
}

func (h *harness) findOperation(kind core.OperationKind) *core.Operation {
	if index := slices.IndexFunc(h.operations, func(operation *core.Operation) bool { return operation.Kind == kind }); index >= 0 {
		return h.operations[index]
	}
	return nil
}

func (h *harness) expectNoOperation(kind core.OperationKind) {
	h.Helper()
	if operation := h.findOperation(kind); operation != nil {
		h.Fatalf("operation %+v is in progress, expected no %v", operation, kind)
	}
}

// complete ends the oldest operation of the given kind, and returns it.
func (h *harness) complete(kind core.OperationKind, result core.Result) *core.Operation {
	h.Helper()
	operation := h.findOperation(kind)
	if operation == nil {
		h.Fatalf("operations in progress = %v, expected a %v", h.operations, kind)
	}
	h.operations = slices.DeleteFunc(h.operations, func(other *core.Operation) bool { return other == operation })
	h.cell.CompleteOperation(h.now, operation, result)
	h.cell.Advance(h.now)
	return operation
}

// capture completes a capture that stages one output.
func (h *harness) capture(expected core.Purpose) {
	h.Helper()
	operation := h.findOperation(core.OperationCapture)
	if operation == nil || operation.Purpose != expected {
		h.Fatalf("capture = %+v, expected one for the purpose %v", operation, expected)
	}
	h.complete(core.OperationCapture, core.Result{
		Content: newContent(operation.Content.Epoch, operation.Content.Sequence),
		Outputs: []*umbrav1.Output{{Name: fmt.Sprint("output-", operation.Content.Sequence)}},
	})
}

// replicate completes a replication, with a receipt from each of cells.
func (h *harness) replicate(cells ...string) {
	h.Helper()
	result := core.Result{BytesSent: 20e6}
	for _, name := range cells {
		result.Receipts = append(result.Receipts, &pb.Receipt{Cell: name, Grant: 1})
	}
	h.complete(core.OperationReplicate, result)
}

// takeReports removes and returns the reports that getKind selects.
func takeReports[Kind any](h *harness, getKind func(*pb.Report) *Kind) (taken []*Kind) {
	h.reports = slices.DeleteFunc(h.reports, func(report *pb.Report) bool {
		if kind := getKind(report); kind != nil {
			taken = append(taken, kind)
		}
		return getKind(report) != nil
	})
	return taken
}

func takeReport[Kind any](h *harness, getKind func(*pb.Report) *Kind) *Kind {
	h.Helper()
	taken := takeReports(h, getKind)
	if len(taken) != 1 {
		h.Fatalf("reports of type %T = %v, expected one", (*Kind)(nil), taken)
	}
	return taken[0]
}

func (h *harness) expectPower(expected int64) {
	h.Helper()
	if h.draw.Power != expected {
		h.Fatalf("power at %d ms = %d, expected %d", h.now, h.draw.Power, expected)
	}
}

func newContent(epoch, sequence uint64) *pb.Content {
	return &pb.Content{Epoch: epoch, Sequence: sequence, StateTree: []byte("state"), ResultTree: []byte("result")}
}

// newTask returns a started task without data, whose reservation covers it.
func newTask(id uint64, power, duration int64) *pb.Task {
	return &pb.Task{
		Id: id, Status: pb.Status_STATUS_STARTED, Cell: self, Epoch: 1,
		Spec: &pb.Spec{
			Power: power, MinPower: power, Heat: power, Duration: duration, MaxDuration: duration,
			Deadline: 10 * hour, Priority: umbrav1.Priority_PRIORITY_STANDARD,
		},
		Reservation: []*pb.Segment{{End: duration + 200, Power: power, Heat: power}},
	}
}

// newObject returns an object on this cell, "a" and "b". They have verified content, which may be nil.
func newObject(id uint64, content *pb.Content) *pb.Object {
	object := &pb.Object{Id: id, Content: content}
	for _, name := range []string{self, "a", "b"} {
		object.Replicas = append(object.Replicas, &pb.Replica{Cell: name, Grant: 1, Verified: content != nil})
	}
	return object
}

// startJob starts a job of 100 W with 20 MB of state, which takes a checkpoint every 100 s.
func (h *harness) startJob(id uint64, duration int64) (*pb.Task, *pb.Object) {
	h.Helper()
	task, object := newTask(id, 100*watt, duration), newObject(id, nil)
	task.Spec.StateBytes, task.Spec.DirtyMillionths, task.CheckpointInterval = 20e6, 1e5, 100*second
	h.put(task, object)
	h.complete(core.OperationStart, core.Result{})
	return task, object
}
