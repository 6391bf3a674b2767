package simulator

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fakeTelemetry keeps each cell's newest publication, as the ledger does.
type fakeTelemetry struct {
	mutex        sync.Mutex
	isDown       bool
	refusalCount int
	cells        map[string]*umbrav1.CellTelemetry
	requests     map[string]*umbrav1.PublishTelemetryRequest
}

func (f *fakeTelemetry) PublishTelemetry(_ context.Context, request *umbrav1.PublishTelemetryRequest, _ ...grpc.CallOption) (*umbrav1.PublishTelemetryResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isDown {
		f.refusalCount++
		return nil, status.Error(codes.Unavailable, "no quorum")
	}
	for index, cell := range request.Cells {
		if cell.RepeatsForecast {
			cell.Forecast = request.Cells[index-1].Forecast
		}
		last := f.requests[cell.Cell]
		if request.Incarnation > last.GetIncarnation() || request.Incarnation == last.GetIncarnation() && request.Sequence > last.GetSequence() {
			f.cells[cell.Cell], f.requests[cell.Cell] = cell, request
		}
	}
	return &umbrav1.PublishTelemetryResponse{}, nil
}

// waitUntil evaluates condition with the mutex held.
func (f *fakeTelemetry) waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(2 * time.Millisecond) {
		f.mutex.Lock()
		isMet := condition()
		f.mutex.Unlock()
		if isMet {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

type testRig struct {
	*fakeTelemetry
	config   Config
	control  umbrav1.SimulatorServiceClient
	hardware umbrav1.HardwareServiceClient
	ctx      context.Context
	stop     func()
}

func listenLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startRig(t testing.TB, configure func(*Config)) *testRig {
	rig := &testRig{fakeTelemetry: &fakeTelemetry{cells: map[string]*umbrav1.CellTelemetry{}, requests: map[string]*umbrav1.PublishTelemetryRequest{}}}
	rig.config = Config{
		Fleet: scenario.NewFleet(2, 2), DataDirectory: t.TempDir(), Telemetry: rig.fakeTelemetry, Logger: slog.New(slog.DiscardHandler),
		AuthorizeCell: func(context.Context, string) error { return nil }, AuthorizeOperator: func(context.Context) error { return nil },
	}
	if configure != nil {
		configure(&rig.config)
	}
	rig.start(t)
	return rig
}

func (r *testRig) start(t testing.TB) {
	apiListener, backplaneListener := listenLoopback(t), listenLoopback(t)
	r.config.BackplaneAddress = backplaneListener.Addr().String()
	simulator, err := New(r.config)
	require.NoError(t, err)
	connection, err := grpc.NewClient(apiListener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	server := grpc.NewServer()
	simulator.RegisterServices(server)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var group sync.WaitGroup
	group.Go(func() { _ = server.Serve(apiListener) })
	group.Go(func() { simulator.Run(ctx, backplaneListener) })
	r.ctx, r.control, r.hardware = ctx, umbrav1.NewSimulatorServiceClient(connection), umbrav1.NewHardwareServiceClient(connection)
	r.stop = func() {
		cancel()
		connection.Close()
		server.Stop()
		group.Wait()
	}
	t.Cleanup(r.stop)
}

func (r *testRig) injectLimit(t testing.TB, request *umbrav1.InjectLimitRequest) {
	t.Helper()
	_, err := r.control.InjectLimit(r.ctx, request)
	require.NoError(t, err)
}

func (r *testRig) attachCell(t *testing.T, cell, transferAddress string) (umbrav1.HardwareService_SenseClient, *umbrav1.SenseResponse) {
	t.Helper()
	stream, err := r.hardware.Sense(r.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&umbrav1.SenseRequest{Attachments: []*umbrav1.CellAttachment{{Cell: cell, TransferAddress: transferAddress}}}))
	response, err := stream.Recv()
	require.NoError(t, err)
	return stream, response
}

// observe returns a function that reads observations until its condition holds for one.
func (r *testRig) observe(t *testing.T) func(condition func(*umbrav1.ObserveResponse) bool) {
	stream, err := r.control.Observe(r.ctx, &umbrav1.ObserveRequest{})
	require.NoError(t, err)
	readUntil := func(condition func(*umbrav1.ObserveResponse) bool) {
		t.Helper()
		for {
			response, err := stream.Recv()
			if require.NoError(t, err); condition(response) {
				return
			}
		}
	}
	readUntil(func(response *umbrav1.ObserveResponse) bool {
		return len(response.Samples) >= r.config.Fleet.CountCells()
	})
	return readUntil
}

func hasSample(matches func(*umbrav1.MeterSample) bool) func(*umbrav1.ObserveResponse) bool {
	return func(response *umbrav1.ObserveResponse) bool { return slices.ContainsFunc(response.Samples, matches) }
}

func TestCutIsSensedDuringAnOutageAndPublishedAfterIt(t *testing.T) {
	rig := startRig(t, nil)
	sensor, first := rig.attachCell(t, "p0-c1", "")
	if reading := first.Readings[0]; reading.PowerLimitMilliwatts != 2000_000 || reading.SafetyHeatMilliwatts != 200_000 {
		t.Errorf("first reading = %v, expected the nominal values", reading)
	}
	rig.waitUntil(t, "every cell is published", func() bool { rig.isDown = len(rig.cells) == 4; return rig.isDown })
	readUntil := rig.observe(t)

	rig.injectLimit(t, &umbrav1.InjectLimitRequest{Targets: []string{"p0"}, PowerFactor: new(0.65)})

	response, err := sensor.Recv()
	if require.NoError(t, err); response.Readings[0].PowerLimitMilliwatts != 1300_000 {
		t.Errorf("reading = %v, expected 1300 W", response.Readings[0])
	}
	rig.waitUntil(t, "the publication was resent", func() bool { rig.isDown = rig.refusalCount < 3; return !rig.isDown })
	rig.waitUntil(t, "only p0 is cut", func() bool {
		return rig.cells["p0-c1"].PowerLimitWatts == 1300 && rig.cells["p1-c0"].PowerLimitWatts == 2000
	})
	readUntil(func(response *umbrav1.ObserveResponse) bool {
		return slices.ContainsFunc(response.Publications, func(timing *umbrav1.PublicationTiming) bool {
			return timing.Limits[0].PowerLimitMilliwatts == 1300_000 && time.Duration(timing.CommitUnixNanos-timing.SendUnixNanos) >= publishRetryDelay
		})
	})
}

func TestChangeIsPublishedOnlyFromItsNotice(t *testing.T) {
	rig := startRig(t, nil)
	startTime := time.Now().Add(time.Hour)
	for target, notice := range map[string]time.Duration{"p0-c0": time.Minute, "p0-c1": time.Hour - 100*time.Millisecond} {
		rig.injectLimit(t, &umbrav1.InjectLimitRequest{
			Targets: []string{target}, HeatFactor: new(0.5), ForecastHeatFactor: new(0.8), StartTime: timestamppb.New(startTime), Notice: durationpb.New(notice),
		})
	}
	_, err := rig.control.InjectHealth(rig.ctx, &umbrav1.InjectHealthRequest{Cell: "p0-c0", Degraded: true})
	require.NoError(t, err)

	rig.waitUntil(t, "both cells are published", func() bool { return rig.cells["p0-c0"].GetDegraded() && len(rig.cells["p0-c1"].GetForecast()) > 0 })

	rig.stop()
	if forecast := rig.cells["p0-c0"].Forecast; len(forecast) != 0 {
		t.Errorf("forecast before the notice = %v, expected none", forecast)
	}
	if step := rig.cells["p0-c1"].Forecast[0]; step.HeatLimitWatts != 1520 || step.Start.AsTime().Sub(startTime).Abs() > time.Millisecond {
		t.Errorf("forecast step = %v, expected 1520 W from %v", step, startTime)
	}
}

func TestPublicationsAreRefreshed(t *testing.T) {
	rig := startRig(t, func(config *Config) { config.Validity = 300 * time.Millisecond })
	firstExpiry := time.Now().Add(300 * time.Millisecond)
	rig.waitUntil(t, "the validity was extended", func() bool {
		return rig.requests["p1-c1"].GetValidUntil().AsTime().After(firstExpiry.Add(100 * time.Millisecond))
	})
}

func TestRestartKeepsInjectedChangesUntilReset(t *testing.T) {
	rig := startRig(t, nil)
	rig.injectLimit(t, &umbrav1.InjectLimitRequest{Targets: []string{"p1-c0"}, PowerFactor: new(0.5)})
	_, err := rig.control.InjectHealth(rig.ctx, &umbrav1.InjectHealthRequest{Cell: "p1-c0", Degraded: true})
	require.NoError(t, err)
	rig.waitUntil(t, "the changes are published", func() bool { return rig.cells["p1-c0"].GetDegraded() })
	rig.stop()
	firstIncarnation := rig.requests["p1-c0"].Incarnation

	rig.start(t)

	rig.waitUntil(t, "a later incarnation publishes the same state", func() bool {
		cell := rig.cells["p1-c0"]
		return rig.requests["p1-c0"].Incarnation > firstIncarnation && cell.Degraded && cell.PowerLimitWatts == 1000
	})
	_, err = rig.control.ResetModels(rig.ctx, &umbrav1.ResetModelsRequest{StartTime: timestamppb.New(time.Now().Add(time.Minute))})
	require.NoError(t, err)
	rig.waitUntil(t, "the cell is nominal", func() bool { return !rig.cells["p1-c0"].Degraded && rig.cells["p1-c0"].PowerLimitWatts == 2000 })
}

func TestMeterAddsDrawSafetyShareAndTransferHeat(t *testing.T) {
	rig := startRig(t, func(config *Config) { config.Fleet.BackplaneBitsPerSecond = 8e6 })
	sourceSensor, source := rig.attachCell(t, "p0-c0", "")
	require.NoError(t, sourceSensor.CloseSend()) // A cell without its sensor can still send.
	_, _ = sourceSensor.Recv()
	readUntil, receiver := rig.observe(t), listenLoopback(t)
	sensor, first := rig.attachCell(t, "p1-c0", receiver.Addr().String())
	require.NoError(t, sensor.Send(&umbrav1.SenseRequest{
		Draws:     []*umbrav1.CellDraw{{Cell: "p1-c0", JobPowerMilliwatts: 500_000, JobHeatMilliwatts: 400_000}},
		JobEvents: []*umbrav1.JobEvent{{Cell: "p1-c0", RequestId: "a"}},
	}))
	readUntil(func(response *umbrav1.ObserveResponse) bool { return len(response.JobEvents) == 1 })

	sender, err := net.Dial("tcp", first.BackplaneAddress)
	require.NoError(t, err)
	require.NoError(t, peer.RequestRelay(rig.ctx, sender, source.BackplaneKey, "p0-c0", "p1-c0"))
	go func() {
		defer sender.Close()
		_, _ = sender.Write(make([]byte, 300_000))
	}()
	received, err := receiver.Accept()
	require.NoError(t, err)
	defer received.Close()
	_, err = io.Copy(io.Discard, received)
	require.NoError(t, err)

	var byteCount, peakHeat int64
	readUntil(func(response *umbrav1.ObserveResponse) bool {
		for _, transfer := range response.Transfers {
			byteCount += transfer.ByteCount
		}
		return hasSample(func(sample *umbrav1.MeterSample) bool {
			if sample.PowerMilliwatts != 700_000 || sample.HeatMilliwatts != 600_000+sample.TransferHeatMilliwatts {
				t.Errorf("sample = %v, expected 700 W, and 600 W of heat plus the transfer's", sample)
			}
			peakHeat = max(peakHeat, sample.TransferHeatMilliwatts)
			return byteCount == 300_000 && sample.TransferHeatMilliwatts == 0
		})(response)
	})
	// The transfer is 30% of a second at the full rate, which adds 150 W.
	if peakHeat == 0 || peakHeat > 50_000 {
		t.Errorf("peak transfer heat = %d mW, expected about 45 W at most", peakHeat)
	}
	require.NoError(t, sensor.CloseSend())
	readUntil(hasSample(func(sample *umbrav1.MeterSample) bool { return !sample.Attached && sample.PowerMilliwatts == 200_000 }))
}

func TestResentJobEventsAreRelayedOnce(t *testing.T) {
	rig := startRig(t, nil)
	readUntil := rig.observe(t)
	for _, batch := range []struct {
		bootID, offset uint64
		requestIDs     []string
	}{{1, 0, []string{"a", "b"}}, {1, 0, []string{"a", "b"}}, {1, 2, []string{"c"}}, {2, 0, []string{"d"}}} {
		sensor, _ := rig.attachCell(t, "p0-c0", "")
		request := &umbrav1.SenseRequest{Number: 2, BootId: batch.bootID, JobEventOffset: batch.offset}
		for _, requestID := range batch.requestIDs {
			request.JobEvents = append(request.JobEvents, &umbrav1.JobEvent{Cell: "p0-c0", RequestId: requestID})
		}
		require.NoError(t, sensor.Send(request))
		response, err := sensor.Recv()
		if require.NoError(t, err); response.ConfirmedNumber != 2 {
			t.Fatalf("response = %v, expected confirmed_number=2", response)
		}
	}

	var relayed []string
	readUntil(func(response *umbrav1.ObserveResponse) bool {
		for _, event := range response.JobEvents {
			relayed = append(relayed, event.RequestId)
		}
		return slices.Contains(relayed, "d")
	})
	if expected := []string{"a", "b", "c", "d"}; !slices.Equal(relayed, expected) {
		t.Errorf("relayed events = %q, expected %q", relayed, expected)
	}
}

func TestOrbitsDriveEclipseAndThermalLimits(t *testing.T) {
	rig := startRig(t, func(config *Config) { config.Fleet.Orbits = &scenario.Orbits{TimeScale: 3000} })
	sensor, _ := rig.attachCell(t, "p0-c0", "")
	require.NoError(t, sensor.Send(&umbrav1.SenseRequest{Draws: []*umbrav1.CellDraw{{Cell: "p0-c0", JobHeatMilliwatts: 1700_000}}}))

	rig.waitUntil(t, "an eclipse is published", func() bool { return rig.cells["p0-c1"].GetInEclipse() && len(rig.cells["p0-c1"].Forecast) > 5 })
	rig.waitUntil(t, "only the loaded cell is derated", func() bool {
		return rig.cells["p0-c0"].HeatLimitWatts < 1900 && rig.cells["p0-c1"].HeatLimitWatts == 1900
	})
}

func TestThermalLimitLagsTheLoadAndSettles(t *testing.T) {
	var state thermalState
	getFactor := func() float64 {
		return float64(state.derate(scenario.Limits{HeatMilliwatts: 1000}).HeatMilliwatts) / 1000
	}
	changeCount := 0
	for minute := range 300 {
		if state.update(getFactor()+solarLoad, time.Minute) {
			changeCount++
		}
		if minute == 10 && getFactor() != 1 {
			t.Errorf("factor after 10 minutes at the limit = %g, expected 1", getFactor())
		}
	}
	if factor := getFactor(); factor < 0.9 || factor > 0.95 || changeCount > 4 {
		t.Errorf("factor = %g after %d changes, expected 0.9 to 0.95 without oscillation", factor, changeCount)
	}
	if state.update(0.1, time.Hour); getFactor() != 1 {
		t.Errorf("factor after an idle hour = %g, expected 1", getFactor())
	}
}

func TestCallsAreAuthorizedAndValidated(t *testing.T) {
	denied := status.Error(codes.PermissionDenied, "denied")
	strict := startRig(t, func(config *Config) {
		config.AuthorizeOperator = func(context.Context) error { return denied }
		config.AuthorizeCell = func(context.Context, string) error { return denied }
	})
	for rig, expected := range map[*testRig]codes.Code{strict: codes.PermissionDenied, startRig(t, nil): codes.InvalidArgument} {
		_, limitError := rig.control.InjectLimit(rig.ctx, &umbrav1.InjectLimitRequest{Targets: []string{"p0"}, PowerFactor: new(-1.0)})
		_, healthError := rig.control.InjectHealth(rig.ctx, &umbrav1.InjectHealthRequest{Cell: "p9-c0"})
		_, resetError := rig.control.ResetModels(rig.ctx, &umbrav1.ResetModelsRequest{StartTime: &timestamppb.Timestamp{}})
		sensor, err := rig.hardware.Sense(rig.ctx)
		require.NoError(t, err)
		require.NoError(t, sensor.Send(&umbrav1.SenseRequest{Attachments: []*umbrav1.CellAttachment{{Cell: "p9-c0"}}}))
		_, senseError := sensor.Recv()
		for _, err := range []error{limitError, healthError, resetError, senseError} {
			if status.Code(err) != expected {
				t.Errorf("error = %v, expected %v", err, expected)
			}
		}
	}
	stream, err := strict.control.Observe(strict.ctx, &umbrav1.ObserveRequest{})
	require.NoError(t, err)
	if _, err := stream.Recv(); status.Code(err) != codes.PermissionDenied {
		t.Errorf("Observe error = %v, expected %v", err, codes.PermissionDenied)
	}
}

// discardedTelemetry counts the cells that it is sent.
type discardedTelemetry struct{ pending sync.WaitGroup }

func (d *discardedTelemetry) PublishTelemetry(_ context.Context, request *umbrav1.PublishTelemetryRequest, _ ...grpc.CallOption) (*umbrav1.PublishTelemetryResponse, error) {
	d.pending.Add(-len(request.Cells))
	return nil, nil
}

// BenchmarkFleetCut measures a cut on every platform, up to the last publication.
func BenchmarkFleetCut(b *testing.B) {
	for _, platformCount := range []int{40, 4000} {
		b.Run(fmt.Sprint(platformCount*16, "cells"), func(b *testing.B) {
			telemetry, request := &discardedTelemetry{}, &umbrav1.InjectLimitRequest{PowerFactor: new(0.65)}
			for platformIndex := range platformCount {
				request.Targets = append(request.Targets, scenario.FormatPlatformName(platformIndex))
			}
			simulator, err := New(Config{
				Fleet: scenario.NewFleet(platformCount, 16), DataDirectory: b.TempDir(), Telemetry: telemetry,
				AuthorizeOperator: func(context.Context) error { return nil },
			})
			if err != nil {
				b.Fatal(err)
			}
			telemetry.pending.Add(platformCount * 16)
			go simulator.runPublishers(b.Context())
			for telemetry.pending.Wait(); b.Loop(); telemetry.pending.Wait() {
				telemetry.pending.Add(platformCount * 16)
				if _, err := (controlService{simulator: simulator}).InjectLimit(b.Context(), request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestSecondProcessCannotTakeAttachedCell(t *testing.T) {
	rig := startRig(t, nil)
	first, _ := rig.attachCell(t, "p0-c0", "first:1")
	attachSecond := func() error {
		stream, err := rig.hardware.Sense(rig.ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&umbrav1.SenseRequest{BootId: 2, Attachments: []*umbrav1.CellAttachment{{Cell: "p0-c0"}}}))
		_, err = stream.Recv()
		return err
	}
	if err := attachSecond(); status.Code(err) != codes.AlreadyExists {
		t.Fatalf("error of a second process = %v, expected %v", err, codes.AlreadyExists)
	}
	require.NoError(t, first.CloseSend())
	for err := error(nil); err == nil; {
		_, err = first.Recv()
	}
	require.NoError(t, attachSecond())
}
