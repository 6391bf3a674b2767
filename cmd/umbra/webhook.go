package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func newWebhookCommand() *cobra.Command {
	return addTenantFlag(newClientGroup("webhook", "Notify a URL when tasks finish", "  umbra webhook list",
		newWebhookCreateCommand(), newWebhookListCommand(), newWebhookDeleteCommand()))
}

func newWebhookCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME URL", Short: "Post a signed event to a URL whenever a task finishes, and print the secret of the signatures", Args: cobra.ExactArgs(2),
		Example: "  umbra webhook create alerts https://hooks.example.com/umbra --state failed,rejected",
	}
	webhook := &umbrav1.Webhook{}
	states := command.Flags().StringSlice("state", nil, "only for these `states`: succeeded, failed, cancelled or rejected")
	addPairsFlag(command, &webhook.Labels, "label", "only for tasks with this label")
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) (err error) {
		webhook.Name, webhook.Url = arguments[0], arguments[1]
		if webhook.States, err = parseEnums[umbrav1.TaskState]("--state", *states); err != nil {
			return err
		}
		response, err := cluster.Webhooks.CreateWebhook(command.Context(), &umbrav1.CreateWebhookRequest{Tenant: cluster.tenant, Webhook: webhook})
		return printResponse(command, response, err, func(rows *table) {
			rows.addField("Webhook", response.Webhook.Name)
			rows.addField("URL", response.Webhook.Url)
			rows.addField("Events", describeEvents(response.Webhook))
			rows.addField("Secret", response.Secret)
		})
	})
	return command
}

func describeEvents(webhook *umbrav1.Webhook) string {
	var states []string
	for _, state := range webhook.States {
		states = append(states, strings.ToLower(formatEnum(state)))
	}
	if len(webhook.Labels) == 0 {
		return strings.Join(states, ",")
	}
	return strings.Join(states, ",") + " with " + formatLabels(webhook.Labels)
}

func newWebhookListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List webhooks, and why their deliveries fail", Example: "  umbra webhook list", Args: cobra.NoArgs,
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, _ []string) error {
			response, err := cluster.Webhooks.ListWebhooks(command.Context(), &umbrav1.ListWebhooksRequest{Tenant: cluster.tenant})
			if err != nil {
				return err
			}
			return printList(command, iterateSlice(response.Webhooks), []any{"NAME", "URL", "EVENTS", "DELIVERED", "ERROR"}, func(webhook *umbrav1.Webhook) []any {
				var failure string
				if webhook.Error != "" {
					failure = fmt.Sprintf("since %s: %s", formatTime(webhook.FailingSince), webhook.Error)
				}
				return []any{webhook.Name, webhook.Url, describeEvents(webhook), webhook.DeliveredCount, failure}
			})
		}),
	}
}

func newWebhookDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use: "delete NAME", Short: "Delete a webhook with its undelivered events", Example: "  umbra webhook delete alerts", Args: cobra.ExactArgs(1),
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Webhooks.DeleteWebhook(command.Context(), &umbrav1.DeleteWebhookRequest{Tenant: cluster.tenant, Name: arguments[0]})
			return printOutcome(command, response, err, "Deleted %s", arguments[0])
		}),
	}
}
