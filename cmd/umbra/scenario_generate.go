package main

import (
	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newScenarioGenerateCommand() *cobra.Command {
	return newGroup("generate", "Write a synthetic scenario; the same flags give the same file",
		"  umbra scenario generate wave --seed 7 --output wave.jsonl.gz",
		newWaveCommand("wave", "A mixed workload above the budget, while eclipses cross the fleet", scenario.NewWaveOptions()),
		newWaveCommand("day", "A day at true durations and state sizes, with orbits", scenario.NewDayOptions()),
		newMissionCommand(),
		newWaveCommand("stampede", "A wave of job arrays that arrive in bursts and share deadlines", scenario.NewStampedeOptions()),
		newContactsCommand(), newOverloadCommand(), newPipelinesCommand(), newSensorsCommand(), newCutCommand(), newLongJobsCommand(), newEvacuationCommand(), newFailuresCommand(), newBacklogCommand())
}

func newGeneratorCommand(name, summary, exampleFlags string) *cobra.Command {
	return &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, Example: "  umbra scenario generate " + name + " " + exampleFlags}
}

func newWaveCommand(name, summary string, options scenario.WaveOptions) *cobra.Command {
	command := newGeneratorCommand(name, summary, "--platforms 4 --seed 7 --output "+name+".jsonl.gz")
	addWaveFlags(command, &options, func() (scenario.Scenario, error) { return scenario.GenerateWave(options) })
	return command
}

// addWaveFlags makes command set options from its flags, and write the result of generate.
func addWaveFlags(command *cobra.Command, options *scenario.WaveOptions, generate func() (scenario.Scenario, error)) {
	defaultCellCount, flags := options.Fleet.CountCells(), command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed")
	flags.Var(newSecondsValue(&options.DurationSeconds), "duration", "length of the run")
	flags.Float64Var(&options.RequestsPerSecond, "rate", options.RequestsPerSecond, "requests a second; the default scales with the number of cells")
	flags.Float64Var(&options.OfferedLoad, "load", options.OfferedLoad, "requested energy divided by the power budget")
	flags.IntVar(&options.TenantCount, "tenants", options.TenantCount, "number of tenants")
	flags.Var(newWattsValue(&options.MinPowerWatts), "min-power", "power of the smallest task")
	flags.Var(newFractionValue(&options.StatefulFraction), "stateful", "share of the tasks that have state")
	flags.Var(newBytesValue(&options.StateBytes), "state", "mean state of a stateful task; 0 for no checkpoint traffic")
	flags.Var(newSecondsValue(&options.KillLeaderAtSeconds), "kill-leader-at", "crash the leader at this time, for 10s")
	flags.Var(newFractionValue(&options.PinnedFraction), "pinned", "share of the tasks that name one platform")
	flags.Var(newFractionValue(&options.ArrayFraction), "arrays", "share of the tasks that come in job arrays")
	flags.Var(newFractionValue(&options.SharedDeadlineFraction), "shared-deadlines", "share of the deadlines that are rounded up to a fifth of the run")
	flags.Var(newFractionValue(&options.BurstFraction), "bursts", "share of the tasks that arrive in three bursts")
	flags.Var(newFractionValue(&options.HeatCutFraction), "heat-cuts", "share of the platforms that lose 45% of their heat limit")
	flags.Var(newFractionValue(&options.OscillatingFraction), "oscillating", "share of the platforms whose power limit oscillates")
	flags.BoolVar(&options.OverstatesPower, "false-power", false, "let each job draw 35 to 75% of its declared power")
	flags.BoolVar(&options.IsFlat, "flat", options.IsFlat, "leave out the eclipse")
	flags.BoolVar(&options.IsOpenEnded, "open-ended", false, "let arrivals, durations and deadlines ignore the end of the run")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) {
		if !flags.Changed("rate") {
			options.RequestsPerSecond *= float64(options.Fleet.CountCells()) / float64(defaultCellCount)
		}
		return generate()
	})
}

func newOverloadCommand() *cobra.Command {
	command := newGeneratorCommand("overload", "Long jobs fill the fleet, limits ramp down, and a backlog grows", "--platforms 400 --rate 4000 --output overload.jsonl.gz")
	options, flags := scenario.NewOverloadOptions(), command.Flags()
	defaultCellCount := options.Fleet.CountCells()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed")
	flags.Var(newSecondsValue(&options.DurationSeconds), "duration", "length of the run")
	flags.Float64Var(&options.RequestsPerSecond, "rate", options.RequestsPerSecond, "requests a second; the default scales with the number of cells")
	flags.IntVar(&options.TenantCount, "tenants", options.TenantCount, "number of tenants")
	flags.Var(newFractionValue(&options.PinnedFraction), "pinned", "share of the tasks that name one platform")
	flags.Var(newFractionValue(&options.ArrayFraction), "arrays", "share of the tasks that come in job arrays")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) {
		if !flags.Changed("rate") {
			options.RequestsPerSecond *= float64(options.Fleet.CountCells()) / float64(defaultCellCount)
		}
		return scenario.GenerateOverload(options)
	})
	return command
}

func newCutCommand() *cobra.Command {
	command := newGeneratorCommand("cut", "Full cells, and a power cut without notice on every platform at once", "--kill-leader --output cut.jsonl.gz")
	options, flags := scenario.NewCutOptions(), command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed")
	flags.IntVar(&options.JobsPerCell, "jobs-per-cell", options.JobsPerCell, "number of jobs that fill a cell")
	flags.Float64Var(&options.RequestsPerSecond, "rate", options.RequestsPerSecond, "requests a second")
	flags.Var(newFractionValue(&options.PowerFactor), "power-factor", "share of the power limit that remains")
	flags.BoolVar(&options.KillLeader, "kill-leader", false, "crash the leader at the moment of the cut")
	flags.BoolVar(&options.IsolatePlatform, "isolate", false, "cut p0 off from the servers during the cut")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) { return scenario.GenerateCut(options) })
	return command
}

func newLongJobsCommand() *cobra.Command {
	command := newGeneratorCommand("long-jobs", "Jobs of hours and a backlog meet a cut and then a ramp", "--platforms 80 --output long-jobs.jsonl.gz")
	options, flags := scenario.NewLongJobOptions(), command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed")
	flags.IntVar(&options.TasksPerCell, "tasks-per-cell", options.TasksPerCell, "number of running and waiting tasks for each cell")
	flags.Float64Var(&options.RequestsPerSecond, "rate", options.RequestsPerSecond, "requests a second")
	flags.BoolVar(&options.KillLeader, "kill-leader", false, "crash the leader in the middle of the ramp")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) { return scenario.GenerateLongJobs(options) })
	return command
}

func newEvacuationCommand() *cobra.Command {
	command := newGeneratorCommand("evacuation", "A cell with stateful jobs degrades and then fails", "--warm --output evacuation.jsonl")
	options, flags := scenario.NewEvacuationOptions(), command.Flags()
	flags.IntVar(&options.JobCount, "jobs", options.JobCount, "number of jobs on the cell")
	flags.Var(newBytesValue(&options.StateBytes), "state", "state of each job")
	flags.Var(newFractionValue(&options.DirtyFraction), "dirty", "share of the state rewritten in a checkpoint interval")
	flags.BoolVar(&options.Warm, "warm", false, "let periodic checkpoints replicate the state first")
	flags.BoolVar(&options.Pinned, "pinned", false, "restrict the jobs to the cell's platform")
	flags.BoolVar(&options.HotReceivers, "hot-receivers", false, "pin half of the jobs, leave the receivers little heat, and fail one of them")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) { return scenario.GenerateEvacuation(options) })
	return command
}

func newBacklogCommand() *cobra.Command {
	command := newGeneratorCommand("backlog", "Tasks are deferred for lack of power until a window opens", "--forecast --kill-leader --output backlog.jsonl.gz")
	options, flags := scenario.NewBacklogOptions(), command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed")
	flags.IntVar(&options.TaskCount, "tasks", options.TaskCount, "size of the backlog")
	flags.Float64Var(&options.FillRequestsPerSecond, "fill-rate", options.FillRequestsPerSecond, "requests a second while the backlog builds")
	flags.Float64Var(&options.RequestsPerSecond, "rate", options.RequestsPerSecond, "requests a second around the opening")
	flags.BoolVar(&options.Forecast, "forecast", false, "announce the opening from the start")
	flags.BoolVar(&options.KillLeader, "kill-leader", false, "crash the leader just before the opening")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) { return scenario.GenerateBacklog(options) })
	return command
}

func newFailuresCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "failures", Short: "Long jobs with large states, on cells that fail", Args: cobra.NoArgs,
		Long: `Long jobs with large states, on cells that fail. Every flag is at the true scale,
which suits "scenario evaluate". The two divisors shrink the file for "scenario run".`,
		Example: `  umbra scenario generate failures --failure warn --output warn.jsonl
  umbra scenario generate failures --platforms 2 --failures 6 --time-divisor 50 --byte-divisor 10000 --output scaled.jsonl`,
	}
	options, flags := scenario.NewFailureOptions(), command.Flags()
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "random seed")
	flags.IntVar(&options.JobsPerCell, "jobs-per-cell", options.JobsPerCell, "mean number of jobs on a cell")
	flags.Var(newSecondsValue(&options.DurationSeconds), "duration", "length of the run")
	flags.IntVar(&options.FailureCount, "failures", options.FailureCount, "number of failures")
	flags.StringSliceVar(&options.Kinds, "failure", options.Kinds, "kinds of failure, taken in turn: destroy, reset, platform, or warn for ten minutes of warning")
	flags.Var(newSecondsValue(&options.CheckpointIntervalSeconds), "checkpoint-interval", "interval that each job requests (default: chosen by the scheduler, or 10m with --time-divisor)")
	flags.Var(newSecondsValue(&options.Fleet.PlatformLossMTBFSeconds), "platform-loss-mtbf", "mean time to the loss of a platform that the operator states (default: the cluster's)")
	flags.Float64Var(&options.TimeScale, "time-divisor", options.TimeScale, "divide every time by this")
	flags.Float64Var(&options.ByteScale, "byte-divisor", options.ByteScale, "divide every size by this")
	setScenarioWriter(command, &options.Fleet, func([]string) (scenario.Scenario, error) { return scenario.GenerateFailures(options) })
	return command
}
