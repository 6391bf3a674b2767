package main

import (
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/textfile"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

// maxTokenFileBytes is above the join token of an agent with the most cells.
const maxTokenFileBytes = 1 << 20

// addCredentialsFlag adds the required flag --credentials-dir.
func addCredentialsFlag(command *cobra.Command, usage string) *string {
	path := command.Flags().String("credentials-dir", "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired("credentials-dir"))
	return path
}

func newJoinTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "join-token server|agent|hardware NAME", Short: "Print a token with which one node obtains its credentials", Args: cobra.ExactArgs(2),
		Example: "  umbra cluster join-token agent p0-c0\n  umbra cluster join-token server d --address 10.0.0.4:7443",
	}
	request, flags := &umbrav1.CreateJoinTokenRequest{}, command.Flags()
	var lifetime time.Duration
	flags.StringVar(&request.Address, "address", "", "`host:port` of a server")
	flags.StringSliceVar(&request.Cells, "cells", nil, "`cells` of an agent (default: NAME)")
	flags.StringSliceVar(&request.Hosts, "host", nil, "further DNS `names` or IP addresses of a server or a hardware adapter")
	flags.Var(newDurationValue(&lifetime), "lifetime", "time within which the token must be used (default: 1h)")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) (err error) {
		if request.Role, err = parseEnum[umbrav1.NodeRole]("the role", arguments[0]); err != nil {
			return err
		}
		request.Name, request.Lifetime = arguments[1], durationpb.New(lifetime)
		response, err := cluster.Cluster.CreateJoinToken(command.Context(), request)
		return printOutcome(command, response, err, "%s", response.GetToken())
	})
	return command
}

func newJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "join", Short: "Redeem the join token on standard input, and write this node's credentials", Args: cobra.NoArgs,
		Example: "  umbra cluster join-token agent p0-c0 | ssh p0-c0 umbra cluster join --credentials-dir /var/lib/umbra/credentials",
	}
	credentialsDirectory := addCredentialsFlag(command, "empty or new `directory` to write")
	command.RunE = func(command *cobra.Command, _ []string) error {
		token, err := io.ReadAll(io.LimitReader(textfile.NewReader(command.InOrStdin()), maxTokenFileBytes))
		if err != nil {
			return err
		}
		credentials, err := enroll.Join(command.Context(), string(token), *credentialsDirectory)
		if err != nil {
			return err
		}
		return printResult(command, credentials.Identity(), func(rows *table) { rows.addRow("Joined as " + credentials.Identity().String() + ".") })
	}
	return command
}

func newRotateAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rotate-ca trust|sign|finish", Short: "Perform one step of the replacement of the certificate authority", Args: cobra.ExactArgs(1),
		Long: `Replace the certificate authority in three steps. Each rewrites the ca_file of
this configuration. Give that file to every API client between "trust" and
"sign". A step is refused until every node has completed the one before.`,
		Example: "  umbra cluster rotate-ca trust",
	}
	request := &umbrav1.RotateAuthorityRequest{}
	command.Flags().BoolVar(&request.Force, "force", false, "proceed without the nodes that are behind, which must then join again")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) (err error) {
		if request.Step, err = parseEnum[umbrav1.RotationStep]("the step", arguments[0]); err != nil {
			return err
		}
		response, err := cluster.Cluster.RotateAuthority(command.Context(), request)
		if err == nil {
			err = durable.WriteFile(cluster.config.CAFile, []byte(response.AuthoritiesPem), 0o644)
		}
		return printOutcome(command, response, err, "Completed the step %s, and rewrote %s.", arguments[0], cluster.config.CAFile)
	})
	return command
}

func newSetAddressesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-addresses HOST:PORT...", Short: "Tell a stopped agent or hardware node where the servers are, after all of them have moved", Args: cobra.MinimumNArgs(1),
		Example: "  umbra cluster set-addresses 10.0.0.4:7443 10.0.0.5:7443 --credentials-dir /var/lib/umbra-agent/credentials",
	}
	credentialsDirectory := addCredentialsFlag(command, "`directory` of the node's credentials")
	command.RunE = func(command *cobra.Command, addresses []string) error {
		for _, address := range addresses {
			if err := directory.ValidateAddress(address); err != nil {
				return exitError{err, exitUsage}
			}
		}
		credentials, err := pki.LoadCredentials(*credentialsDirectory)
		if err != nil {
			return err
		}
		if credentials.Identity().Role == pki.RoleServer {
			return newUsageError("a server gets its peers' addresses from 'umbra backup restore --servers'")
		}
		bundle := credentials.Bundle()
		bundle.ServerAddresses = addresses
		if err := credentials.Update(bundle); err != nil {
			return err
		}
		return printResult(command, map[string]any{"serverAddresses": addresses}, func(rows *table) { rows.addRow("Start " + credentials.Identity().String() + ".") })
	}
	return command
}

func newRevokeNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke-node agent|hardware NAME", Short: "Revoke the certificates issued so far to a node", Args: cobra.ExactArgs(2),
		Example: "  umbra cluster revoke-node agent p0-c0",
	}
	request := &umbrav1.RevokeNodeRequest{}
	command.Flags().BoolVar(&request.Force, "force", false, "accept a name that no server has heard from since its start")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) (err error) {
		if request.Role, err = parseEnum[umbrav1.NodeRole]("the role", arguments[0]); err != nil {
			return err
		}
		request.Name = arguments[1]
		response, err := cluster.Cluster.RevokeNode(command.Context(), request)
		return printOutcome(command, response, err, "Revoked the certificates of %s.", request.Name)
	})
	return command
}

func newRescueTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rescue-token NAME", Short: "Print an operator token for NAME, on a server's host, after the last one was lost", Args: cobra.ExactArgs(1),
		Example: "  umbra cluster rescue-token alice --credentials-dir /var/lib/umbra/credentials",
	}
	credentialsDirectory := addCredentialsFlag(command, "`directory` of a server's credentials")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := provision.OpenCluster(*credentialsDirectory)
		if err != nil {
			return err
		}
		token, err := cluster.IssueToken(auth.RoleOperator, arguments[0])
		return printOutcome(command, &umbrav1.CreateTokenResponse{Token: token}, err, "%s", token)
	}
	return command
}

func newRescueServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rescue-server NAME", Short: "Write new credentials for server NAME, on another server's host, while no quorum can let it join", Args: cobra.ExactArgs(1),
		Example: "  umbra cluster rescue-server e --credentials-dir /var/lib/umbra/credentials --output e-credentials",
	}
	credentialsDirectory := addCredentialsFlag(command, "`directory` of a surviving server's credentials")
	outputDirectory := command.Flags().String("output", "", "empty or new `directory` to write (required)")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	hosts := command.Flags().StringSlice("host", nil, "further DNS `names` or IP addresses of the server")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := provision.OpenCluster(*credentialsDirectory)
		if err != nil {
			return err
		}
		if err := cluster.ReissueServerCredentials(*outputDirectory, arguments[0], *hosts); err != nil {
			return err
		}
		return printResult(command, map[string]any{"server": arguments[0], "credentialsDirectory": *outputDirectory}, func(rows *table) {
			rows.addRow("Move " + *outputDirectory + " to the host of " + arguments[0] + ", keep no other copy, and start that server on it with an empty data directory.")
		})
	}
	return command
}
