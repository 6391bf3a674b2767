package report

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
)

// The run lasts 60 s. The job's points of 10 s, 20 s and 30 s are on another platform, another cell and its own.
func TestExposureCountsFromLastVersionThatSurvivesEachFailure(t *testing.T) {
	var cells []history.CellRecord
	for _, name := range []string{"p0-c0", "p0-c1", "p1-c0"} {
		cells = append(cells, history.CellRecord{Name: name, Platform: name[:2], State: history.CellReady})
	}
	records := []history.Record{{Commit: &history.Commit{Cells: cells}}, newSubmit("job", 0, millisecond, history.CodeOK)}
	var points []history.Checkpoint
	for index, holder := range []string{"", "p1-c0", "p0-c1", "p0-c0"} {
		if index > 0 {
			points = append(points, history.Checkpoint{Version: history.Version{Epoch: 1, Sequence: uint64(index)}, Holders: []string{holder}})
		}
		record := newRevision("job", time.Duration(index)*10*second+1, history.StateRunning, "p0-c0", 0)
		task := &record.Commit.Tasks[0]
		task.Epoch, task.Points = 1, points
		task.Reservation = []history.Segment{{End: 100 * second, Load: history.Load{Power: 100_000}}}
		records = append(records, record)
	}

	result, _ := writeReport(t, records)

	expectEqual(t, "exposure", result.ExposureSeconds, Exposure{Reset: 15, Cell: 25, Platform: 35})
}
