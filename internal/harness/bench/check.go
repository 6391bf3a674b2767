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

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/history"
)

const (
	// settleTime lets the last jobs end before the history does.
	settleTime = 3 * time.Second
	// catchUpTimeout bounds the wait for the watch to reach the final listing.
	catchUpTimeout = time.Minute
)

// check records the whole history of a random sample of the requests, and every
// cell's limits and excesses, for the promise checker. The sample is submitted
// under one tenant, so that one watch follows it. Recording every task would
// cost more than deciding it.
type check struct {
	history.Converter
	tenant   string
	operator *client.Client
	path     string

	stop      context.CancelFunc
	followers sync.WaitGroup

	mutex sync.Mutex
	// writer is nil once the history is closed.
	writer           *history.Writer
	end              history.End
	watchedSequences []uint64
}

// CheckReport is the verdict on the sample, and what became of its tasks.
type CheckReport struct {
	*history.Result
	TaskCount      int `json:"tasks"`
	StartedCount   int `json:"started"`
	SucceededCount int `json:"succeeded"`
	// CompletionDelayP99 is how much later than start plus duration a success committed.
	CompletionDelayP99 float64 `json:"completion_delay_p99_ms"`

	completionDelays []time.Duration
}

func startCheck(ctx context.Context, r *run) (*check, error) {
	c := &check{tenant: fmt.Sprintf("sample-%x", rand.Uint32()), operator: r.operator, path: filepath.Join(r.Directory, "history.jsonl.gz")}
	c.StartTime = time.Now()
	present, err := c.readPosition(ctx)
	if err != nil {
		return nil, err
	}
	cells, err := r.readCells(ctx)
	if err != nil {
		return nil, err
	}
	safety := history.Load{Power: int64(math.Round(1000 * cells[0].SafetyPowerWatts)), Heat: int64(math.Round(1000 * cells[0].SafetyHeatWatts))}
	header := history.Header{StartTime: c.StartTime, Shards: make([][]string, len(present.Sequences)), Safety: safety, IsShared: r.ConfigPath != ""}
	for shard := range header.Shards {
		header.Shards[shard] = r.cluster.Config.Endpoints
	}
	if c.writer, err = history.Create(c.path, header); err != nil {
		return nil, err
	}
	for _, cell := range cells {
		c.writeRecord(history.Record{Commit: c.ConvertCommit(&umbrav1.Commit{Shard: cell.Shard, Cells: []*umbrav1.Cell{cell}}, 0)})
	}
	ctx, c.stop = context.WithCancel(ctx)
	c.follow(ctx, "watch", func() error { return c.watchLedger(ctx, present.Cursor) })
	c.follow(ctx, "observe the simulator", func() error { return c.observeSimulator(ctx, r.cluster.Config) })
	return c, nil
}

func (c *check) getTime() time.Duration { return time.Since(c.StartTime) }

func (c *check) writeRecord(record history.Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer != nil {
		c.writer.Write(record)
	}
}

// addError marks the history as incomplete, which fails the check.
func (c *check) addError(action string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.end.Errors = append(c.end.Errors, fmt.Sprintf("%s: %v", action, err))
}

func (c *check) follow(ctx context.Context, action string, record func() error) {
	c.followers.Go(func() {
		if err := record(); ctx.Err() == nil {
			c.addError(action, err)
		}
	})
}

func (c *check) readPosition(ctx context.Context) (response *umbrav1.WatchTasksResponse, err error) {
	for response, err = range c.operator.Watch(ctx, &umbrav1.WatchTasksRequest{Filter: &umbrav1.TaskFilter{Tenant: c.tenant}}) {
		break
	}
	return response, err
}

func (c *check) watchLedger(ctx context.Context, cursor string) error {
	request := &umbrav1.WatchTasksRequest{Filter: &umbrav1.TaskFilter{Tenant: c.tenant}, Cursor: cursor, IncludeCells: true}
	for response, err := range c.operator.Watch(ctx, request) {
		if err != nil {
			return err
		}
		received := c.getTime()
		for _, commit := range response.Commits {
			c.writeRecord(history.Record{Commit: c.ConvertCommit(commit, received)})
		}
		c.mutex.Lock()
		c.watchedSequences = response.Sequences
		c.mutex.Unlock()
	}
	return nil
}

func (c *check) observeSimulator(ctx context.Context, config *client.Config) error {
	if config.SimulatorEndpoint == "" {
		return errors.New("the configuration has no simulator_endpoint")
	}
	simulatorConfig := *config
	simulatorConfig.Endpoints = []string{config.SimulatorEndpoint}
	simulator, err := client.New(&simulatorConfig, client.Options{})
	if err != nil {
		return err
	}
	defer simulator.Close()
	stream, err := umbrav1.NewSimulatorServiceClient(simulator.Connection(0)).Observe(ctx,
		&umbrav1.ObserveRequest{JobEventTenant: c.tenant, OnlyExcesses: true}, client.NewTokenOption(config.SelectToken("")))
	for err == nil {
		var response *umbrav1.ObserveResponse
		if response, err = stream.Recv(); err == nil {
			c.writeRecord(c.ConvertObservation(response))
		}
	}
	return err
}

// beginCall adds a request to the sample.
func (c *check) beginCall(submitted submission) { submitted.message.Tenant = c.tenant }

func (c *check) endCall(submitted submission, task *umbrav1.Task, err error) {
	scheduled := submitted.Scheduled.Sub(c.StartTime)
	call := &history.Call{
		TaskKey: history.TaskKey{Tenant: c.tenant, RequestID: submitted.RequestID}, Method: history.MethodSubmit,
		Scheduled: scheduled, Invoked: scheduled, Returned: c.getTime(), Code: history.CodeOK, Request: c.ConvertRequest(submitted.message.Spec),
	}
	if err != nil {
		call.Code, call.Message = history.CodeUnanswered, err.Error()
	} else {
		call.Reply = new(c.ConvertStatus(task))
	}
	c.writeRecord(history.Record{Call: call})
}

// finish ends the history with a listing of the sample, and checks it.
func (c *check) finish(ctx context.Context) (*CheckReport, error) {
	wait.Sleep(ctx, settleTime)
	endTime := c.getTime()
	if err := c.recordFinalState(ctx); err != nil {
		c.addError("read the final state", err)
	}
	// Meter samples and job events travel apart from the commits.
	wait.Sleep(ctx, endTime+time.Second-c.getTime())
	if err := c.writer.WaitForEvidence(ctx, endTime); err != nil {
		c.addError("wait for evidence", err)
	}
	c.stop()
	c.followers.Wait()
	c.mutex.Lock()
	writer := c.writer
	c.writer, c.end.Time = nil, endTime
	c.mutex.Unlock()
	if err := errors.Join(writer.Close(c.end), ctx.Err()); err != nil {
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

func (c *check) recordFinalState(ctx context.Context) error {
	invoked := c.getTime()
	for task, err := range c.operator.ListTasks(ctx, &umbrav1.TaskFilter{Tenant: c.tenant}) {
		if err != nil {
			return err
		}
		c.writeRecord(history.Record{Call: &history.Call{
			TaskKey: history.TaskKey{Tenant: task.Tenant, RequestID: task.RequestId}, Method: history.MethodFinalRead,
			Scheduled: invoked, Invoked: invoked, Returned: c.getTime(), Code: history.CodeOK, Reply: new(c.ConvertStatus(task)),
		}})
	}
	present, err := c.readPosition(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for !c.hasWatched(present.Sequences) {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return fmt.Errorf("the watch did not reach the sequences %v", present.Sequences)
		}
	}
	return nil
}

func (c *check) hasWatched(sequences []uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.EqualFunc(c.watchedSequences, sequences, func(watched, expected uint64) bool { return watched >= expected })
}

// ObserveRun implements history.Observer.
func (*CheckReport) ObserveRun(*history.Run) {}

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
	fmt.Fprintf(output, "checked %d tasks: %d started, %d succeeded, completion delay p99 %.0f ms; %d violations, findings %v\n",
		c.TaskCount, c.StartedCount, c.SucceededCount, c.CompletionDelayP99, len(c.Violations), c.FindingCounts)
	findings := slices.Concat(c.Violations, c.Anomalies)
	for _, finding := range findings[:min(len(findings), 5)] {
		fmt.Fprintf(output, "  %v\n", finding)
	}
}
