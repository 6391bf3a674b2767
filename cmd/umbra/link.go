package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/textfile"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newLinkCommand() *cobra.Command {
	return newClientGroup("link", "Plan when platforms are in contact", "  umbra link import contacts.csv\n  umbra link list",
		newLinkSetCommand(), newLinkImportCommand(), newLinkListCommand())
}

func newLinkSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set PLATFORM", Short: "Replace a platform's link plan, or remove it if no flag is given",
		Example: "  umbra link set p0 --ground-link 10m=0,100m=1Gb/s", Args: cobra.ExactArgs(1),
	}
	request := &umbrav1.SetLinkPlanRequest{}
	command.Flags().Var(newLinkStepsValue(&request.GroundLink), "ground-link", "comma-separated steps START=RATE of the ground link; a rate of 0 is a gap")
	command.Flags().Var(newLinkStepsValue(&request.Crosslink), "crosslink", "the same for the link to other platforms")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		request.Platform = arguments[0]
		response, err := cluster.Fleet.SetLinkPlan(command.Context(), request)
		return printOutcome(command, response, err, "Replaced the link plan of %s.", request.Platform)
	})
	return command
}

// newLinkStepsValue returns a flag that appends to target.
func newLinkStepsValue(target *[]*umbrav1.LinkStep) pflag.Value {
	now := time.Now()
	parse := func(text string) (string, error) {
		for stepText := range strings.SplitSeq(text, ",") {
			startText, rateText, isPair := strings.Cut(stepText, "=")
			if !isPair {
				return "", fmt.Errorf("step is %q, expected START=RATE", stepText)
			}
			start, err := units.ParseTime(startText, now)
			if err != nil {
				return "", err
			}
			rate, err := parseLinkRate(rateText)
			if err != nil {
				return "", err
			}
			*target = append(*target, &umbrav1.LinkStep{Start: timestamppb.New(start), BitsPerSecond: rate})
		}
		return text, nil
	}
	return parsedValue[string]{new(string), "steps", parse, strings.TrimSpace}
}

func parseLinkRate(text string) (int64, error) {
	const maxBitsPerSecond = 1e13
	rate, err := units.ParseBitRate(text)
	if err == nil && (rate < 0 || rate > maxBitsPerSecond) {
		err = fmt.Errorf("rate is %q, expected 0 to %s", text, units.FormatBitRate(maxBitsPerSecond))
	}
	return int64(math.Ceil(rate)), err
}

func newLinkImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import FILE", Short: "Plan links from a CSV of contacts with the columns platform, start, end and rate",
		Example: "  umbra link import contacts.csv", Args: cobra.ExactArgs(1),
	}
	isCrosslink := command.Flags().Bool("crosslink", false, "the contacts are those of the crosslinks, not of the ground links")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		file, err := textfile.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		now := time.Now()
		steps, err := readContacts(file, now)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		// Every plan is read first, so that an unknown platform changes none.
		result := &umbrav1.ListLinkPlansResponse{}
		for _, platform := range slices.Sorted(maps.Keys(steps)) {
			page, err := cluster.Fleet.ListLinkPlans(command.Context(), &umbrav1.ListLinkPlansRequest{Platform: platform})
			if err != nil {
				return err
			}
			result.Plans = append(result.Plans, page.Plans...)
		}
		for _, plan := range result.Plans {
			if *isCrosslink {
				plan.Crosslink = keepPresentContact(plan.Crosslink, steps[plan.Platform], now)
			} else {
				plan.GroundLink = keepPresentContact(plan.GroundLink, steps[plan.Platform], now)
			}
			if _, err := cluster.Fleet.SetLinkPlan(command.Context(), &umbrav1.SetLinkPlanRequest{Platform: plan.Platform, GroundLink: plan.GroundLink, Crosslink: plan.Crosslink}); err != nil {
				return err
			}
		}
		return printOutcome(command, result, nil, "Imported the contacts of %s.", formatCount(len(steps), "platform"))
	})
	return command
}

func newLinkListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the planned state of each platform's links; --json prints every step", Example: "  umbra link list --platform p0", Args: cobra.NoArgs}
	platform := command.Flags().String("platform", "", "only the platform with this `name`")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
		now := time.Now()
		return printList(command, cluster.ListLinkPlans(command.Context(), *platform), []any{"PLATFORM", "GROUND LINK", "CROSSLINK"}, func(plan *umbrav1.LinkPlan) []any {
			groundLink := describeLink(plan.GroundLink, now)
			if gap := plan.EstimatedGap; gap.GetEnd().AsTime().After(now) {
				groundLink += fmt.Sprintf("; a gap is estimated from %s to %s", formatTimeFrom(gap.Start, now), formatTimeFrom(gap.End, now))
			}
			return []any{plan.Platform, groundLink, describeLink(plan.Crosslink, now)}
		})
	})
	return command
}

// describeLink returns the step that holds at now, and its end.
func describeLink(steps []*umbrav1.LinkStep, now time.Time) string {
	if len(steps) == 0 {
		return "no plan"
	}
	state := "up"
	for _, step := range steps {
		switch {
		case step.Start.AsTime().After(now):
			return state + " until " + formatTimeFrom(step.Start, now)
		case step.BitsPerSecond == 0:
			state = "out of contact"
		default:
			state = units.FormatBitRate(float64(step.BitsPerSecond))
		}
	}
	return state + " indefinitely"
}

// addContactWarning says so if the cell of task is silent, which changes no committed decision. The task is shown even if the planner is too busy to tell.
func addContactWarning(ctx context.Context, cluster *connection, rows *table, task *umbrav1.Task) {
	if task.Cell == "" || task.FinishedAt != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	response, _ := cluster.Tasks.ExplainTask(ctx, &umbrav1.ExplainTaskRequest{Tenant: cluster.tenant, RequestId: task.RequestId})
	if reason := response.GetOutlook().GetReason(); reason.GetCode() == umbrav1.ReasonCode_REASON_CODE_CELL_UNREACHABLE {
		rows.addField("Warning", reason.Message)
	}
}
