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
	return newClientGroup("token", "Create, list and revoke API tokens", "  umbra token create approver alice --lifetime 90d\n  umbra token list",
		newTokenCreateCommand(), newTokenListCommand(), newTokenShowCommand(), newTokenRevokeCommand(), newTokenRotateKeyCommand())
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create tenant|approver|publisher|operator|monitor NAME", Short: "Print a new token for a tenant or a named holder", Args: cobra.ExactArgs(2),
		Example: "  umbra token create approver alice --lifetime 90d",
	}
	createToken := addLifetimeFlag(command)
	command.RunE = runConnected(connectAsOperator, func(_ *cobra.Command, cluster *connection, arguments []string) error {
		role, err := parseEnum[umbrav1.Role]("the role", arguments[0])
		if err != nil {
			return err
		}
		return createToken(cluster, role, arguments[1])
	})
	return command
}

// addLifetimeFlag adds --lifetime. The returned function creates a token with that lifetime, and prints it.
func addLifetimeFlag(command *cobra.Command) (createToken func(cluster *connection, role umbrav1.Role, name string) error) {
	var lifetime time.Duration
	command.Flags().Var(newDurationValue(&lifetime), "lifetime", "lifetime of the token (default: unlimited)")
	return func(cluster *connection, role umbrav1.Role, name string) error {
		request := &umbrav1.CreateTokenRequest{Role: role, Name: name, Lifetime: durationpb.New(lifetime)}
		if role == umbrav1.Role_ROLE_TENANT {
			request.Tenant = name
		}
		response, err := cluster.Tokens.CreateToken(command.Context(), request)
		return printOutcome(command, response, err, "%s", response.GetToken())
	}
}

var tokenHeaders = []any{"ID", "ROLE", "NAME", "CREATED", "EXPIRES"}

func formatTokenRow(info *umbrav1.TokenInfo) []any {
	expiry := cmp.Or(formatTime(info.ExpiresAt), "never")
	if info.Revoked {
		expiry = "revoked"
	} else if info.Retiring {
		expiry = "when the key rotation finishes"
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
			return printResponse(command, response.GetInfo(), err, func(rows *table) {
				rows.addRow(tokenHeaders...)
				rows.addRow(formatTokenRow(response.Info)...)
			})
		}),
	}
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke ID...", Short: "Revoke API tokens or join tokens", Args: cobra.MinimumNArgs(1),
		Example: "  umbra token revoke 3kxq7m2hzb5wcd4t",
	}
	request := &umbrav1.RevokeTokenRequest{}
	command.Flags().BoolVar(&request.Force, "force", false, "accept an ID that is not in the list, such as that of the first operator token")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		request.Ids = arguments
		response, err := cluster.Tokens.RevokeToken(command.Context(), request)
		return printOutcome(command, response, err, "Revoked %s.", formatCount(len(arguments), "token"))
	})
	return command
}

func newTokenRotateKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rotate-key begin|finish", Short: "Perform one step of the replacement of the key that signs tokens", Args: cobra.ExactArgs(1),
		Long: `Replace the key that signs tokens. After "begin" a new key signs, and earlier tokens
stay valid. Give each holder a new token, and revoke the old one. "finish" invalidates
every earlier token, so run it with a new operator token.`,
		Example: "  umbra token rotate-key begin\n  UMBRA_TOKEN=$(umbra token create operator alice) umbra token rotate-key finish",
	}
	request := &umbrav1.RotateTokenKeyRequest{}
	command.Flags().BoolVar(&request.Force, "force", false, "finish although 'token list' shows valid tokens of the old key")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) (err error) {
		if request.Step, err = parseEnum[umbrav1.KeyRotationStep]("the step", arguments[0]); err != nil {
			return err
		}
		response, err := cluster.Tokens.RotateTokenKey(command.Context(), request)
		return printOutcome(command, response, err, "Completed the step %s.", arguments[0])
	})
	return command
}
