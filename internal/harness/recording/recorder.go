// Package recording writes the history of a running cluster, as its public API shows it, for the promise checker.
package recording

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/history"
)

const (
	catchUpTimeout = time.Minute
	// maxWallClockStep is half of the disagreement that the checker allows between two clocks.
	maxWallClockStep = 500 * time.Millisecond
)

// Recorder is safe for concurrent use once its exported fields are set.
type Recorder struct {
	history.Converter
	Operator *client.Client
	// Tenant, if set, is the only tenant whose tasks are recorded.
	Tenant string
	// Listener, if set, gets each record.
	Listener func(history.Record)
	// Writer is nil before the history is created, and after Close.
	Writer      *history.Writer
	writerMutex sync.RWMutex

	mutex sync.Mutex
	// End is the history's last record. Its lists are guarded by mutex.
	End history.End
	// coveredSequences holds, for each shard, the sequence up to which the history has all commits.
	coveredSequences []uint64
}

// GetTime returns the time since the start of the history.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.StartTime) }

// WriteRecord appends record, unless the history is closed.
func (r *Recorder) WriteRecord(record history.Record) {
	r.writerMutex.RLock()
	defer r.writerMutex.RUnlock()
	if r.Writer != nil {
		r.Writer.Write(record)
	}
	if r.Listener != nil {
		r.Listener(record)
	}
}

// AddError records that the history is incomplete, which fails the check. It ignores nil.
func (r *Recorder) AddError(err error) { r.appendError(&r.End.Errors, err) }

// AddCrash records a process's unexpected exit.
func (r *Recorder) AddCrash(err error) { r.appendError(&r.End.Crashes, err) }

func (r *Recorder) appendError(messages *[]string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		*messages = append(*messages, err.Error())
	}
}

// BeginCall returns a call that is invoked now.
func (r *Recorder) BeginCall(method history.Method, key history.TaskKey, scheduled time.Duration) *history.Call {
	return &history.Call{TaskKey: key, Method: method, Scheduled: scheduled, Invoked: r.GetTime()}
}

// EndCall records call with its result. task may be nil.
func (r *Recorder) EndCall(call *history.Call, task *umbrav1.Task, err error) {
	code := status.Code(err)
	call.Returned = r.GetTime()
	call.Code, call.Message = code.String(), status.Convert(err).Message()
	if client.IsRetryable(err) || code == codes.Canceled || code == codes.DeadlineExceeded {
		call.Code = history.CodeUnanswered
	}
	if task != nil {
		call.Reply = new(r.ConvertStatus(task))
	}
	r.WriteRecord(history.Record{Call: call})
}

// NewWatchRequest returns the request for the recorded commits after cursor, or after the present if that is empty.
func (r *Recorder) NewWatchRequest(cursor string) *umbrav1.WatchTasksRequest {
	return &umbrav1.WatchTasksRequest{Filter: &umbrav1.TaskFilter{Tenant: r.Tenant}, Cursor: cursor, IncludeCells: true}
}

// ReadPosition returns the first response of a watch, which has the present cursor and sequences.
func (r *Recorder) ReadPosition(ctx context.Context) (response *umbrav1.WatchTasksResponse, err error) {
	for response, err = range r.Operator.Watch(ctx, r.NewWatchRequest("")) {
		break
	}
	if err != nil {
		return nil, fmt.Errorf("open a watch: %w", err)
	}
	return response, nil
}

// CoverSequences notes that the history has every commit up to sequences, which is indexed by shard.
func (r *Recorder) CoverSequences(sequences []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.coveredSequences = append(r.coveredSequences, sequences[min(len(r.coveredSequences), len(sequences)):]...)
	for shard, sequence := range sequences {
		r.coveredSequences[shard] = max(r.coveredSequences[shard], sequence)
	}
}

func (r *Recorder) hasCovered(sequences []uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.EqualFunc(r.coveredSequences, sequences, func(covered, expected uint64) bool { return covered >= expected })
}

// RecordFinalState lists the tasks, and waits for every commit and job event up to End.Time. It adds its errors to the history.
func (r *Recorder) RecordFinalState(ctx context.Context) {
	r.AddError(r.recordTasks(ctx))
	r.AddError(r.waitUntilCurrent(ctx))
	// Meter samples and job events travel apart from the commits.
	wait.Sleep(ctx, r.End.Time+time.Second-r.GetTime())
	r.AddError(r.Writer.WaitForEvidence(ctx, r.End.Time))
}

func (r *Recorder) recordTasks(ctx context.Context) error {
	invoked := r.GetTime()
	for task, err := range r.Operator.ListTasks(ctx, &umbrav1.TaskFilter{Tenant: r.Tenant}) {
		if err != nil {
			return fmt.Errorf("final listing of the tasks: %w", err)
		}
		key := history.TaskKey{Tenant: task.Tenant, RequestID: task.RequestId}
		r.EndCall(&history.Call{TaskKey: key, Method: history.MethodFinalRead, Scheduled: invoked, Invoked: invoked}, task, nil)
	}
	return nil
}

func (r *Recorder) waitUntilCurrent(ctx context.Context) error {
	present, err := r.ReadPosition(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for !r.hasCovered(present.Sequences) {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return fmt.Errorf("the watch did not reach the sequences %v within %v", present.Sequences, catchUpTimeout)
		}
	}
	return nil
}

// checkWallClock returns an error if the wall clock has stepped, as it does after a suspension of the host. The
// recorder's own times are monotonic and the cluster's follow the wall clock, so the checker would misjudge them.
func (r *Recorder) checkWallClock() error {
	now := time.Now()
	if step := now.Round(0).Sub(r.StartTime) - now.Sub(r.StartTime); step.Abs() > maxWallClockStep {
		return fmt.Errorf("this machine's wall clock stepped by %v during the run, so findings about times may be wrong by as much", step.Round(time.Millisecond))
	}
	return nil
}

// Close writes End and closes the history.
func (r *Recorder) Close() error {
	r.AddError(r.checkWallClock())
	r.writerMutex.Lock()
	defer r.writerMutex.Unlock()
	writer := r.Writer
	r.Writer = nil
	return writer.Close(r.End)
}

// Simulator is a client of a cluster's simulator.
type Simulator struct {
	umbrav1.SimulatorServiceClient
	Connection *grpc.ClientConn
}

// DialSimulator connects to config.SimulatorEndpoint as the operator.
func DialSimulator(config *client.Config) (*Simulator, error) {
	if config.SimulatorEndpoint == "" {
		return nil, errors.New("the configuration has no simulator_endpoint")
	}
	address, err := client.ParseEndpoint(config.SimulatorEndpoint)
	if err != nil {
		return nil, fmt.Errorf("simulator_endpoint: %w", err)
	}
	tlsConfig, err := config.LoadTLS()
	if err != nil {
		return nil, err
	}
	connection, err := grpc.NewClient("passthrough:///"+address,
		append(client.NewDialOptions(tlsConfig), grpc.WithDefaultCallOptions(client.NewTokenOption(config.SelectToken(""))))...)
	if err != nil {
		return nil, err
	}
	return &Simulator{umbrav1.NewSimulatorServiceClient(connection), connection}, nil
}

// StartObserving records the simulator's meter samples and job events in group until ctx ends.
// With a Tenant, it records only that tenant's events, and only the samples that exceed a limit.
// It returns once the first samples have arrived, so the history has the events of every task that is submitted afterwards.
func (r *Recorder) StartObserving(ctx context.Context, simulator *Simulator, group *sync.WaitGroup) error {
	stream, err := simulator.Observe(ctx, &umbrav1.ObserveRequest{JobEventTenant: r.Tenant, OnlyExcesses: r.Tenant != ""})
	if err == nil {
		err = r.recordObservation(stream)
	}
	if err != nil {
		return fmt.Errorf("observe the simulator: %w", err)
	}
	group.Go(func() {
		for {
			if err := r.recordObservation(stream); err != nil {
				if ctx.Err() == nil {
					r.AddError(fmt.Errorf("observe the simulator: %w", err))
				}
				return
			}
		}
	})
	return nil
}

func (r *Recorder) recordObservation(stream grpc.ServerStreamingClient[umbrav1.ObserveResponse]) error {
	response, err := stream.Recv()
	if err == nil {
		r.WriteRecord(r.ConvertObservation(response))
	}
	return err
}
