package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
)

func pollUntilCleanup(t *testing.T, path string, latest *latestTelemetry) {
	o := options{credentialsDirectory: t.TempDir(), path: path, validity: time.Hour}
	var poller sync.WaitGroup
	poller.Go(func() { pollFile(t.Context(), o, latest) })
	t.Cleanup(poller.Wait)
}

func TestBadValueHidesNoCut(t *testing.T) {
	path, latest := filepath.Join(t.TempDir(), "telemetry.json"), newLatestTelemetry()
	pollUntilCleanup(t, path, latest)
	for _, test := range []struct {
		first, second string
		expected      [2]float64
	}{
		{"2000", "2000", [2]float64{2000, 2000}}, {"600", "-0.5", [2]float64{600, 0}}, {`"NaN"`, "700", [2]float64{0, 700}}, {"600", "NaN", [2]float64{0, 0}},
	} {
		content := fmt.Appendf(nil, `{"cells": [{"cell": "a", "powerLimitWatts": %s}, {"cell": "b", "powerLimitWatts": %s}]}`, test.first, test.second)
		require.NoError(t, os.WriteFile(path+".new", content, 0o600))
		require.NoError(t, os.Rename(path+".new", path))
		require.WaitUntil(t, fmt.Sprint("the limits are ", test.expected), func() bool {
			request, _ := latest.load()
			return request != nil && [2]float64{request.Cells[0].PowerLimitWatts, request.Cells[1].PowerLimitWatts} == test.expected
		})
	}
}

func TestExcessiveBackplaneRateStopsItsCell(t *testing.T) {
	cells := completeCells([]*umbrav1.CellTelemetry{{Cell: "a", PowerLimitWatts: 600, BackplaneBitsPerSecond: 1 << 62}}, nil)

	if limit := cells[0].PowerLimitWatts; limit != 0 {
		t.Errorf("limit = %v W, expected 0", limit)
	}
}

func TestCellWithoutAForecastToRepeatIsPublishedAsStopped(t *testing.T) {
	const forecast = `"forecast": [{"start": "2030-01-01T00:00:00Z", "powerLimitWatts": 100}]`
	var cells []string
	for index, fields := range []string{`"repeatsForecast": true`, `"repeatsForecast": true`, forecast, `"repeatsForecast": true`, forecast + `, "repeatsForecast": true`} {
		cells = append(cells, fmt.Sprintf(`{"cell": "c%d", "platform": "p", "powerLimitWatts": 600, %s}`, index, fields))
	}
	version := startPolling(t, newLatestTelemetry())(strings.Join(cells, ","))

	var limits []int64
	for _, publication := range require.Value(convert.ToPublications(version)) {
		limits = append(limits, publication.Telemetry.PowerLimit/1000)
	}

	if expected := []int64{0, 0, 600, 600, 0}; !slices.Equal(limits, expected) {
		t.Errorf("limits = %v W, expected %v W", limits, expected)
	}
}

func TestInvalidOrOmittedPlatformIsReplacedByTheLastOne(t *testing.T) {
	writeCells := startPolling(t, newLatestTelemetry())
	for _, platform := range []string{`"p0"`, `"p 0"`, `"p 0"`, `""`, "null"} {
		cell := writeCells(`{"cell": "a", "powerLimitWatts": 600, "platform": ` + platform + "}").Cells[0]
		if cell.Platform != "p0" || cell.PowerLimitWatts != 600 {
			t.Errorf("with platform %s, the entry is %v, expected 600 W on p0", platform, cell)
		}
	}
}

func TestMissingSafetyShareIsNotGivenToJobs(t *testing.T) {
	writeCells := startPolling(t, newLatestTelemetry())
	for _, step := range []struct {
		fields        string
		expectedWatts int64
	}{
		{`"safetyPowerWatts": null`, 0}, {`"safetyPowerWatts": 200`, 1800}, {`"safety_heat_watts": null`, 0}, {`"forecast": null`, 1800}, {`"safetyPowerWatts": 100`, 1900},
	} {
		reading := newReading(writeCells(`{"cell": "a", "powerLimitWatts": 2000, ` + step.fields + "}").Cells[0])
		if actual := (reading.PowerLimitMilliwatts - reading.SafetyPowerMilliwatts) / 1000; actual != step.expectedWatts {
			t.Errorf("with %s, jobs get %d W, expected %d W", step.fields, actual, step.expectedWatts)
		}
	}
}

// strictServer refuses a whole request if one of its cells has no name.
type strictServer struct {
	mutex          sync.Mutex
	publishedCells []string
}

func (s *strictServer) PublishTelemetry(_ context.Context, request *umbrav1.PublishTelemetryRequest, _ ...grpc.CallOption) (*umbrav1.PublishTelemetryResponse, error) {
	if slices.ContainsFunc(request.Cells, func(cell *umbrav1.CellTelemetry) bool { return cell.Cell == "" }) {
		return nil, status.Error(codes.InvalidArgument, "cell is empty")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, cell := range request.Cells {
		s.publishedCells = append(s.publishedCells, cell.Cell)
	}
	slices.Sort(s.publishedCells)
	return &umbrav1.PublishTelemetryResponse{}, nil
}

func TestRefusedEntryDoesNotWithholdTheOthers(t *testing.T) {
	var server strictServer

	err := publishValidCells(t.Context(), &server, &umbrav1.PublishTelemetryRequest{}, []*umbrav1.CellTelemetry{{Cell: "a"}, {}, {Cell: "b"}})

	if status.Code(err) != codes.InvalidArgument || !slices.Equal(server.publishedCells, []string{"a", "b"}) {
		t.Errorf("error = %v, published cells = %v, expected the refusal, a and b", err, server.publishedCells)
	}
}

func TestOmittedOrRepeatedCellIsPublishedAsStopped(t *testing.T) {
	newCell := func(name, platform string) *umbrav1.CellTelemetry {
		return &umbrav1.CellTelemetry{Cell: name, Platform: platform, PowerLimitWatts: 600}
	}

	var actual []string
	for _, cell := range completeCells(
		[]*umbrav1.CellTelemetry{newCell("repeated", "p"), newCell("repeated", "p")},
		[]*umbrav1.CellTelemetry{newCell("omitted", "p")}) {
		actual = append(actual, fmt.Sprint(cell.Cell, " ", cell.Platform, " ", cell.PowerLimitWatts))
	}

	if expected := []string{"omitted p 0", "repeated p 0"}; !slices.Equal(actual, expected) {
		t.Errorf("cells = %q, expected %q", actual, expected)
	}
}

// startPolling returns a function that replaces the file, and returns the version that results.
func startPolling(t *testing.T, latest *latestTelemetry) (writeCells func(cells string) *umbrav1.PublishTelemetryRequest) {
	path := filepath.Join(t.TempDir(), "telemetry.json")
	pollUntilCleanup(t, path, latest)
	return func(cells string) *umbrav1.PublishTelemetryRequest {
		_, replaced := latest.load()
		require.NoError(t, os.WriteFile(path+".new", []byte(`{"cells": [`+cells+`]}`), 0o600))
		require.NoError(t, os.Rename(path+".new", path))
		<-replaced
		version, _ := latest.load()
		return version
	}
}

func TestOmittedCellIsPublishedUntilTheServersHaveAnswered(t *testing.T) {
	latest := newLatestTelemetry()
	writeCells := startPolling(t, latest)
	writeCells(`{"cell": "a"}`)
	writeCells("")
	unanswered := writeCells(" ")
	latest.publishedSequence.Store(unanswered.Sequence)

	if answered := writeCells(""); len(unanswered.Cells) != 1 || len(answered.Cells) != 0 {
		t.Errorf("cells = %v, and after an answer %v, expected one and then none", unanswered.Cells, answered.Cells)
	}
}

func TestMissingFileStopsEveryCellUntilItReturns(t *testing.T) {
	path, latest := filepath.Join(t.TempDir(), "telemetry.json"), newLatestTelemetry()
	require.NoError(t, os.WriteFile(path, []byte(`{"cells": [{"cell": "a", "powerLimitWatts": 600}]}`), 0o600))
	pollUntilCleanup(t, path, latest)
	waitForLimit := func(expectedWatts float64) {
		require.WaitUntil(t, fmt.Sprint("the limit is ", expectedWatts), func() bool {
			version, _ := latest.load()
			return version != nil && version.Cells[0].PowerLimitWatts == expectedWatts && version.ValidUntil.AsTime().After(time.Now())
		})
	}
	waitForLimit(600)

	require.NoError(t, os.Rename(path, path+".moved"))
	waitForLimit(0)
	require.NoError(t, os.Rename(path+".moved", path))
	waitForLimit(600)
}

// A version would make the cells of another publisher sense 0 W, while they still get tasks.
func TestFileThatWasNeverReadableYieldsNoVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latest := newLatestTelemetry()
		pollUntilCleanup(t, filepath.Join(t.TempDir(), "absent.json"), latest)

		time.Sleep(5 * parseTimeout)

		if version, _ := latest.load(); version != nil {
			t.Errorf("version = %v, expected none", version)
		}
	})
}
