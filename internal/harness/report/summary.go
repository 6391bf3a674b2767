package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/base/units"
	"github.com/kobalt-orbital/umbra/internal/harness/quality"
	"github.com/kobalt-orbital/umbra/internal/history"
)

const (
	maxPrintedFindingsPerRule = 3
	maxPrintedLimitSteps      = 4
)

// Promises states each promise in a line, in order.
var Promises = []struct{ Name, Summary string }{
	{"P1", "every task has one current, reasoned decision"},
	{"P2", "reservations and draw stay within the limits"},
	{"P3", "one instance commits, and no checkpoint is lost"},
	{"P4", "no deferred task waits past its deadline"},
	{"P5", "no server contradicts another"},
}

// VerdictHeld is the verdict on a promise without a violation in a complete history.
const VerdictHeld = "held"

// GetVerdict returns the result of a promise, in words.
func (r *Report) GetVerdict(promise string) string {
	violationCount := 0
	for rule, count := range r.FindingCounts {
		if rule.GetPromise() == promise {
			violationCount += count
		}
	}
	if violationCount > 0 {
		return fmt.Sprintf("VIOLATED %d times", violationCount)
	} else if r.FindingCounts[history.RuleIncompleteHistory] > 0 {
		return "unknown"
	}
	return VerdictHeld
}

// WriteSummary prints the main figures, the result of each promise, and the first findings.
func (r *Report) WriteSummary(output io.Writer) {
	printRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(output, "%-12s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	latency := r.DecisionLatency
	printRow("Requests", "%d (%d unanswered, %d refused): %s", r.Requests, r.Unanswered, r.Refused, FormatCounts(r.FirstOutcomes))
	printRow("At the end", "%s", FormatCounts(r.FinalStates))
	printRow("Latency", "p50 %s, p99 %s, worst 10 s p99 %s, max %s; longest gap in answers %s", FormatMilliseconds(&latency.P50),
		FormatMilliseconds(&latency.P99), FormatMilliseconds(&latency.WorstWindowP99), FormatMilliseconds(&latency.Max), FormatMilliseconds(new(r.MaxUnavailableSeconds*1000)))
	printRow("Goodput", "%s of the bound; finished %s of accepted and %s of accepted critical tasks; kept %s of windows",
		formatShare(r.Goodput), formatShare(r.AcceptedFinishShare), formatShare(r.CriticalFinishShare), formatShare(r.WindowsKeptShare))
	var classes []string
	for _, priority := range slices.Sorted(maps.Keys(r.GoodputByPriority)) {
		classes = append(classes, formatShare(r.GoodputByPriority[priority].Share)+" of "+strings.ToLower(strings.TrimPrefix(priority, "PRIORITY_")))
	}
	printRow("Finished", "%s work; %s of small tenants' standard work", strings.Join(classes, ", "), formatCounted(r.SmallTenantWork))
	printRow("Estimates", "%s of estimated starts were accurate; %s of rejected tasks were warned at once; %s of warnings were right",
		formatCounted(r.AccurateEstimates), formatCounted(r.WarnedRejections), formatCounted(r.CorrectWarnings))
	for _, step := range r.LimitSteps[:min(len(r.LimitSteps), maxPrintedLimitSteps)] {
		if step.IsCut && step.CommitMilliseconds != nil && *step.CommitMilliseconds == 0 {
			printRow("Cut", "at %.6g s on %d cells: committed in advance, draw within the limit in %s", step.At, step.Cells, FormatMilliseconds(step.MeterMilliseconds))
		} else if step.IsCut {
			printRow("Cut", "at %.6g s on %d cells: commit acknowledged in %s and watched in %s, draw within the limit in %s",
				step.At, step.Cells,
				FormatMilliseconds(step.AcknowledgedMilliseconds), FormatMilliseconds(step.CommitMilliseconds), FormatMilliseconds(step.MeterMilliseconds))
		} else if step.FillSeconds != nil {
			printRow("Opening", "at %.6g s on %d cells: 90%% in use after %g s", step.At, step.Cells, *step.FillSeconds)
		}
	}
	for _, evacuation := range r.Evacuations {
		printRow("Evacuation", "%s: %d of %d jobs saved in %.2f s (wire time %.2f s), %s sent (%s before), longest pause %.2f s",
			evacuation.Cell, evacuation.SavedJobs, evacuation.Jobs, evacuation.Seconds, evacuation.WireSeconds,
			units.FormatBytes(evacuation.BytesSent), units.FormatBytes(evacuation.BytesSentBefore), evacuation.MaxPauseSeconds)
	}
	if r.PSSBytes > 0 {
		printRow("Memory", "%.2f GiB (PSS)", float64(r.PSSBytes)/(1<<30))
	}
	for _, promise := range Promises {
		printRow(promise.Name, "%s: %s", r.GetVerdict(promise.Name), promise.Summary)
	}
	r.WriteFindings(output)
}

// WriteFindings prints the first findings of each rule.
func (r *Report) WriteFindings(output io.Writer) {
	printedCounts := map[history.Rule]int{}
	for _, finding := range slices.Concat(r.Violations, r.Anomalies) {
		printedCounts[finding.Rule]++
		if printedCounts[finding.Rule] <= maxPrintedFindingsPerRule {
			fmt.Fprintf(output, "  [%d of %d] %s\n", printedCounts[finding.Rule], r.FindingCounts[finding.Rule], finding)
		}
	}
}

// FormatCounts lists counts that are keyed by the API's enum names, largest first.
func FormatCounts(counts map[string]int) string {
	names := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(names, func(a, b string) int { return counts[b] - counts[a] })
	for index, name := range names {
		words := strings.ReplaceAll(strings.TrimPrefix(strings.TrimPrefix(name, "OUTCOME_"), "TASK_STATE_"), "_", " ")
		names[index] = fmt.Sprintf("%d %s", counts[name], strings.ToLower(words))
	}
	return strings.Join(names, ", ")
}

// FormatMilliseconds formats a time that may be nil or Infinite.
func FormatMilliseconds(milliseconds *float64) string {
	if milliseconds == nil || *milliseconds == Infinite {
		return "infinite time"
	}
	return fmt.Sprintf("%.1f ms", *milliseconds)
}

func formatCounted(share quality.Share) string {
	if share.Count == 0 {
		return formatShare(nil)
	}
	return formatShare(&share.Share)
}

func formatShare(share *float64) string {
	if share == nil {
		return "n/a"
	}
	return fmt.Sprintf("%.1f%%", 100**share)
}
