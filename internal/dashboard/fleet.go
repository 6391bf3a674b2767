package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/gzhttp"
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
)

// ListCellsFunc is the FleetService method of that name, without authorization.
type ListCellsFunc func(context.Context, *umbrav1.ListCellsRequest) (*umbrav1.ListCellsResponse, error)

type fleetHandler struct {
	listCells ListCellsFunc

	mutex     sync.Mutex
	summary   []byte
	err       error
	expiresAt time.Time
}

// NewFleetHandler returns the handler of FleetPath. The caller must restrict it to operators.
func NewFleetHandler(listCells ListCellsFunc) http.Handler {
	return gzhttp.GzipHandler(&fleetHandler{listCells: listCells})
}

func (h *fleetHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	summary, err := h.getSummary(request.Context())
	if err != nil {
		http.Error(writer, status.Convert(err).Message(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_, _ = writer.Write(summary) // The viewer has left.
}

func (h *fleetHandler) getSummary(ctx context.Context) ([]byte, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if startTime := time.Now(); !startTime.Before(h.expiresAt) {
		// Other viewers wait for this result, so the first one's departure does not cancel it.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), summaryTimeout)
		defer cancel()
		h.summary, h.err = h.readSummary(ctx)
		if h.expiresAt = time.Now().Add(minSummaryAge); h.err == nil {
			h.expiresAt = time.Now().Add(max(minSummaryAge, summaryAgeFactor*time.Since(startTime)))
		}
	}
	return h.summary, h.err
}

// fleetSummary has a row for each cell, sorted by platform and name.
type fleetSummary struct {
	Time    time.Time `json:"time"`
	Columns []string  `json:"columns"`
	Rows    [][]any   `json:"rows"`
}

func (h *fleetHandler) readSummary(ctx context.Context) ([]byte, error) {
	summary := fleetSummary{Time: time.Now(), Rows: [][]any{}, Columns: []string{
		"name", "platform", "state", "inEclipse", "safetyAlarm", "telemetryStale",
		"powerLimitWatts", "reservedPowerWatts", "heatLimitWatts", "reservedHeatWatts", "jobCount", "moveCount",
	}}
	var cells []*umbrav1.Cell
	for request := (&umbrav1.ListCellsRequest{PageSize: 1000}); ; {
		page, err := h.listCells(ctx, request)
		if err != nil {
			return nil, err
		}
		cells = append(cells, page.Cells...)
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	slices.SortFunc(cells, func(a, b *umbrav1.Cell) int {
		return cmp.Or(compareNames(a.Platform, b.Platform), compareNames(a.Name, b.Name))
	})
	for _, cell := range cells {
		summary.Rows = append(summary.Rows, []any{
			cell.Name, cell.Platform, cell.State, cell.InEclipse, cell.SafetyAlarm, cell.TelemetryStale,
			math.Round(cell.PowerLimitWatts), math.Round(cell.ReservedPowerWatts), math.Round(cell.HeatLimitWatts), math.Round(cell.ReservedHeatWatts),
			cell.JobCount, cell.MoveCount,
		})
	}
	return json.Marshal(summary)
}

// compareNames puts p2 before p10.
func compareNames(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
