package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/auth"
	"github.com/kobalt-orbital/umbra/internal/durable"
	"github.com/kobalt-orbital/umbra/internal/enroll"
	"github.com/kobalt-orbital/umbra/internal/provision"
	"github.com/kobalt-orbital/umbra/internal/textfile"
)

// maxTokenFileBytes is above the join token of an agent with the most cells.
const maxTokenFileBytes = 1 << 20

func newClusterInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init NAME=HOST:PORT...", Short: "Create a cluster's certificate authority, servers and operator token", Args: cobra.MinimumNArgs(1),
		Long: `Create a cluster, offline and once. The output directory gets operator.json, a
client configuration with the operator's token, and for each server NAME the
directories NAME/credentials and NAME/data. Move those to the server's host, and
start every server. Five servers tolerate a restart during a failure; three do not.`,
		Example: "  umbra cluster init --output ./umbra a=10.0.0.1:7443 b=10.0.0.2:7443 c=10.0.0.3:7443",
	}
	var options provision.Options
	flags := command.Flags()
	outputDirectory := flags.String("output", "", "empty or new `directory` to write (required)")
	extraHosts := flags.StringSlice("host", nil, "further DNS `names` or IP addresses for every server's certificate, such as a load balancer's")
	flags.IntVar(&options.ShardCount, "shards", 1, "number of shards")
	flags.StringSliceVar(&options.Platforms, "platforms", nil, "`names` of platforms to spread over the shards now")
	flags.IntVar(&options.ReplicaCount, "replicas", 0, "replicas of each shard (default: one on each server, up to 5)")
	flags.Var(newDurationValue(&options.CertificateLifetime), "certificate-lifetime", "lifetime of nodes' certificates (default: 90d)")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		for _, argument := range arguments {
			name, address, hasAddress := strings.Cut(argument, "=")
			if !hasAddress {
				return newUsageError("server %q must have the form NAME=HOST:PORT", argument)
			}
			options.Servers = append(options.Servers, provision.Server{Name: name, Address: address, ExtraHosts: *extraHosts})
		}
		configPath, err := provision.InitializeInDirectory(*outputDirectory, options)
		if err != nil {
			return err
		}
		return printResult(command, map[string]string{"config": configPath}, func(rows *table) {
			rows.addRow("Start each server on its host:")
			for _, server := range options.Servers {
				base := filepath.Join(*outputDirectory, server.Name)
				rows.addRow(fmt.Sprintf("  umbra server --credentials-dir %s/credentials --data-dir %s/data", base, base))
			}
			rows.addRow("Then: umbra cluster status --config " + configPath)
		})
	}
	return command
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
		if request.Role, err = parseEnumArgument[umbrav1.NodeRole]("the role", arguments[0]); err != nil {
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
	credentialsDirectory := command.Flags().String("credentials-dir", "", "empty or new `directory` to write (required)")
	cobra.CheckErr(command.MarkFlagRequired("credentials-dir"))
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
		if request.Step, err = parseEnumArgument[umbrav1.RotationStep]("the step", arguments[0]); err != nil {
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

func newRevokeNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "revoke-node agent|hardware NAME", Short: "Revoke the certificates issued so far to a node", Args: cobra.ExactArgs(2),
		Example: "  umbra cluster revoke-node agent p0-c0",
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
			role, err := parseEnumArgument[umbrav1.NodeRole]("the role", arguments[0])
			if err != nil {
				return err
			}
			response, err := cluster.Cluster.RevokeNode(command.Context(), &umbrav1.RevokeNodeRequest{Role: role, Name: arguments[1]})
			return printOutcome(command, response, err, "Revoked the certificates of %s.", arguments[1])
		}),
	}
}

func newRescueTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rescue-token NAME", Short: "Print an operator token for NAME, on a server's host, after the last one was lost", Args: cobra.ExactArgs(1),
		Example: "  umbra cluster rescue-token alice --credentials-dir /var/lib/umbra/credentials",
	}
	credentialsDirectory := command.Flags().String("credentials-dir", "", "`directory` of a server's credentials (required)")
	cobra.CheckErr(command.MarkFlagRequired("credentials-dir"))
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
