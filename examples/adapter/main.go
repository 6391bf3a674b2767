// Command adapter connects platform hardware to a cluster, in place of the
// simulator. The hardware's side is a JSON file like telemetry.json, which its
// own software replaces whenever it has measured. The adapter publishes each
// version to the servers, and serves it to the agents as their sensor.
// docs/telemetry.md is the contract that it follows.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/hardware"
)

const (
	pollInterval = 100 * time.Millisecond
	// parseTimeout lets a writer finish a file that it does not replace atomically.
	parseTimeout = time.Second
	callTimeout  = 3 * time.Second
)

type options struct {
	credentialsDirectory, listenAddress, path string
	validity                                  time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.credentialsDirectory, "credentials-dir", "", "directory with the credentials of a hardware node")
	flag.StringVar(&o.listenAddress, "listen", "127.0.0.1:7445", "address of the agents' sensor")
	flag.StringVar(&o.path, "file", "telemetry.json", "the file that the hardware's software replaces")
	flag.DurationVar(&o.validity, "validity", 5*time.Minute, "how long the file holds after it was written")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := runAdapter(ctx, o); err != nil {
		fmt.Fprintln(os.Stderr, "adapter:", err)
		os.Exit(1)
	}
}

func runAdapter(ctx context.Context, o options) error {
	node, err := hardware.Open(o.credentialsDirectory)
	if err != nil {
		return err
	}
	defer node.Close()
	listener, err := net.Listen("tcp", o.listenAddress)
	if err != nil {
		return err
	}
	latest := newLatestTelemetry()
	server := grpc.NewServer(node.NewServerOption())
	umbrav1.RegisterHardwareServiceServer(server, &sensor{latest: latest})

	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, server.Stop)
	group.Go(func() error { return server.Serve(listener) })
	group.Go(func() error { publishVersions(ctx, node.Telemetry, latest); return nil })
	pollFile(ctx, o, latest)
	return group.Wait()
}

// pollFile stores each new version of the file. Its validity counts from when
// it was written, so telemetry goes stale if the hardware's software stops.
func pollFile(ctx context.Context, o options, latest *latestTelemetry) {
	incarnation, sequence := uint64(time.Now().UnixMicro()), uint64(0)
	var previous os.FileInfo
	var wasMissing bool
	var knownCells []*umbrav1.CellTelemetry
	var unreadableTime time.Duration
	history := loadCellHistory(o.credentialsDirectory)
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		info, err := os.Stat(o.path)
		isMissing, formerCells := err != nil, history.listSensedCells(latest)
		if len(formerCells) == 0 && (isMissing && wasMissing || isSameVersion(info, previous)) {
			unreadableTime = 0
			continue
		}
		request, writtenAt := &umbrav1.PublishTelemetryRequest{}, time.Now()
		if !isMissing {
			writtenAt, err = info.ModTime(), readMessage(o.path, request)
		}
		if err != nil {
			if unreadableTime += pollInterval; unreadableTime < parseTimeout {
				continue
			}
			// The file may hide a cut of any cell.
			slog.Error("stopping every cell, since the telemetry is unreadable", "path", o.path, "error", err)
			request.Cells = nil
		}
		// An omitted cell is published only once, so that another publisher can take it over.
		if superseded, _ := latest.load(); latest.publishedSequence.Load() < sequence {
			knownCells = superseded.Cells
		}
		listedCells := request.Cells
		history.fillOmittedValues(listedCells)
		if request.Cells = completeCells(listedCells, slices.Concat(knownCells, formerCells)); err == nil {
			knownCells = listedCells
		}
		previous, wasMissing, unreadableTime = info, isMissing, 0
		if err != nil && len(request.Cells) == 0 {
			continue // There is no cell to stop, and agents get no readings that the servers lack.
		}
		sequence++
		request.Incarnation, request.Sequence, request.ValidUntil = incarnation, sequence, timestamppb.New(writtenAt.Add(o.validity))
		latest.store(request)
		history.recordCells(request.Cells)
	}
}

// isSameVersion reports whether info and previous, which may be nil, describe one unchanged file.
func isSameVersion(info, previous os.FileInfo) bool {
	return os.SameFile(info, previous) && info.ModTime().Equal(previous.ModTime()) && info.Size() == previous.Size()
}

func readMessage(path string, message *umbrav1.PublishTelemetryRequest) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := protojson.Unmarshal(content, message); err != nil {
		return err
	}
	// The cells may be published apart. One that keeps RepeatsForecast has no known forecast, and is invalid.
	for index, cell := range message.Cells {
		if cell.RepeatsForecast && index > 0 && len(cell.Forecast) == 0 {
			cell.Forecast, cell.RepeatsForecast = message.Cells[index-1].Forecast, message.Cells[index-1].RepeatsForecast
		}
	}
	return markFailedReadings(content, message.Cells)
}

// publishVersions resends the newest version until it commits. The client fails over and backs off.
func publishVersions(ctx context.Context, telemetry umbrav1.TelemetryServiceClient, latest *latestTelemetry) {
	for ctx.Err() == nil {
		request, replaced := latest.load()
		if request != nil {
			err := publishValidCells(ctx, telemetry, request, request.Cells)
			if err != nil && ctx.Err() == nil {
				slog.Error("publication failed", "sequence", request.Sequence, "error", err)
			}
			if needsRetry(err) {
				continue
			}
			latest.publishedSequence.Store(request.Sequence)
		}
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

func needsRetry(err error) bool {
	return client.IsRetryable(err) || status.Code(err) == codes.DeadlineExceeded
}

// publishValidCells publishes cells as part of version. One invalid entry refuses a whole request, so it then tries both halves at once.
func publishValidCells(ctx context.Context, telemetry umbrav1.TelemetryServiceClient, version *umbrav1.PublishTelemetryRequest, cells []*umbrav1.CellTelemetry) error {
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := telemetry.PublishTelemetry(callCtx, &umbrav1.PublishTelemetryRequest{
		Incarnation: version.Incarnation, Sequence: version.Sequence, ValidUntil: version.ValidUntil, Cells: hardware.OmitRepeatedForecasts(cells),
	})
	if status.Code(err) != codes.InvalidArgument || len(cells) <= 1 {
		return err
	}
	firstResult := make(chan error, 1)
	go func() { firstResult <- publishValidCells(ctx, telemetry, version, cells[:len(cells)/2]) }()
	secondErr := publishValidCells(ctx, telemetry, version, cells[len(cells)/2:])
	firstErr := <-firstResult
	if needsRetry(secondErr) {
		return secondErr
	}
	return cmp.Or(firstErr, secondErr)
}
