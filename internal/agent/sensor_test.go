package agent

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	testCellName = "p0-c0"
	testJobPower = 100_000
	// The job leaves the heat for a tenth of testLinkRate, in bytes per second.
	testJobHeat, testHeatLimit = 90_000, 100_000
	testLinkRate               = 1_000_000
)

// fakeSensor is the hardware of an agent with one cell, which has one job and one object.
type fakeSensor struct {
	grpc.ClientStream
	t        *testing.T
	cell     *cell
	requests chan *umbrav1.SenseRequest
	// A nil response breaks the stream.
	responses chan *umbrav1.SenseResponse
}

func (f *fakeSensor) Sense(context.Context, ...grpc.CallOption) (umbrav1.HardwareService_SenseClient, error) {
	return f, nil
}

func (f *fakeSensor) Send(request *umbrav1.SenseRequest) error {
	f.requests <- request
	return nil
}

func (f *fakeSensor) Recv() (*umbrav1.SenseResponse, error) {
	if response := <-f.responses; response != nil {
		return response, nil
	}
	return nil, io.ErrUnexpectedEOF
}

func startFakeSensor(t *testing.T) *fakeSensor {
	a := &agent{
		Config: Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)},
		ctx:    t.Context(), startedAt: time.Now(), record: &ledgerpb.Agent{}, cellsByName: map[string]*cell{}, exits: &exitLog{},
	}
	a.sensor, a.lease.agent = newSensor(a), a
	a.metrics, _ = newMetrics(a) // Only a registration fails.
	if err := a.createCells([]string{testCellName}); err != nil {
		t.Fatal(err)
	}
	f := &fakeSensor{t: t, cell: a.cells[0], requests: make(chan *umbrav1.SenseRequest, 1), responses: make(chan *umbrav1.SenseResponse)}
	duration := time.Hour.Milliseconds()
	f.cell.applyInput(func(now int64) {
		f.cell.core.ApplyUpdate(&agentpb.ScheduleUpdate{
			Full: true,
			Tasks: []*ledgerpb.Task{{
				Id: 1, Status: ledgerpb.Status_STATUS_STARTED, Cell: testCellName, Epoch: 1,
				Spec: &ledgerpb.Spec{Power: testJobPower, Duration: duration}, Reservation: []*ledgerpb.Segment{{End: duration, Power: testJobPower, Heat: testJobHeat}},
			}},
			Objects: []*ledgerpb.Object{{Id: 2, Replicas: []*ledgerpb.Replica{{Cell: testCellName, Grant: 1}}}},
		})
		f.cell.core.EndSession(now)
	})
	a.goroutines.Go(a.lease.run)
	a.goroutines.Go(func() {
		for a.ctx.Err() == nil {
			_, _ = a.sensor.serveStream(f)
		}
	})
	t.Cleanup(func() {
		close(f.responses)
		a.goroutines.Wait()
	})
	return f
}

func (f *fakeSensor) sendReading(confirmedNumber uint64) {
	f.responses <- &umbrav1.SenseResponse{
		ConfirmedNumber: confirmedNumber, Readings: []*umbrav1.CellReading{{
			Cell: testCellName, PowerLimitMilliwatts: 10 * testJobPower, SafetyShareIncludesAgent: true,
			HeatLimitMilliwatts: testHeatLimit, TransferHeatMilliwatts: testHeatLimit, BackplaneBitsPerSecond: 8 * testLinkRate,
		}},
	}
}

func (f *fakeSensor) confirmRequest(request *umbrav1.SenseRequest) {
	f.responses <- &umbrav1.SenseResponse{ConfirmedNumber: request.Number}
}

func (f *fakeSensor) expectPower(expected int64) {
	f.t.Helper()
	synctest.Wait()
	f.cell.mutex.Lock()
	defer f.cell.mutex.Unlock()
	if f.cell.draw.Power != expected {
		f.t.Fatalf("power at %d ms = %d, expected %d", f.cell.agent.getTime(), f.cell.draw.Power, expected)
	}
}

func TestCellReceivesAlthoughItsReadingOmitsTheBackplaneRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFakeSensor(t)

		f.responses <- &umbrav1.SenseResponse{
			ConfirmedNumber: (<-f.requests).Number, Readings: []*umbrav1.CellReading{{Cell: testCellName, PowerLimitMilliwatts: 10 * testJobPower, HeatLimitMilliwatts: 10 * testHeatLimit}},
		}

		f.expectPower(testJobPower)
		f.cell.mutex.Lock()
		defer f.cell.mutex.Unlock()
		if rate := f.cell.reading.LinkRate; rate != 10e9/8 {
			t.Errorf("link rate = %d bytes/s, expected 10 Gb/s", rate)
		}
	})
}

func TestJobRunsOnlyWhileSensorConfirmsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFakeSensor(t)
		f.expectPower(0)
		for range 20 {
			f.sendReading((<-f.requests).Number)
			f.expectPower(testJobPower)
		}

		time.Sleep(hardware.ReadingValidity - time.Millisecond)
		f.expectPower(testJobPower)
		time.Sleep(time.Millisecond)
		f.expectPower(0)

		unconfirmed := <-f.requests
		f.sendReading(unconfirmed.Number - 1)
		f.expectPower(0)
		time.Sleep(hardware.ReadingValidity)
		f.sendReading(unconfirmed.Number) // as if it had been buffered
		f.expectPower(0)
		f.sendReading((<-f.requests).Number)
		f.expectPower(testJobPower)
	})
}

func TestCellWithoutSensorRefusesPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFakeSensor(t)
		if permit, err := f.cell.authorizeTransfer(t.Context(), checkpoint.Access{Object: 2, Write: true}); err == nil {
			t.Errorf("grant = %d, expected an error", permit.Grant)
		}
	})
}

func TestCellOutOfContactRefusesUnknownReaderWithoutWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFakeSensor(t)
		time.Sleep(time.Minute)
		startedAt := time.Now()
		if _, err := f.cell.authorizeTransfer(t.Context(), checkpoint.Access{Object: 2, Peer: "p1-c0"}); err == nil || time.Since(startedAt) > 0 {
			t.Errorf("error = %v after %v, expected one at once", err, time.Since(startedAt))
		}
	})
}

func TestUnconfirmedJobEventsAreResentOnNextStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFakeSensor(t)
		lost := <-f.requests
		f.cell.RecordEvent(&umbrav1.JobEvent{RequestId: "later"})
		f.responses <- nil

		resent := <-f.requests
		if len(resent.JobEvents) != 1 || !slices.Equal(resent.JobEvents, lost.JobEvents) || resent.JobEventOffset != 0 {
			t.Fatalf("first request of the next stream = %v, expected the events of %v", resent, lost)
		}
		f.sendReading(resent.Number)
		if next := <-f.requests; len(next.JobEvents) != 1 || next.JobEvents[0].RequestId != "later" || next.JobEventOffset != 1 {
			t.Errorf("request after the confirmation = %v, expected only the later event, at job_event_offset=1", next)
		}
	})
}
