package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/harness/recording"
	"github.com/kobalt-orbital/umbra/internal/history"
)

// settleTime lets the last jobs end before the history does.
const settleTime = 3 * time.Second

// check records the whole history of a random sample of the requests, and every
// cell's limits and excesses, for the promise checker. The sample is submitted
// under one tenant, so that one watch follows it. Recording every task would
// cost more than deciding it.
type check struct {
	recording.Recorder
	path string

	stop      context.CancelFunc
	followers sync.WaitGroup
}

// CheckReport is the verdict on the sample, and what became of its tasks.
type CheckReport struct {
	*history.Result
	TaskCount      int `json:"tasks"`
	StartedCount   int `json:"started"`
	SucceededCount int `json:"succeeded"`
	// CompletionDelayP99 is how much later than start plus duration a success committed.
	CompletionDelayP99 float64 `json:"completion_delay_p99_ms"`
	// SlowestPublication is the longest time from a change of a limit to its acknowledgement.
	SlowestPublication int64 `json:"slowest_publication_ms"`

	completionDelays []time.Duration
}

func startCheck(ctx context.Context, r *run) (*check, error) {
	c := &check{path: filepath.Join(r.Directory, "history.jsonl.gz")}
	c.Tenant, c.Operator = fmt.Sprintf("sample-%x", rand.Uint32()), r.operator
	c.StartTime = time.Now()
	present, err := c.ReadPosition(ctx)
	if err != nil {
		return nil, err
	}
	cells, err := r.readCells(ctx)
	if err != nil {
		return nil, err
	}
	if err := addForecasts(ctx, r.operator, cells); err != nil {
		return nil, err
	}
	safety := history.Load{Power: int64(math.Round(1000 * cells[0].SafetyPowerWatts)), Heat: int64(math.Round(1000 * cells[0].SafetyHeatWatts))}
	header := history.Header{StartTime: c.StartTime, Shards: make([][]string, len(present.Sequences)), Safety: safety, IsShared: r.ConfigPath != ""}
	header.IsLocal = recording.IsLocalCluster(r.cluster.Config)
	for shard := range header.Shards {
		header.Shards[shard] = r.cluster.Config.Endpoints
	}
	if c.Writer, err = history.Create(c.path, header); err != nil {
		return nil, err
	}
	for _, cell := range cells {
		c.WriteRecord(history.Record{Commit: c.ConvertCommit(&umbrav1.Commit{Shard: cell.Shard, Cells: []*umbrav1.Cell{cell}}, 0)})
	}
	simulator, err := recording.DialSimulator(r.cluster.Config)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	ctx, c.stop = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { simulator.Connection.Close() })
	if err := c.StartObserving(ctx, simulator, &c.followers); err != nil {
		c.stop()
		return nil, errors.Join(err, c.Close())
	}
	c.followers.Go(func() { c.watchLedger(ctx, present.Cursor) })
	return c, nil
}

// addForecasts replaces each of cells, which a list has returned without its timeline.
func addForecasts(ctx context.Context, operator *client.Client, cells []*umbrav1.Cell) error {
	var reads errgroup.Group
	reads.SetLimit(8)
	for index, listed := range cells {
		reads.Go(func() error {
			response, err := operator.Fleet.GetCell(ctx, &umbrav1.GetCellRequest{Cell: listed.Name})
			cells[index] = response.GetCell()
			return err
		})
	}
	return reads.Wait()
}

func (c *check) watchLedger(ctx context.Context, cursor string) {
	for response, err := range c.Operator.Watch(ctx, c.NewWatchRequest(cursor)) {
		if ctx.Err() != nil {
			return
		}
		c.AddError(err)
		received := c.GetTime()
		for _, commit := range response.GetCommits() {
			c.WriteRecord(history.Record{Commit: c.ConvertCommit(commit, received)})
		}
		c.CoverSequences(response.GetSequences())
	}
}

// beginCall adds a request to the sample.
func (c *check) beginCall(submitted submission) { submitted.message.Tenant = c.Tenant }

func (c *check) endCall(submitted submission, task *umbrav1.Task, err error) {
	scheduled := submitted.Scheduled.Sub(c.StartTime)
	c.EndCall(&history.Call{
		TaskKey: history.TaskKey{Tenant: c.Tenant, RequestID: submitted.RequestID}, Method: history.MethodSubmit,
		Scheduled: scheduled, Invoked: scheduled, Request: c.ConvertRequest(submitted.message.Spec),
	}, task, err)
}

// finish ends the history with a listing of the sample, and checks it.
func (c *check) finish(ctx context.Context) (*CheckReport, error) {
	wait.Sleep(ctx, settleTime)
	c.End.Time = c.GetTime()
	c.RecordFinalState(ctx)
	c.stop()
	c.followers.Wait()
	if err := errors.Join(c.Close(), ctx.Err()); err != nil {
		return nil, err
	}
	report := &CheckReport{}
	var err error
	if report.Result, err = history.Check(c.path, report); err != nil {
		return nil, err
	}
	if delays := report.completionDelays; len(delays) > 0 {
		slices.Sort(delays)
		report.CompletionDelayP99 = float64(delays[len(delays)*99/100].Microseconds()) / 1000
	}
	return report, nil
}

// ObserveRun implements history.Observer.
func (c *CheckReport) ObserveRun(run *history.Run) {
	for _, publication := range run.Publications {
		c.SlowestPublication = max(c.SlowestPublication, (publication.Committed - max(0, publication.Sent)).Milliseconds())
	}
}

// ObserveCell implements history.Observer.
func (*CheckReport) ObserveCell(*history.Cell) {}

// ObserveTask implements history.Observer.
func (c *CheckReport) ObserveTask(task *history.Task) {
	c.TaskCount++
	startIndex := slices.IndexFunc(task.Revisions, (*history.Revision).IsStarted)
	if startIndex < 0 {
		return
	}
	c.StartedCount++
	if last := task.Revisions[len(task.Revisions)-1]; last.State == history.StateSucceeded {
		c.SucceededCount++
		c.completionDelays = append(c.completionDelays, last.Received-task.Revisions[startIndex].Time-task.FirstSubmit.Request.Duration)
	}
}

// WriteSummary prints the report for a terminal.
func (c *CheckReport) WriteSummary(output io.Writer) {
	fmt.Fprintf(output, "checked %d tasks: %d started, %d succeeded, completion delay p99 %.0f ms; slowest limit publication %d ms; %d violations, findings %v\n",
		c.TaskCount, c.StartedCount, c.SucceededCount, c.CompletionDelayP99, c.SlowestPublication, len(c.Violations), c.FindingCounts)
	findings := slices.Concat(c.Violations, c.Anomalies)
	for _, finding := range findings[:min(len(findings), 5)] {
		fmt.Fprintf(output, "  %v\n", finding)
	}
}
