package main

import (
	"cmp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "token", Short: "Create, list and revoke API tokens",
		Example: "  umbra token create approver alice --lifetime 90d\n  umbra token list",
	}
	addClientFlags(command)
	return command
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create tenant|approver|publisher|operator|monitor NAME", Short: "Print a new token for a tenant or a named holder", Args: cobra.ExactArgs(2),
		Example: "  umbra token create approver alice --lifetime 90d",
	}
	var lifetime time.Duration
	command.Flags().Var(newDurationValue(&lifetime), "lifetime", "lifetime of the token (default: unlimited)")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		role, err := parseEnumArgument[umbrav1.Role]("the role", arguments[0])
		if err != nil {
			return err
		}
		request := &umbrav1.CreateTokenRequest{Role: role, Name: arguments[1], Lifetime: durationpb.New(lifetime)}
		if role == umbrav1.Role_ROLE_TENANT {
			request.Tenant = arguments[1]
		}
		response, err := cluster.Tokens.CreateToken(command.Context(), request)
		return printOutcome(command, response, err, "%s", response.GetToken())
	})
	return command
}

var tokenHeaders = []any{"ID", "ROLE", "NAME", "CREATED", "EXPIRES"}

func formatTokenRow(info *umbrav1.TokenInfo) []any {
	expiry := cmp.Or(formatTime(info.ExpiresAt), "never")
	if info.Revoked {
		expiry = "revoked"
	}
	return []any{info.Id, strings.ToLower(formatEnum(info.Role)), info.Name, formatTime(info.CreatedAt), expiry}
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the tokens that this command and 'tenant create' issued", Args: cobra.NoArgs,
		Example: "  umbra token list --tenant korin-survey",
	}
	tenant := command.Flags().String("tenant", "", "list only this tenant's tokens")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
		return printList(command, cluster.ListTokens(command.Context(), *tenant), tokenHeaders, formatTokenRow)
	})
	return command
}

func newTokenShowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show", Short: "Describe the token in use", Args: cobra.NoArgs,
		Example: "  UMBRA_TOKEN=$(cat leaked-token) umbra token show",
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
			response, err := cluster.Tokens.GetIdentity(command.Context(), &umbrav1.GetIdentityRequest{})
			if err != nil {
				return err
			}
			return printResult(command, response.Info, func(rows *table) {
				rows.addRow(tokenHeaders...)
				rows.addRow(formatTokenRow(response.Info)...)
			})
		}),
	}
}

func newTokenRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "revoke ID", Short: "Revoke an API token or a join token", Args: cobra.ExactArgs(1),
		Example: "  umbra token revoke 3kxq7m2hzb5wcd4t",
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Tokens.RevokeToken(command.Context(), &umbrav1.RevokeTokenRequest{Id: arguments[0]})
			return printOutcome(command, response, err, "Revoked token %s.", arguments[0])
		}),
	}
}
