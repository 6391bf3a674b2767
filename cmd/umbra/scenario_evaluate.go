package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/harness/evaluator"
)

func newScenarioEvaluateCommand() *cobra.Command {
	var delay time.Duration
	command := &cobra.Command{
		Use:   "evaluate FILE",
		Short: "Run the planner over a scenario in virtual time, and print its goodput",
		Long: `Run the planner over a scenario in virtual time, and print its goodput beside
the upper bound and a greedy baseline. No process is started, and fault events are ignored.`,
		Example: "  umbra scenario evaluate wave.jsonl.gz",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if delay < 0 || delay > time.Minute {
				return newUsageError("--delay is %v, expected 0 to 1m", delay)
			}
			report, err := evaluator.Evaluate(arguments[0], delay)
			if err != nil {
				return err
			}
			return printResult(command, report, func(rows *table) { addEvaluationRows(rows, report) })
		},
	}
	command.Flags().DurationVar(&delay, "delay", evaluator.DefaultDelay, "median delay of a message between the leader and an agent")
	addJSONFlag(command)
	return command
}

func addEvaluationRows(rows *table, report *evaluator.Report) {
	addNumber := func(label string, value float64) { rows.addField(label, fmt.Sprintf("%.3f", value)) }
	addNumber("Goodput", report.Goodput)
	addNumber("Greedy baseline", report.GreedyGoodput)
	rows.addRow()
	rows.addRow("SHARE OF THE POWER BUDGET")
	use := report.BudgetUse
	addNumber("Upper bound", report.Bound.WattSeconds/max(1, report.Bound.Budget))
	addNumber("Finished in time", use.Finished)
	addNumber("Drawn by unfinished tasks", use.Unfinished)
	addNumber("Reserved and not drawn", use.Padding)
	addNumber("Above the published limit", use.Unpublished)
	addNumber("Free without heat", use.HeatBound)
	addNumber("Free while tasks waited", use.Fragmented)
	addNumber("Free with no task waiting", use.Idle)
	rows.addRow()
	rows.addRow("SHARE OF REQUESTED WORK FINISHED")
	for _, shares := range []map[string]float64{report.FinishedByPriority, report.FinishedBySize} {
		for _, group := range slices.Sorted(maps.Keys(shares)) {
			addNumber(group, shares[group])
		}
	}
	addNumber("Worst-served tenant", report.WorstTenantShare)
	rows.addRow()
	rows.addRow("GUARDS")
	for _, outcome := range slices.Sorted(maps.Keys(report.FirstOutcomes)) {
		rows.addField("First "+outcome, fmt.Sprint(report.FirstOutcomes[outcome]))
	}
	addNumber("Deferrals with a reservation", report.ReservedDeferralShare)
	addNumber("Reserved windows kept", report.WindowsKeptShare)
	addNumber("Accepted tasks finished", report.AcceptedFinishShare)
	addNumber("Accepted critical tasks finished", report.CriticalFinishShare)
	rows.addField("Overdue tasks", fmt.Sprint(report.OverdueTasks))
	addNumber("Decisions a task", report.DecisionsPerTask)
	addNumber("Moves a task", report.MovesPerTask)
	addNumber("Mean seconds to start", report.MeanSecondsToStart)
	addNumber("Mean seconds of notice before a rejection", report.MeanRejectionNoticeSeconds)
	addNumber("Planner microseconds a task", report.PlannerMicrosecondsPerTask)
	rows.addField("Fault events ignored", fmt.Sprint(report.IgnoredFaults))
}
