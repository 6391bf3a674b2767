package demo

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// SGR parameters of the terminal.
const (
	bold   = "1"
	faint  = "2"
	red    = "31"
	green  = "32"
	yellow = "33"
	blue   = "34"
)

const barWidth = 14

// view holds the latest records of the run.
type view struct {
	output     io.Writer
	isTerminal bool
	fleet      scenario.Fleet

	mutex sync.Mutex
	// startTime is zero until a record tells the time of the run.
	startTime    time.Time
	meters       map[string]history.Meter
	cellStates   map[string]string
	tasks        map[history.TaskKey]history.TaskRecord
	pendingLines []string
	panelHeight  int
}

func newView(output io.Writer, isTerminal bool) *view {
	return &view{output: output, isTerminal: isTerminal, fleet: newFleet(),
		meters: map[string]history.Meter{}, cellStates: map[string]string{}, tasks: map[history.TaskKey]history.TaskRecord{}}
}

func (v *view) getTime() time.Duration {
	if v.startTime.IsZero() {
		return 0
	}
	return max(0, time.Since(v.startTime))
}

func (v *view) addNote(at time.Duration, text string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.pendingLines = append(v.pendingLines, v.formatNote(at, text))
}

func (v *view) addRecord(record history.Record) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, meter := range record.Meters {
		v.meters[meter.Cell] = meter
	}
	if commit := record.Commit; commit != nil {
		if v.startTime.IsZero() {
			v.startTime = time.Now().Add(-commit.Received)
		}
		for _, task := range commit.Tasks {
			v.tasks[task.TaskKey] = task
		}
		for _, cell := range commit.Cells {
			v.cellStates[cell.Name] = cell.State
		}
	}
}

func (v *view) paint(parameter, text string) string {
	if !v.isTerminal {
		return text
	}
	return "\x1b[" + parameter + "m" + text + "\x1b[0m"
}

func (v *view) formatNote(at time.Duration, text string) string {
	return v.paint(faint, fmt.Sprintf("%5.1f s", at.Seconds())) + "  " + text
}

func (v *view) formatTotals() string {
	var draw, limit int64
	for _, meter := range v.meters {
		draw, limit = draw+meter.Load.Power, limit+meter.Limit.Power
	}
	counts := map[string]int{}
	for _, task := range v.tasks {
		counts[task.State]++
		if task.IsStarted() {
			counts["started"]++
		}
	}
	return fmt.Sprintf("%4.1f of %4.1f kW; tasks: %d started, %d waiting, %d succeeded, %d rejected", float64(draw)/1e6, float64(limit)/1e6,
		counts["started"], counts[history.StatePending], counts[history.StateSucceeded], counts[history.StateRejected])
}

// formatPanel returns a row of cells for each platform, then a legend and the totals.
func (v *view) formatPanel() []string {
	lines := []string{""}
	for platformIndex := range v.fleet.Platforms {
		line := "     " + scenario.FormatPlatformName(platformIndex) + " "
		for cellNumber := range v.fleet.CellsPerPlatform {
			line += " " + v.formatCell(v.fleet.FormatCellName(platformIndex*v.fleet.CellsPerPlatform+cellNumber)) + " "
		}
		lines = append(lines, line)
	}
	legend := fmt.Sprintf("         %s draw  %s headroom  %s lost to eclipse  %s failing cell",
		v.paint(green, "■"), v.paint(faint, "·"), v.paint(blue, "░"), v.paint(yellow, "■"))
	return append(lines, legend, "", v.formatNote(min(v.getTime(), endTime*time.Second), v.formatTotals()))
}

func (v *view) formatCell(name string) string {
	color := green
	switch v.cellStates[name] {
	case history.CellReady:
	case history.CellLost, history.CellUnreachable:
		return v.paint(red, fmt.Sprintf("%-*s", barWidth, "     down"))
	default:
		color = yellow
	}
	computeWidth := func(milliwatts int64) int {
		return min(barWidth, int(float64(milliwatts)/1000/v.fleet.CellPowerWatts*barWidth+0.5))
	}
	drawWidth := computeWidth(v.meters[name].Load.Power)
	limitWidth := max(drawWidth, computeWidth(v.meters[name].Limit.Power))
	return v.paint(color, strings.Repeat("■", drawWidth)) + v.paint(faint, strings.Repeat("·", limitWidth-drawWidth)) +
		v.paint(blue, strings.Repeat("░", barWidth-limitWidth))
}
