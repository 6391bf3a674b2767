package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// FleetPath is where the page expects the handler of NewFleetHandler.
const FleetPath = Prefix + "fleet.json"

const (
	// A summary is reused for minSummaryAge, or for summaryAgeFactor times as long
	// as it took to read. That bounds the load on the shards for any number of viewers.
	minSummaryAge    = time.Second
	summaryAgeFactor = 4
	summaryTimeout   = 10 * time.Second
	// A viewer waits this long for a new summary before it gets the previous one, if that is recent.
	maxRenewalWait = 250 * time.Millisecond
	maxSummaryAge  = 30 * time.Second
)

// ListCellsFunc is the FleetService method of that name, without authorization.
type ListCellsFunc func(context.Context, *umbrav1.ListCellsRequest) (*umbrav1.ListCellsResponse, error)

type fleetHandler struct {
	listCells ListCellsFunc
	renewals  singleflight.Group
	latest    atomic.Pointer[summaryResult]
}

type summaryResult struct {
	content           []byte
	err               error
	readAt, expiresAt time.Time
}

// NewFleetHandler returns the handler of FleetPath. The caller must restrict it to operators.
func NewFleetHandler(listCells ListCellsFunc) http.Handler {
	return gzhttp.GzipHandler(&fleetHandler{listCells: listCells})
}

func (h *fleetHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	summary := h.getSummary(request.Context())
	if summary.err != nil {
		http.Error(writer, status.Convert(summary.err).Message(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_, _ = writer.Write(summary.content) // An error means that the viewer has left.
}

func (h *fleetHandler) getSummary(ctx context.Context) *summaryResult {
	latest := h.latest.Load()
	if latest != nil && time.Now().Before(latest.expiresAt) {
		return latest
	}
	// Viewers share a renewal, so the first one's departure does not cancel it.
	renewed := h.renewals.DoChan("", func() (any, error) {
		h.renewSummary(context.WithoutCancel(ctx))
		return nil, nil
	})
	var timeout <-chan time.Time
	if latest != nil && time.Since(latest.readAt) < maxSummaryAge {
		timeout = time.After(maxRenewalWait)
	}
	select {
	case <-renewed:
	case <-timeout:
	}
	return h.latest.Load()
}

func (h *fleetHandler) renewSummary(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	result, lifetime := &summaryResult{readAt: time.Now()}, minSummaryAge
	if result.content, result.err = h.readSummary(ctx); result.err == nil {
		lifetime = max(lifetime, summaryAgeFactor*time.Since(result.readAt))
	}
	result.expiresAt = time.Now().Add(lifetime)
	h.latest.Store(result)
}

// fleetSummary has a row for each cell, sorted by platform and name.
type fleetSummary struct {
	Time    time.Time `json:"time"`
	Columns []string  `json:"columns"`
	Rows    [][]any   `json:"rows"`
}

func (h *fleetHandler) readSummary(ctx context.Context) ([]byte, error) {
	summary := fleetSummary{Time: time.Now(), Rows: [][]any{}, Columns: []string{
		"name", "platform", "state", "inEclipse", "safetyAlarm", "telemetryStale", "sensorLost", "missingCopyCount",
		"powerLimitWatts", "reservedPowerWatts", "heatLimitWatts", "reservedHeatWatts", "jobCount", "moveCount",
		"ratedPowerWatts", "ratedHeatWatts", "slowedJobCount", "cellRiskWattHours", "platformRiskWattHours", "safeToSwitchOff", "duplicateAgent",
		"ground", "contactAt", "outOfContact",
	}}
	var cells []*umbrav1.Cell
	for request := (&umbrav1.ListCellsRequest{PageSize: 1000, IncludeJobs: true}); ; {
		page, err := h.listCells(ctx, request)
		if err != nil {
			return nil, err
		}
		cells = append(cells, page.Cells...)
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			break
		}
	}
	slices.SortFunc(cells, func(a, b *umbrav1.Cell) int {
		return cmp.Or(compareNames(a.Platform, b.Platform), compareNames(a.Name, b.Name))
	})
	for _, cell := range cells {
		summary.Rows = append(summary.Rows, []any{
			cell.Name, cell.Platform, cell.State, cell.InEclipse, cell.SafetyAlarm, cell.TelemetryStale, cell.SensorLost, cell.MissingCopyCount,
			math.Round(cell.PowerLimitWatts), math.Round(cell.ReservedPowerWatts), math.Round(cell.HeatLimitWatts), math.Round(cell.ReservedHeatWatts),
			cell.JobCount, cell.MoveCount, math.Round(cell.RatedPowerWatts), math.Round(cell.RatedHeatWatts), cell.SlowedJobCount,
			float32(cell.CellRiskWattHours), float32(cell.PlatformRiskWattHours), cell.SafeToSwitchOff, cell.DuplicateAgent != "",
			cell.Ground, 1000 * cell.OutOfContact.GetEnd().GetSeconds(), cell.OutOfContact != nil,
		})
	}
	return json.Marshal(summary)
}

// compareNames puts p2 before p10.
func compareNames(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
