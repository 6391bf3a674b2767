// Package runner plays a scenario against a cluster of real processes through
// the public API, injects its faults, and records the history.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/recording"
	"github.com/kobalt-orbital/umbra/internal/harness/report"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// drainTimeout is how long calls may stay unanswered after the end, when every fault has been healed.
const drainTimeout = 15 * time.Second

// Options configures Run.
type Options struct {
	ScenarioPath    string
	OutputDirectory string
	// Shape describes the cluster to start. Its fleet comes from the scenario.
	Shape devcluster.Shape
	// Binary is the umbra executable. The default is the running one.
	Binary string
	// AgentFlags is passed to devcluster.Options.
	AgentFlags []string
	// ConfigPath, if set, names a running cluster to use instead.
	ConfigPath string
	// ExternalFaultsPath, if set, names a file of faults that something else injects. It is read after the end.
	ExternalFaultsPath string
	// FleetDirectory, if set, gets a temporary directory for devcluster.Options.FleetDirectory.
	FleetDirectory string
	// DiskBytes is passed to devcluster.Options. The fault full_disk then fills the disk, instead of injecting errors.
	DiskBytes int64
	// EndsWhenIdle ends the run before its end event, once the other events have passed and every task has finished.
	EndsWhenIdle bool
	// OnNote, if set, gets a line about each phase and fault, with its time from the start of the run.
	OnNote func(at time.Duration, text string)
	// OnRecord, if set, gets each record of the history. Both callbacks are called concurrently, and must be quick.
	OnRecord func(history.Record)
	// EditSpec, if set, may change the spec of each submission, such as into that of a real program.
	EditSpec func(scenario.TaskKey, *umbrav1.TaskSpec)
	// OnStart, if set, is called once the cluster runs, before the time of the run begins.
	OnStart func(ctx context.Context, operator *client.Client)
	// OnEnd, if set, is called after the final reads, while the cluster still runs.
	OnEnd func(ctx context.Context, operator *client.Client)
}

// run is the state of one run.
type run struct {
	Options
	outline *scenario.Outline
	// disruptions holds the fault, degrade and recover events.
	disruptions []scenario.Event

	cluster *devcluster.Cluster
	// observer reaches the servers as Operator does, and also an isolated one.
	observer  *client.Client
	simulator *recording.Simulator
	// servers names the server at each endpoint, and shards the replicas of each shard.
	servers []string
	shards  [][]string

	recording.Recorder
	faults *faultSet
}

// Run plays the scenario, writes the history, checks it, and writes the report.
// A violated promise is in the report, and is no error.
func Run(ctx context.Context, options Options) (*report.Report, error) {
	r := &run{Options: options}
	r.Listener = options.OnRecord
	r.faults = newFaultSet(r)
	if err := r.readScenario(); err != nil {
		return nil, err
	}
	if err := r.prepareOutputDirectory(); err != nil {
		return nil, err
	}
	if err := r.recordHistory(ctx); err != nil {
		return nil, err
	}
	r.printNote("checking the history")
	return report.Write(r.OutputDirectory)
}

func (r *run) readScenario() (err error) {
	if r.outline, err = scenario.ReadOutline(r.ScenarioPath); err != nil {
		return err
	}
	r.End.Time = r.outline.EndTime
	for event, err := range scenario.ReadEvents(r.ScenarioPath) {
		if err != nil {
			return err
		}
		switch event.(type) {
		case *scenario.Fault, *scenario.Degrade, *scenario.Recover:
			r.disruptions = append(r.disruptions, event)
		}
	}
	return nil
}

// prepareOutputDirectory removes an earlier run's results, so that they cannot pass for this run's.
func (r *run) prepareOutputDirectory() error {
	for _, name := range []string{report.FileName, report.TasksFileName, report.HistoryFileName} {
		if err := os.Remove(filepath.Join(r.OutputDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.MkdirAll(r.OutputDirectory, 0o755)
}

func (r *run) recordHistory(ctx context.Context) error {
	stopCluster, err := r.openCluster(ctx)
	if err != nil {
		return err
	}
	defer stopCluster()
	disconnect, err := r.connect(ctx)
	defer disconnect()
	if err != nil {
		return err
	}
	if err = r.play(ctx); r.Writer == nil {
		return err
	}
	stopCluster()
	if err == nil {
		var bound scenario.Bound
		bound, err = scenario.ComputeBound(r.ScenarioPath)
		r.End.GoodputBound = bound.WattSeconds
	}
	r.AddError(err)
	return errors.Join(err, r.Close())
}

// openCluster attaches to or starts the cluster. stop may be called more than once.
func (r *run) openCluster(ctx context.Context) (stop func(), err error) {
	if r.ConfigPath != "" {
		r.printNote("using the running cluster of %s", r.ConfigPath)
		r.cluster, err = devcluster.Attach(r.ConfigPath)
		return func() {}, err
	}
	directory, err := os.MkdirTemp(r.OutputDirectory, "cluster-")
	if err != nil {
		return nil, err
	}
	fleetDirectory, err := os.MkdirTemp(cmp.Or(r.FleetDirectory, directory), "fleet-")
	if err != nil {
		return nil, errors.Join(err, os.Remove(directory))
	}
	stop = sync.OnceFunc(func() {
		if r.cluster != nil {
			r.cluster.Stop()
		}
		if err := errors.Join(filetree.Remove(fleetDirectory), filetree.Remove(directory)); err != nil {
			r.printNote("cannot remove the cluster's data: %v", err)
		}
	})
	shape := r.Shape
	shape.Fleet = r.outline.Fleet
	separateFaultTargets(&shape, r.disruptions)
	r.printNote("starting %d servers and %d cells", shape.ServerCount, shape.Fleet.CountCells())
	r.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Directory: directory, Shape: shape, Binary: r.Binary, LogDirectory: filepath.Join(r.OutputDirectory, "logs"),
		Tenants: r.outline.Tenants, FleetDirectory: fleetDirectory, DiskBytes: r.DiskBytes, AgentFlags: r.AgentFlags, OnExit: r.faults.handleExit,
	})
	if err != nil {
		stop()
	}
	return stop, err
}

// play runs the scenario from its start through the final reads.
func (r *run) play(ctx context.Context) error {
	// Deferred calls run in reverse: every goroutine is cancelled, then awaited, before the history closes.
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.OnStart != nil {
		r.OnStart(ctx, r.Operator)
	}
	err := r.startRecording(ctx, &group)
	if err != nil {
		return err
	}
	r.printNote("playing %d submissions over %v", r.outline.SubmitCount, r.outline.EndTime)
	load := newLoad(r)
	callCtx, cancelCalls := context.WithCancel(ctx)
	defer cancelCalls()
	eventCtx, cancelEvents := context.WithCancel(ctx)
	var eventGroup sync.WaitGroup
	eventGroup.Go(func() { r.playDisruptions(eventCtx) })
	eventGroup.Go(func() { load.probeServers(eventCtx) })
	eventGroup.Go(func() { r.sampleMemory(eventCtx) })
	err = load.sendEvents(callCtx)
	cancelEvents()
	eventGroup.Wait()
	r.faults.healAll(context.WithoutCancel(ctx))
	defer time.AfterFunc(drainTimeout, cancelCalls).Stop()
	load.calls.Wait()
	if err = errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	r.printNote("reading the final state")
	r.RecordFinalState(ctx)
	r.AddError(r.recordExternalFaults())
	r.AddError(r.recordGaps())
	if r.OnEnd != nil {
		r.OnEnd(ctx, r.Operator)
	}
	return nil
}

// sleepUntil reports whether the time of the run reached at before ctx ended.
func (r *run) sleepUntil(ctx context.Context, at time.Duration) bool {
	if delay := at - r.GetTime(); delay > 0 {
		return wait.Sleep(ctx, delay)
	}
	return ctx.Err() == nil
}

func (r *run) printNote(format string, arguments ...any) {
	if r.OnNote == nil {
		return
	}
	var at time.Duration
	if !r.StartTime.IsZero() {
		at = max(0, r.GetTime())
	}
	r.OnNote(at, fmt.Sprintf(format, arguments...))
}

// sampleMemory keeps the largest of a few samples. Each one walks the page tables of every process, so they are rare.
func (r *run) sampleMemory(ctx context.Context) {
	const sampleCount = 4
	var highestTotal int64
	for index := time.Duration(0); r.sleepUntil(ctx, (2*index+1)*r.outline.EndTime/(2*sampleCount)); index++ {
		byRole, total := map[string]int64{}, int64(0)
		for _, process := range r.cluster.Processes {
			size := process.ReadProportionalSetSize()
			byRole[process.Role], total = byRole[process.Role]+size, total+size
		}
		if total > highestTotal {
			r.End.MemoryBytes, highestTotal = byRole, total
		}
		if index == sampleCount-1 {
			return
		}
	}
}
