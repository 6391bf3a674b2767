package main

import (
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/server"
	"github.com/kobalt-orbital/umbra/internal/server/gctune"
)

// heapSampleBytes spaces the samples of the heap profile. The default costs a busy shard's loop 2%.
const heapSampleBytes = 4 << 20

func newServerCommand() *cobra.Command {
	var config server.Config
	var faultSocket string
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "server",
		Short: "Run a server: replicate the ledger, plan, and serve the API",
		Long: `Run a server. Its name, its address and its peers come from the credentials
directory, which "umbra cluster init" or "umbra cluster join" creates. With an
empty data directory, it fetches its replicas from its peers.

On SIGTERM it hands over leadership and finishes the calls in progress. Logs are
JSON lines on standard error.`,
		Example: "  umbra server --credentials-dir /var/lib/umbra/credentials --data-dir /var/lib/umbra/data",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.Logger = newServiceLogger(command, logLevel)
			config.Metrics = prometheus.NewRegistry()
			injector, err := openFaultSocket(faultSocket, config.Logger, config.Metrics)
			if err != nil {
				return err
			}
			defer injector.Close()
			config.Dial, config.Listen = injector.DialContext, injector.ListenNetwork
			config.Now, config.FS = injector.Now, injector.WrapFS(vfs.Default)
			runtime.MemProfileRate = heapSampleBytes
			go gctune.Tune(command.Context())
			running, err := server.Start(config)
			if err != nil {
				return err
			}
			<-command.Context().Done()
			return running.Shutdown()
		},
	}
	addServerDirectoryFlags(command, &config)
	flags := command.Flags()
	flags.StringVar(&config.ListenAddress, "listen", "", "`host:port` to listen on (default: the server's address in the cluster)")
	flags.Var(newBytesValue(&config.FeedBytes), "watch-history", "size of each shard's past commits from which a watch can resume (default: 512MiB)")
	addFaultSocketFlag(command, &faultSocket)
	addLogLevelFlag(command, &logLevel)
	return command
}

func addLogLevelFlag(command *cobra.Command, level *slog.Level) {
	command.Flags().TextVar(level, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
}

func addServerDirectoryFlags(command *cobra.Command, config *server.Config) {
	command.Flags().StringVar(&config.CredentialsDirectory, "credentials-dir", "", "`directory` of the server's credentials (required)")
	command.Flags().StringVar(&config.DataDirectory, "data-dir", "", "`directory` of the server's replicas (required)")
	cobra.CheckErr(command.MarkFlagRequired("credentials-dir"))
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
}
