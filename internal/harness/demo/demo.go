// Package demo plays a short scenario on a small real cluster and shows it live.
// Everything that it prints comes from the run's history.
package demo

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/units"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/report"
	"github.com/kobalt-orbital/umbra/internal/harness/runner"
)

// Options configures Run.
type Options struct {
	// Directory gets the scenario and the run's results. It must exist.
	Directory string
	Output    io.Writer
	// IsTerminal selects a colored panel that is redrawn in place, instead of a line now and then.
	IsTerminal bool
	// Binary is the umbra executable. The default is the running one.
	Binary string
}

// Run plays the demo, prints its outcome, and returns its report.
func Run(ctx context.Context, options Options) (*report.Report, error) {
	scenarioPath := filepath.Join(options.Directory, "scenario.jsonl")
	if err := buildScenario(rand.New(rand.NewPCG(1, 1))).WriteFile(scenarioPath); err != nil {
		return nil, err
	}
	view := newView(options.Output, options.IsTerminal)
	fmt.Fprintf(options.Output, "%s  An eclipse, a cell that fails out of contact, another in contact, and a leader crash, on real processes, in %d s.\n\n", view.paint(bold, "Umbra demo"), endTime)
	drawCtx, stopDrawing := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { view.drawUntilDone(drawCtx) })
	result, err := runner.Run(ctx, runner.Options{
		ScenarioPath: scenarioPath, OutputDirectory: options.Directory, Shape: devcluster.NewShape(1, 1), Binary: options.Binary,
		AgentFlags: devcluster.WithoutEngine, OnNote: view.addNote, OnRecord: view.addRecord,
	})
	stopDrawing()
	group.Wait()
	if err == nil {
		view.printOutcome(result)
	}
	return result, err
}

func (v *view) printOutcome(result *report.Report) {
	printRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(v.output, "  %-14s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	fmt.Fprintf(v.output, "\n%s\n", v.paint(bold, "What happened"))
	printRow("Requests", "%d, answered in %s at the median and %s at p99", result.Requests-result.Unanswered,
		report.FormatMilliseconds(&result.DecisionLatency.P50), report.FormatMilliseconds(&result.DecisionLatency.P99))
	printRow("First answers", "%s", report.FormatCounts(result.FirstOutcomes))
	printRow("At the end", "%s", report.FormatCounts(result.FinalStates))
	printRow("Eclipse", "draw was above a limit for at most %s; P2 allows 5 s", report.FormatMilliseconds(new(1000*result.MaxMeteredExcessSeconds)))
	for _, evacuation := range result.Evacuations {
		label := "Failing cell"
		if evacuation.Cell == isolatedCell {
			label = "Out of contact"
		}
		printRow(label, "%d of %d jobs left %s with their state in %.1f s, sending %s",
			evacuation.SavedJobs, evacuation.Jobs, evacuation.Cell, evacuation.Seconds, units.FormatBytes(evacuation.BytesSent))
	}
	printRow("Leader crash", "the longest gap in answers was %s", report.FormatMilliseconds(new(1000*result.MaxUnavailableSeconds)))

	checked := result.Checked
	fmt.Fprintf(v.output, "\n%s, checked against %d calls, %d commits and %d meter samples\n", v.paint(bold, "Promises"), checked.Calls, checked.Commits, checked.MeterSamples)
	for _, promise := range report.Promises {
		verdict, color := result.GetVerdict(promise.Name), red
		if verdict == report.VerdictHeld {
			color = green
		}
		fmt.Fprintf(v.output, "  %s %s  %s\n", promise.Name, v.paint(color, verdict), promise.Summary)
	}
	result.WriteFindings(v.output)
}

// drawUntilDone refreshes the display until ctx ends.
func (v *view) drawUntilDone(ctx context.Context) {
	const frameInterval, plainLineInterval = 100 * time.Millisecond, 4 * time.Second
	nextLineTime, nextCaption := plainLineInterval, 0
	for ctx.Err() == nil {
		time.Sleep(frameInterval)
		v.mutex.Lock()
		now := v.getTime()
		for ; nextCaption < len(captions) && now.Seconds() >= captions[nextCaption].atSeconds; nextCaption++ {
			v.pendingLines = append(v.pendingLines, v.formatNote(now, captions[nextCaption].text))
		}
		if !v.isTerminal && now >= nextLineTime && now < endTime*time.Second {
			v.pendingLines, nextLineTime = append(v.pendingLines, v.formatNote(now, "  "+v.formatTotals())), nextLineTime+plainLineInterval
		}
		frame := v.takeFrame()
		v.mutex.Unlock()
		fmt.Fprint(v.output, frame)
	}
}

// takeFrame returns the text that erases the panel, prints the new lines above it and draws it again.
func (v *view) takeFrame() string {
	var frame strings.Builder
	if v.panelHeight > 0 {
		fmt.Fprintf(&frame, "\x1b[%dA\x1b[J", v.panelHeight)
	}
	for _, line := range v.pendingLines {
		frame.WriteString(line + "\n")
	}
	v.pendingLines = nil
	if v.isTerminal && len(v.meters) > 0 {
		// With wrapping off, a narrow terminal cannot change the panel's height.
		panel := v.formatPanel()
		v.panelHeight = len(panel)
		frame.WriteString("\x1b[?7l" + strings.Join(panel, "\n") + "\n\x1b[?7h")
	}
	return frame.String()
}
