package main

import (
	"fmt"
	"maps"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/harness/evaluator"
)

func newScenarioEvaluateCommand() *cobra.Command {
	var options evaluator.Options
	var profilePath string
	var copyRatios []string
	command := &cobra.Command{
		Use:   "evaluate FILE",
		Short: "Run the planner over a scenario in virtual time, and print its goodput",
		Long: `Run the planner over a scenario in virtual time, and print its goodput beside
the upper bound and a greedy baseline. It also prints the run time that failures cost jobs with state. No process
is started, and the only faults that count are those that kill or wipe cells.`,
		Example: "  umbra scenario evaluate wave.jsonl.gz",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Delay < 0 || options.Delay > time.Minute {
				return newUsageError("--delay is %v, expected 0 to 1m", options.Delay)
			}
			for _, text := range copyRatios {
				ratio, err := evaluator.ParseCopyRatio(text)
				if err != nil {
					return newUsageError("--copy-ratios: %v", err)
				}
				options.CopyRatios = append(options.CopyRatios, ratio)
			}
			if profilePath != "" {
				stopProfile, err := startCPUProfile(profilePath)
				if err != nil {
					return err
				}
				defer stopProfile()
			}
			report, err := evaluator.Evaluate(command.Context(), arguments[0], options)
			return printResponse(command, report, err, func(rows *table) { addEvaluationRows(rows, report) })
		},
	}
	command.Flags().DurationVar(&options.Delay, "delay", evaluator.DefaultDelay, "median delay of a message between the leader and an agent")
	command.Flags().BoolVar(&options.SkipsGreedy, "no-greedy", false, "leave out the greedy baseline, which is slow with a large backlog")
	command.Flags().StringSliceVar(&copyRatios, "copy-ratios", nil, "`FULL:DELTA` for each kind of state: bytes sent per byte of a first copy, and per rewritten byte (default: 1:1)")
	command.Flags().StringVar(&profilePath, "cpu-profile", "", "write a CPU profile to this `file`")
	addJSONFlag(command)
	return command
}

func startCPUProfile(path string) (stop func(), err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return func() {
		pprof.StopCPUProfile()
		_ = file.Close() // A truncated profile is refused when it is read.
	}, pprof.StartCPUProfile(file)
}

func addEvaluationRows(rows *table, report *evaluator.Report) {
	addNumber := func(label string, value float64) { rows.addField(label, fmt.Sprintf("%.3f", value)) }
	addNumber("Goodput", report.Goodput)
	if report.GreedyGoodput > 0 {
		addNumber("Greedy baseline", report.GreedyGoodput)
	}
	rows.addRow()
	rows.addRow("SHARE OF THE POWER BUDGET")
	use := report.BudgetUse
	addNumber("Upper bound", report.Bound.WattSeconds/max(1, report.Bound.Budget))
	addNumber("Upper bound with contacts", report.Bound.WithContacts/max(1, report.Bound.Budget))
	addNumber("Finished in time", use.Finished)
	addNumber("Drawn by unfinished tasks", use.Unfinished)
	addNumber("Reserved and not drawn", use.Padding)
	addNumber("Above the published limit", use.Unpublished)
	addNumber("Free without heat", use.HeatBound)
	addNumber("Free while tasks waited", use.Fragmented)
	addNumber("Free with no task waiting", use.Idle)
	rows.addRow()
	rows.addRow("SHARE OF THE TRUE WORK FINISHED")
	for _, shares := range []map[string]float64{report.FinishedByPriority, report.FinishedBySize} {
		for _, group := range slices.Sorted(maps.Keys(shares)) {
			addNumber(group, shares[group])
		}
	}
	addNumber("Worst-served tenant", report.WorstTenantShare)
	addNumber("Standard work of small tenants", report.SmallTenantWork.Share)
	addNumber("Worst-served small tenant", report.WorstSmallTenant.Share)
	rows.addRow()
	addLostWorkRows(rows, &report.LostWork)
	rows.addRow("GUARDS")
	for _, outcome := range slices.Sorted(maps.Keys(report.FirstOutcomes)) {
		rows.addField("First "+outcome, fmt.Sprint(report.FirstOutcomes[outcome]))
	}
	addNumber("Deferrals with a reservation", report.ReservedDeferralShare)
	addNumber("Reserved windows kept", report.WindowsKeptShare)
	addNumber("Accurate estimated windows", report.AccurateEstimates.Share)
	addNumber("Rejections warned of at once", report.WarnedRejections.Share)
	addNumber("Correct warnings", report.CorrectWarnings.Share)
	addNumber("Complete pipelines", report.CompletePipelines.Share)
	addNumber("Finished work in complete pipelines", report.UsefulWork.Share)
	addNumber("Started underdeclared jobs finished", report.FinishedUnderdeclared.Share)
	addNumber("Accepted tasks finished", report.AcceptedFinishShare)
	addNumber("Accepted critical tasks finished", report.CriticalFinishShare)
	rows.addField("Overdue tasks", fmt.Sprint(report.OverdueTasks))
	addNumber("Decisions a task", report.DecisionsPerTask)
	addNumber("Transactions a task", report.TransactionsPerTask)
	rows.addField("Largest backlog", fmt.Sprint(report.MaxBacklog))
	addNumber("Moves a task", report.MovesPerTask)
	addNumber("Mean seconds to start", report.MeanSecondsToStart)
	addNumber("Mean seconds of notice before a rejection", report.MeanRejectionNoticeSeconds)
	addNumber("Planner microseconds a task", report.PlannerMicrosecondsPerTask)
	addNumber("Planner cores in the busiest 10 s", report.PeakPlannerCores)
	rows.addField("Fault events ignored", fmt.Sprint(report.IgnoredFaults))
}

func addLostWorkRows(rows *table, lost *evaluator.LostWork) {
	rows.addRow("MINUTES OF RUN TIME LOST BY A JOB WITH STATE")
	for _, kind := range slices.Sorted(maps.Keys(lost.Failures)) {
		loss := lost.Failures[kind]
		rows.addField("Failure "+kind, fmt.Sprintf("%.1f (%d jobs, %.0f%% lost nothing)", loss.MeanSeconds/60, loss.JobCount, 100*loss.SavedShare))
	}
	rows.addField("At risk in a reset", fmt.Sprintf("%.1f", lost.ResetExposureSeconds/60))
	rows.addField("At risk with the cell", fmt.Sprintf("%.1f", lost.CellExposureSeconds/60))
	rows.addField("At risk with the platform", fmt.Sprintf("%.1f", lost.PlatformExposureSeconds/60))
	rows.addField("Backplane use", fmt.Sprintf("%.3f", lost.BackplaneUse))
	if lost.WarningLinkUse > 0 {
		rows.addField("Link use of a warned cell", fmt.Sprintf("%.3f", lost.WarningLinkUse))
	}
	rows.addRow()
}
