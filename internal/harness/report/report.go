// Package report checks a run's history and derives its figures from it:
// report.json and tasks.jsonl, which docs/scenario-runs.md describes.
package report

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/kobalt-orbital/umbra/internal/history"
)

// The files of a run's output directory.
const (
	FileName        = "report.json"
	TasksFileName   = "tasks.jsonl"
	HistoryFileName = "history.jsonl.gz"
)

const formatVersion = 1

// Report is the content of report.json. A share with nothing to count is null.
type Report struct {
	Version int `json:"version"`
	history.Result
	DurationSeconds float64 `json:"duration_seconds"`

	// Requests counts distinct tasks. Unanswered and Refused count those without a decision.
	Requests              int     `json:"requests"`
	Unanswered            int     `json:"unanswered"`
	Refused               int     `json:"refused"`
	DecisionLatency       Latency `json:"decision_latency_ms"`
	MaxUnavailableSeconds float64 `json:"max_unavailable_seconds"`

	GoodputWattSeconds      float64 `json:"goodput_watt_seconds"`
	GoodputBoundWattSeconds float64 `json:"goodput_bound_watt_seconds"`
	// Goodput is the ratio of the two fields above.
	Goodput *float64 `json:"goodput"`

	Guards
	Evacuations []*Evacuation `json:"evacuations"`
	LimitSteps  []*LimitStep  `json:"limit_steps"`
	// PublicationMilliseconds is the time from a change of limits to its acknowledgement.
	PublicationMilliseconds Distribution `json:"publication_ms"`
	// MaxMeteredExcessSeconds is the longest time for which a cell's draw or heat was above its limit at that instant.
	MaxMeteredExcessSeconds float64 `json:"max_metered_excess_seconds"`
	BackplaneBytes          int64   `json:"backplane_bytes"`
	// PSSBytes is the peak proportional set size of all the cluster's processes.
	PSSBytes       int64            `json:"pss_bytes"`
	PSSBytesByRole map[string]int64 `json:"pss_bytes_by_role"`
}

// TaskLine is one line of tasks.jsonl. It shows the task at the scenario's end.
type TaskLine struct {
	Tenant        string   `json:"tenant"`
	RequestID     string   `json:"request_id"`
	FirstOutcome  string   `json:"first_outcome"`
	FinalState    string   `json:"final_state"`
	FinishedAt    *float64 `json:"finished_at"`
	DecisionCount uint64   `json:"decision_count"`
	MoveCount     uint32   `json:"move_count"`
}

// builder is the history.Observer that accumulates a Report.
type builder struct {
	report Report
	run    *history.Run

	tasks       *json.Encoder
	tasksErr    error
	answers     answerLog
	guards      guardCounts
	evacuations map[string][]*Evacuation
	limitSteps  map[limitStepKey]*LimitStep
}

// Write checks the history in directory, and writes the report and the task list beside it.
func Write(directory string) (*Report, error) {
	historyPath := filepath.Join(directory, HistoryFileName)
	if _, err := os.Stat(historyPath); err != nil {
		return nil, err
	}
	tasksFile, err := os.Create(filepath.Join(directory, TasksFileName))
	if err != nil {
		return nil, err
	}
	buffer := bufio.NewWriter(tasksFile)
	b := &builder{tasks: json.NewEncoder(buffer), guards: newGuardCounts(), limitSteps: map[limitStepKey]*LimitStep{}}
	b.tasks.SetEscapeHTML(false)
	result, err := history.Check(historyPath, b)
	if err := errors.Join(err, b.tasksErr, buffer.Flush(), tasksFile.Close()); err != nil {
		return nil, err
	}
	b.report.Result = *result
	b.finishReport()
	encoded, err := json.MarshalIndent(&b.report, "", "  ")
	if err != nil {
		return nil, err
	}
	return &b.report, os.WriteFile(filepath.Join(directory, FileName), append(encoded, '\n'), 0o644)
}

// ObserveRun implements history.Observer.
func (b *builder) ObserveRun(run *history.Run) {
	b.run = run
	b.report = Report{
		Version: formatVersion, DurationSeconds: run.End.Time.Seconds(),
		GoodputBoundWattSeconds: run.End.GoodputBound, PSSBytesByRole: run.End.MemoryBytes,
	}
	for _, size := range run.End.MemoryBytes {
		b.report.PSSBytes += size
	}
	var publications samples
	for _, publication := range run.Publications {
		if publication.Sent >= 0 {
			publications.add(toMilliseconds(publication.Committed - publication.Sent))
		}
	}
	b.report.PublicationMilliseconds = publications.summarize()
	b.listEvacuations()
}

// ObserveTask implements history.Observer.
func (b *builder) ObserveTask(task *history.Task) {
	b.observeAnswer(task)
	line := TaskLine{Tenant: task.Tenant, RequestID: task.RequestID, FirstOutcome: "OUTCOME_UNSPECIFIED", FinalState: "TASK_STATE_UNSPECIFIED"}
	if len(task.Revisions) > 0 {
		end := max(b.run.End.Time, task.Revisions[0].Time)
		last := task.GetRevisionAt(end)
		line.FirstOutcome, line.FinalState = task.Revisions[0].Decision.Outcome, last.GetStateAt(end)
		line.DecisionCount, line.MoveCount = last.Decision.Version, last.MoveCount
		if last.IsFinished() {
			line.FinishedAt = new(last.FinishedAt.Seconds())
		}
		b.guards.observeTask(task, last, end, b.run.Faults)
		b.guards.exposure.observeTask(task, b.run)
		b.observeEvacuatedTask(task)
	}
	if b.tasksErr == nil {
		b.tasksErr = b.tasks.Encode(line)
	}
}

// ObserveCell implements history.Observer.
func (b *builder) ObserveCell(cell *history.Cell) {
	for _, transfer := range cell.Transfers {
		b.report.BackplaneBytes += transfer.ByteCount
	}
	b.observeEvacuatedCell(cell)
	b.observeLimits(cell)
}

func (b *builder) finishReport() {
	report := &b.report
	report.DecisionLatency = b.answers.summarizeLatency()
	report.MaxUnavailableSeconds = b.answers.findLongestGap().Seconds()
	report.Guards = b.guards.summarize()
	report.GoodputWattSeconds = b.guards.quality.FinishedWattSeconds
	report.Goodput = computeShare(report.GoodputWattSeconds, report.GoodputBoundWattSeconds)
	report.LimitSteps = b.summarizeLimitSteps()
}
