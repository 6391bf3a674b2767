package main

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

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
	outputDirectory := flags.StringP("output", "o", "", "empty or new `directory` to write (required)")
	extraHosts := flags.StringSlice("host", nil, "further DNS `names` or IP addresses for every server's certificate, such as a load balancer's")
	flags.IntVar(&options.ShardCount, "shards", 1, "number of shards")
	flags.StringSliceVar(&options.Platforms, "platforms", nil, "`names` of platforms to spread over the shards now")
	flags.IntVar(&options.ReplicaCount, "replicas", 0, "replicas of each shard (default: one on each server, up to 5)")
	flags.Var(newDurationValue(&options.CertificateLifetime), "certificate-lifetime", "lifetime of nodes' certificates (default: 90d)")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		servers, err := parseServers(arguments)
		if err != nil {
			return err
		}
		for _, server := range servers {
			options.Servers = append(options.Servers, provision.Server{Name: server.Name, Address: server.Address, ExtraHosts: *extraHosts})
		}
		configPath, err := provision.InitializeInDirectory(*outputDirectory, options)
		return printResponse(command, map[string]string{"config": configPath}, err, func(rows *table) {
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

// parseServers parses arguments of the form NAME=HOST:PORT.
func parseServers(arguments []string) ([]*directorypb.Server, error) {
	parsed := directory.Directory{Directory: &directorypb.Directory{}}
	for _, argument := range arguments {
		name, address, hasAddress := strings.Cut(argument, "=")
		if !hasAddress {
			return nil, newUsageError("server %q must have the form NAME=HOST:PORT", argument)
		}
		if err := parsed.AddServer(name, address); err != nil {
			return nil, exitError{err, exitUsage}
		}
	}
	return parsed.Servers, nil
}
