package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/harness/bench"
	"github.com/kobalt-orbital/umbra/internal/harness/bench/load"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
)

func newBenchCommand() *cobra.Command {
	options := bench.Options{
		Phase: load.Phase{Workload: load.NewWorkload(), Warmup: 5 * time.Second, Duration: time.Minute},
		Shape: devcluster.NewShape(250, 16), RetryDelay: 50 * time.Millisecond,
	}
	options.Shape.CellsPerProcess = 1000
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure decisions a second and their latency",
		Long: `Starts a cluster of real processes, or uses a running one with --config, and submits
fresh tasks at each rate in turn. The load is open loop: latency counts from the time at
which a request was due. The jobs are sized to request 1.2 times the fleet's power, so a
backlog forms, and each rate is shown with its goodput. Tenants and pinned platforms
follow Zipf's law, and the jobs run and complete on real agents. A sample of the tasks goes
through the promise checker. It says which cluster it measures, and ignores UMBRA_CONFIG.
Exits 0 only if no promise was violated.`,
		Example: "  umbra bench --rate 10000,20000 --duration 20s\n  umbra bench --config cluster.json --protocol unary --rate 400",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Progress = command.OutOrStdout()
			if isJSONRequested(command) {
				options.Progress = command.ErrOrStderr()
			}
			if command.Flags().Changed("job-power") {
				options.OfferedLoad = 0
			}
			if options.ProfileDuration > 0 && options.Directory == "" {
				return newUsageError("--profile requires --output")
			}
			if options.ConfigPath == "" && os.Getenv("UMBRA_CONFIG") != "" {
				fmt.Fprintln(command.ErrOrStderr(), "UMBRA_CONFIG is ignored. Pass --config to put the load on that cluster.")
			}
			report, err := bench.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return printBenchReport(command, report, options.Progress)
		},
	}
	addBenchLoadFlags(command, &options)
	flags := command.Flags()
	flags.StringVar(&options.ConfigPath, "config", "", "use the running cluster of this `file`")
	flags.IntVar(&options.Shape.Fleet.Platforms, "platforms", options.Shape.Fleet.Platforms, "number of platforms")
	flags.IntVar(&options.Shape.Fleet.CellsPerPlatform, "cells-per-platform", options.Shape.Fleet.CellsPerPlatform, "number of cells on each platform")
	addShapeFlags(command, &options.Shape)
	for _, flag := range []string{"platforms", "cells-per-platform", "servers", "shards", "cells-per-process"} {
		command.MarkFlagsMutuallyExclusive("config", flag)
	}
	flags.StringVar(&options.FleetCPUs, "fleet-cpus", "", "move the agents and the simulator to this CPU `list`, such as 16-31")
	flags.Var(newDurationValue(&options.Retention), "retention", "set the cluster's retention of finished tasks; requires --checked-rate 0")
	flags.StringVarP(&options.Directory, "output", "o", "", "keep the cluster, the history and the profiles in this `directory`")
	flags.Var(newDurationValue(&options.ProfileDuration), "profile", "profile the servers for this long at the end")
	addJSONFlag(command)
	return command
}

func addBenchLoadFlags(command *cobra.Command, options *bench.Options) {
	flags := command.Flags()
	flags.Float64SliceVar(&options.Rates, "rate", []float64{20000}, "requests a second; several are run in order")
	flags.Var(newDurationValue(&options.Duration), "duration", "measured time at each rate")
	flags.Var(newDurationValue(&options.Warmup), "warmup", "unmeasured time before it")
	flags.StringVar((*string)(&options.Protocol), "protocol", string(bench.ProtocolStream), "stream, unary or json")
	flags.IntVar(&options.ConnectionCount, "connections", 4, "number of clients, each with its own connections and a stream for each shard")
	flags.Var(newDurationValue(&options.RetryDelay), "retry-delay", "wait before a refused streamed request is sent again")
	flags.Var(newDurationValue(&options.MaxWait), "max-wait", "shed the streamed requests that would wait longer than this")
	flags.IntVar(&options.MaxOutstanding, "max-outstanding", load.DefaultMaxOutstanding, "skip due requests while this many have no answer")
	flags.IntVar(&options.TenantCount, "tenants", options.TenantCount, "number of tenants")
	flags.StringVar(&options.OwnTenant, "as-tenant", "", "submit everything with a new token of this `tenant`; requires --checked-rate 0")
	flags.Var(newFractionValue(&options.PinnedShare), "pinned", "share of the tasks that name one platform")
	flags.Float64Var(&options.OfferedLoad, "load", 1.2, "requested power divided by the fleet's budget; 0 for small, equal-priority jobs on an empty fleet")
	flags.BoolVar(&options.HasEclipse, "eclipse", false, "let an eclipse cross the fleet at each rate")
	flags.Var(newWattsValue(&options.MeanPowerWatts), "job-power", "mean power of a job; implies --load 0")
	command.MarkFlagsMutuallyExclusive("load", "job-power")
	flags.Var(newDurationValue(&options.MeanDuration), "job-duration", "mean duration of a job; --load may lengthen it")
	flags.Var(newFractionValue(&options.CheckpointShare), "checkpointed", "share of the jobs that commit one checkpoint")
	flags.IntVar(&options.WaitingCount, "waiting", 0, "first submit this many tasks that start hours later")
	flags.BoolVar(&options.HasLongJobs, "long-jobs", false, "use jobs of hours and orbits, and first fill every cell with about 60 jobs and a backlog")
	for _, flag := range []string{"load", "job-power", "job-duration"} {
		command.MarkFlagsMutuallyExclusive("long-jobs", flag)
	}
	flags.Float64Var(&options.CheckedRate, "checked-rate", 400, "requests a second that go through the promise checker")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the arrivals and the specs; request IDs are always fresh")
}

// printBenchReport returns an error if the report has a violation.
func printBenchReport(command *cobra.Command, report *bench.Report, progress io.Writer) (err error) {
	if report.Check != nil {
		report.Check.WriteSummary(progress)
	}
	if isJSONRequested(command) {
		err = printJSON(command.OutOrStdout(), report)
	}
	if report.Check != nil && len(report.Check.Violations) > 0 {
		return errors.Join(err, errors.New("the promise check failed"))
	}
	return err
}
