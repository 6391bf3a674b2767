// Package bench measures decisions a second and their latency on a real
// cluster, through the public API, and checks the promises on a sample.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/harness/bench/load"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// waitingDelay keeps the tasks of Options.WaitingCount waiting throughout a run.
const waitingDelay = 2 * time.Hour

// Options.HasLongJobs fills the fleet with fillRatePerCell requests a second for each cell, within these bounds.
// maxShardFillRate is what one shard decides without a queue, and maxFillRate what one generator sends.
const (
	fillRatePerCell  = 2
	minFillRate      = 5_000
	maxShardFillRate = 15_000
	maxFillRate      = 60_000
)

// Options configures Run.
type Options struct {
	// Phase is run once for each of Rates, in order. Its Platforms come from the cluster.
	load.Phase
	Rates []float64
	// OfferedLoad, if nonzero, scales and mixes the jobs of each phase so that they request this multiple of the fleet's power budget.
	OfferedLoad float64
	// HasEclipse lets an eclipse cross the fleet in each phase.
	HasEclipse bool
	// HasLongJobs replaces the workload with jobs of hours, which first fill the fleet and a backlog. A new cluster gets orbits.
	HasLongJobs bool
	Protocol    Protocol
	// ConnectionCount is the number of clients, each with its own connections.
	ConnectionCount int
	// OwnTenant, if set, submits every request with a token of its own, instead of the operator for many tenants.
	OwnTenant string
	// RetryDelay precedes the resending of a streamed request that was refused.
	RetryDelay time.Duration
	// MaxWait is that of client.StreamOptions.
	MaxWait time.Duration
	// WaitingCount tasks that start hours later are submitted first, at the first rate.
	WaitingCount int
	// Retention, if nonzero, replaces the cluster's retention of finished tasks.
	Retention time.Duration
	// CheckedRate is the number of requests a second whose whole history is checked. 0 checks nothing.
	CheckedRate float64

	// ConfigPath, if set, names a running cluster. Otherwise Run starts one of Shape.
	ConfigPath string
	Shape      devcluster.Shape
	// Binary is the umbra executable. The default is the running one.
	Binary string
	// Directory keeps the cluster and the history. The default is temporary.
	Directory string
	// FleetCPUs, if set, is the CPU list to which the agents and the simulator are moved.
	FleetCPUs string
	// ProfileDuration, if nonzero, is how long each server's CPU is profiled in the last phase.
	ProfileDuration time.Duration
	// Progress gets a summary of each phase as it ends.
	Progress io.Writer
}

// Report is the result of a run.
type Report struct {
	// Cluster says which cluster was measured.
	Cluster   string         `json:"cluster"`
	Protocol  Protocol       `json:"protocol"`
	CellCount int            `json:"cells"`
	Phases    []*PhaseReport `json:"phases"`
	Check     *CheckReport   `json:"check,omitempty"`
}

// PhaseReport is the result at one rate.
type PhaseReport struct {
	*load.Result
	// Service is nil with a retention, which deletes the sampled tasks, and with long jobs, which outlast the run.
	Service *Service `json:"service,omitempty"`
	// Processes has each local server, the sum of the agents, the simulator and the load generator.
	Processes []ProcessUsage `json:"processes"`
}

// run is the state of one run.
type run struct {
	Options
	cluster     *devcluster.Cluster
	operator    *client.Client
	budgetWatts float64
	// token is that of the submissions.
	token string
	// check is nil if nothing is checked.
	check *check
}

// Run runs the benchmark. A violated promise is in the report, and is no error.
func Run(ctx context.Context, options Options) (_ *Report, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if options.HasLongJobs {
		options.selectLongJobs()
	}
	r := &run{Options: options}
	if r.Directory == "" {
		if r.Directory, err = os.MkdirTemp("", "umbra-bench-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(r.Directory)
	}
	if err := r.openCluster(ctx); err != nil {
		return nil, err
	}
	defer r.cluster.Stop()
	if r.operator, err = client.New(r.cluster.Config, client.Options{}); err != nil {
		return nil, err
	}
	defer r.operator.Close()
	return r.measure(ctx)
}

func (o *Options) selectLongJobs() {
	o.IsMixed, o.OfferedLoad = true, 0
	o.MeanPowerWatts, o.MeanDuration = scenario.LongJobMeanPowerWatts, scenario.LongJobMeanSeconds*time.Second
	o.Shape.Fleet.Orbits = scenario.NewLongJobOptions().Fleet.Orbits
}

func (o Options) validate() error {
	if len(o.Rates) == 0 || o.ConnectionCount < 1 || o.WaitingCount < 0 || o.CheckedRate < 0 || !(o.OfferedLoad >= 0) {
		return errors.New("a run needs a rate and a connection, and no count or load may be negative")
	}
	if !slices.Contains([]Protocol{ProtocolStream, ProtocolUnary, ProtocolJSON}, o.Protocol) {
		return fmt.Errorf("protocol is %q, expected stream, unary or json", o.Protocol)
	}
	if o.Retention > 0 && o.CheckedRate > 0 {
		return errors.New("the check lists every sampled task at the end, so a run with a retention needs a checked rate of 0")
	}
	if o.OwnTenant != "" && o.CheckedRate > 0 {
		return errors.New("the check samples into a tenant of its own, so a run as one tenant needs a checked rate of 0")
	}
	for _, o.Rate = range o.Rates {
		if err := o.Validate(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) openCluster(ctx context.Context) (err error) {
	if err := os.MkdirAll(r.Directory, 0o700); err != nil {
		return err
	}
	if r.ConfigPath != "" {
		r.cluster, err = devcluster.Attach(r.ConfigPath)
		return err
	}
	r.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Directory: filepath.Join(r.Directory, "cluster"), Shape: r.Shape, Binary: r.Binary,
		OnExit: func(_ *devcluster.Process, err error) { fmt.Fprintln(r.Progress, err) },
	})
	return err
}

func (r *run) measure(ctx context.Context) (*Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := r.prepareCluster(ctx); err != nil {
		return nil, err
	}
	cells, err := r.readCells(ctx)
	if err != nil {
		return nil, err
	}
	if r.CheckedRate > 0 {
		if r.check, err = startCheck(ctx, r); err != nil {
			return nil, err
		}
	}
	report := &Report{Cluster: r.describeCluster(), Protocol: r.Protocol, CellCount: len(cells)}
	fmt.Fprintf(r.Progress, "measuring %s, with %d cells\n", report.Cluster, report.CellCount)
	phases := r.listPhases(cells)
	for index, phase := range phases {
		isPreparation := index < len(phases)-len(r.Rates)
		if isPreparation {
			fmt.Fprintf(r.Progress, "first submitting %.0f tasks\n", phase.Rate*phase.Duration.Seconds())
		}
		result, err := r.runPhase(ctx, phase, isPreparation, index == len(phases)-1)
		if err != nil {
			return nil, err
		}
		result.writeSummary(r.Progress)
		report.Phases = append(report.Phases, result)
	}
	if r.check != nil {
		report.Check, err = r.check.finish(ctx)
	}
	return report, err
}

func (r *run) describeCluster() string {
	endpoints := strings.Join(r.cluster.Config.Endpoints, ", ")
	if r.ConfigPath != "" {
		return fmt.Sprintf("the running cluster of %s at %s", r.ConfigPath, endpoints)
	}
	return "a new cluster of its own at " + endpoints
}

func (r *run) prepareCluster(ctx context.Context) error {
	r.token = r.cluster.Config.SelectToken("")
	if r.OwnTenant != "" {
		created, err := r.operator.Tokens.CreateToken(ctx, &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_TENANT, Tenant: r.OwnTenant})
		if err != nil {
			return fmt.Errorf("create a token for tenant %q: %w", r.OwnTenant, err)
		}
		r.token = created.Token
	}
	if r.Retention > 0 {
		policy := &umbrav1.Policy{TaskRetention: durationpb.New(r.Retention)}
		if _, err := r.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: policy}); err != nil {
			return fmt.Errorf("set the retention: %w", err)
		}
	}
	return moveFleet(ctx, r.cluster, r.FleetCPUs)
}

// readCells returns the cluster's cells, and sets the workload's platforms and the budget.
func (r *run) readCells(ctx context.Context) ([]*umbrav1.Cell, error) {
	var cells []*umbrav1.Cell
	platforms := map[string]bool{}
	r.budgetWatts = 0
	for cell, err := range r.operator.ListCells(ctx, "") {
		if err != nil {
			return nil, fmt.Errorf("list cells: %w", err)
		}
		cells, platforms[cell.Platform] = append(cells, cell), true
		r.budgetWatts += computeBudgetWatts(cell)
	}
	if len(cells) == 0 {
		return nil, errors.New("the cluster has no cell")
	}
	r.Platforms = slices.Sorted(maps.Keys(platforms))
	return cells, nil
}

// newPreparation returns a phase that submits taskCount tasks at rate.
func (r *run) newPreparation(taskCount int, rate float64, startDelay time.Duration) load.Phase {
	phase := r.Phase
	phase.Rate, phase.Warmup, phase.StartDelay = rate, 0, startDelay
	phase.Duration = time.Duration(float64(taskCount) / rate * float64(time.Second))
	return phase
}

// listPhases returns the preparations, and then one phase for each rate.
func (r *run) listPhases(cells []*umbrav1.Cell) []load.Phase {
	var phases []load.Phase
	if r.HasLongJobs {
		shards := map[uint32]bool{}
		for _, cell := range cells {
			shards[cell.Shard] = true
		}
		fillRate := min(max(fillRatePerCell*len(cells), minFillRate), maxShardFillRate*len(shards), maxFillRate)
		phases = append(phases, r.newPreparation(scenario.LongJobsPerCell*len(cells), float64(fillRate), 0))
	}
	if r.WaitingCount > 0 {
		phases = append(phases, r.newPreparation(r.WaitingCount, r.Rates[0], waitingDelay))
	}
	for index, rate := range r.Rates {
		phase := r.Phase
		phase.Rate, phase.Seed = rate, phase.Seed+uint64(index+1)
		if r.OfferedLoad > 0 {
			phase.Workload = phase.ScaleToOffer(r.OfferedLoad*r.budgetWatts, rate)
		}
		phases = append(phases, phase)
	}
	return phases
}

func (r *run) runPhase(ctx context.Context, phase load.Phase, isPreparation, isLast bool) (*PhaseReport, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.HasEclipse && !isPreparation {
		if err := r.scheduleEclipse(ctx, phase); err != nil {
			return nil, err
		}
	}
	meter := newServiceMeter(r.operator, phase)
	senders, err := r.openSenders(ctx, phase, meter)
	if err != nil {
		return nil, err
	}
	usage := measureProcesses(ctx, r.cluster, phase.Warmup, phase.Duration)
	var observers errgroup.Group
	observers.Go(func() error { return meter.sampleFleet(ctx) })
	observers.Go(func() error {
		if !isLast || r.ProfileDuration == 0 || !wait.Sleep(ctx, phase.Warmup+max(0, phase.Duration-r.ProfileDuration)) {
			return nil
		}
		return r.saveProfiles(ctx)
	})
	result, err := load.Run(ctx, phase, senders)
	report := &PhaseReport{Result: result, Processes: <-usage}
	err = errors.Join(err, observers.Wait())
	if err == nil && r.Retention == 0 && !r.HasLongJobs && !isPreparation {
		report.Service, err = meter.summarize(ctx)
	}
	return report, err
}

func (p *PhaseReport) writeSummary(output io.Writer) {
	p.WriteSummary(output)
	if p.Service != nil {
		p.Service.writeSummary(output)
	}
	fmt.Fprint(output, "  cores (MiB):")
	for _, process := range p.Processes {
		fmt.Fprintf(output, " %s %.2f (%d)", process.Name, process.Cores, process.ResidentBytes>>20)
	}
	fmt.Fprintln(output)
}
