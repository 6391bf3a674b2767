package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newAdmissionCommand(name, summary string, isPaused bool) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs, Example: "  umbra cluster " + name,
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
			response, err := cluster.Policy.UpdatePolicy(command.Context(), &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{AdmissionPaused: &isPaused}})
			return printOutcome(command, response, err, "Admission is %s.", formatAdmission(isPaused))
		}),
	}
}

func formatAdmission(isPaused bool) string {
	if isPaused {
		return "paused"
	}
	return "open"
}

// policyDuration is a duration field of a policy, with its flag.
type policyDuration struct {
	flagName, label string
	field           **durationpb.Duration
}

func listPolicyDurations(policy *umbrav1.Policy) []policyDuration {
	return []policyDuration{
		{"task-retention", "Retention of finished tasks", &policy.TaskRetention},
		{"object-retention", "Retention of results and artifacts", &policy.ObjectRetention},
		{"cell-timeout", "Silence that fences a cell", &policy.CellTimeout},
		{"platform-timeout", "Silence that fences a platform", &policy.PlatformTimeout},
		{"cell-reset-mtbf", "Mean time between resets of a cell", &policy.CellResetMtbf},
		{"cell-loss-mtbf", "Mean time to the loss of a cell", &policy.CellLossMtbf},
		{"platform-loss-mtbf", "Mean time to the loss of a platform", &policy.PlatformLossMtbf},
	}
}

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "policy", Short: "Show the cluster's policy, after changing what the flags name; 0 restores a default", Args: cobra.NoArgs,
		Example: "  umbra cluster policy --approval-threshold 900W --task-retention 7d",
	}
	update := &umbrav1.Policy{}
	command.Flags().Func("approval-threshold", "`power` above which a task needs approval", func(text string) error {
		watts, err := units.ParseWatts(text)
		update.ApprovalThresholdWatts = &watts
		return err
	})
	command.Flags().Func("history-limit", "`size` of one tenant's finished tasks on a shard", func(text string) error {
		byteCount, err := units.ParseBytes(text)
		update.HistoryLimitBytes = &byteCount
		return err
	})
	command.Flags().Func("webhook-origins", "the only `origins` to which webhooks go, such as https://hooks.example.com, separated by commas; \"\" for none", func(text string) error {
		update.WebhookOrigins = &umbrav1.OriginList{Origins: append(update.WebhookOrigins.GetOrigins(), strings.Fields(strings.ReplaceAll(text, ",", " "))...)}
		return nil
	})
	for _, setting := range listPolicyDurations(update) {
		command.Flags().Func(setting.flagName, strings.ToLower(setting.label)+", as a `duration`", func(text string) error {
			duration, err := units.ParseDuration(text)
			*setting.field = durationpb.New(duration)
			return err
		})
	}
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
		return updatePolicy(command, cluster, update)
	})
	return command
}

// updatePolicy applies the fields that update sets, if there are any, and prints the policy.
func updatePolicy(command *cobra.Command, cluster *connection, update *umbrav1.Policy) error {
	if proto.Size(update) > 0 {
		if _, err := cluster.Policy.UpdatePolicy(command.Context(), &umbrav1.UpdatePolicyRequest{Policy: update}); err != nil {
			return err
		}
	}
	response, err := cluster.Policy.GetPolicy(command.Context(), &umbrav1.GetPolicyRequest{})
	return printResponse(command, response, err, func(rows *table) { addPolicyRows(rows, response.Policy) })
}

func addPolicyRows(rows *table, policy *umbrav1.Policy) {
	rows.addField("Admission", formatAdmission(policy.GetAdmissionPaused()))
	threshold := "none"
	if watts := policy.GetApprovalThresholdWatts(); watts > 0 {
		threshold = units.FormatWatts(watts)
	}
	rows.addField("Approval threshold", threshold)
	rows.addField("History of a tenant on a shard", units.FormatBytes(policy.GetHistoryLimitBytes()))
	rows.addField("Origins of webhooks", strings.Join(policy.WebhookOrigins.GetOrigins(), ", "))
	for _, setting := range listPolicyDurations(policy) {
		rows.addField(setting.label, units.FormatDuration((*setting.field).AsDuration()))
	}
	rows.addRow()
	rows.addRow("DEFAULT QUOTA", "LIMIT")
	for _, row := range listQuotaRows(policy.DefaultQuota, nil) {
		rows.addRow(row.label, row.limit)
	}
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "audit", Short: "List what operators and approvers did, oldest first", Args: cobra.NoArgs,
		Example: "  umbra cluster audit --last 24h",
	}
	var period time.Duration
	command.Flags().Var(newDurationValue(&period), "last", "list only this recent period")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
		var since *timestamppb.Timestamp
		if period > 0 {
			since = timestamppb.New(time.Now().Add(-period))
		}
		return printList(command, cluster.ListAuditEntries(command.Context(), since), []any{"TIME", "ACTOR", "ACTION", "TARGET"}, func(entry *umbrav1.AuditEntry) []any {
			return []any{formatTime(entry.Time), entry.Actor, entry.Action, entry.Target}
		})
	})
	return command
}
