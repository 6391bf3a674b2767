package simulator

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// encodedTelemetry encodes each request, as a client would, and discards it.
type encodedTelemetry struct{}

func (encodedTelemetry) PublishTelemetry(_ context.Context, request *umbrav1.PublishTelemetryRequest, _ ...grpc.CallOption) (*umbrav1.PublishTelemetryResponse, error) {
	_, err := proto.Marshal(request)
	return nil, err
}

// measureConfirmations answers each reading on stream with a draw until endTime, and returns how long each confirmation took.
func measureConfirmations(stream umbrav1.HardwareService_SenseClient, request *umbrav1.SenseRequest, endTime time.Time) (delays []time.Duration) {
	for request.Number = 1; time.Now().Before(endTime); time.Sleep(250 * time.Millisecond) {
		sentAt, next := time.Now(), &umbrav1.SenseRequest{Number: request.Number + 1}
		for err, response := stream.Send(request), (*umbrav1.SenseResponse)(nil); response.GetConfirmedNumber() < request.Number; {
			if err == nil {
				response, err = stream.Recv()
			}
			if err != nil {
				return append(delays, time.Since(sentAt))
			}
			for _, reading := range response.Readings {
				next.Draws = append(next.Draws, &umbrav1.CellDraw{Cell: reading.Cell, JobPowerMilliwatts: reading.PowerLimitMilliwatts / 2})
			}
		}
		delays, request = append(delays, time.Since(sentAt)), next
	}
	return delays
}

// BenchmarkConfirmationsInARamp measures how long 400 sensor streams wait for their confirmations while the limits of 64,000 cells with orbits fall.
// Jobs stop once two consecutive ones take hardware.ReadingValidity.
func BenchmarkConfirmationsInARamp(b *testing.B) {
	const streamCount = 400
	fleet := scenario.NewLongJobOptions().Fleet
	fleet.Platforms = 4_000
	ramp := &umbrav1.InjectLimitRequest{PowerFactor: new(0.65), Ramp: durationpb.New(90 * time.Second)}
	for platformIndex := range fleet.Platforms {
		ramp.Targets = append(ramp.Targets, scenario.FormatPlatformName(platformIndex))
	}
	var delays [streamCount][]time.Duration
	for b.Loop() {
		rig := startRig(b, func(config *Config) { config.Fleet, config.Telemetry = fleet, encodedTelemetry{} })
		rig.injectLimit(b, ramp)
		var group sync.WaitGroup
		endTime := time.Now().Add(15 * time.Second)
		for index := range streamCount {
			request := &umbrav1.SenseRequest{}
			for cellIndex := index * fleet.CountCells() / streamCount; cellIndex < (index+1)*fleet.CountCells()/streamCount; cellIndex++ {
				request.Attachments = append(request.Attachments, &umbrav1.CellAttachment{Cell: fleet.FormatCellName(cellIndex)})
			}
			stream := require.Value(rig.hardware.Sense(rig.ctx))
			group.Go(func() { delays[index] = append(delays[index], measureConfirmations(stream, request, endTime)...) })
		}
		group.Wait()
		rig.stop()
	}
	sorted := slices.Sorted(slices.Values(slices.Concat(delays[:]...)))
	b.ReportMetric(sorted[len(sorted)/2].Seconds(), "p50-s")
	b.ReportMetric(sorted[len(sorted)-1].Seconds(), "max-s")
}
