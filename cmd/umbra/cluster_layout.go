package main

import (
	"context"
	"log/slog"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/server"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
)

func newSetReplicasCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-replicas SERVER...", Short: "Move a shard to these servers while it serves, and wait until that is done", Args: cobra.MinimumNArgs(1),
		Example: "  umbra cluster set-replicas a b c d e --shard 0",
	}
	shard := command.Flags().Uint32("shard", 0, "the shard's `number`")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		err := cluster.SetReplicas(command.Context(), *shard, arguments)
		return printOutcome(command, &umbrav1.SetReplicasResponse{}, err, "Shard %d is on %s.", *shard, strings.Join(arguments, ", "))
	})
	return command
}

func newRemoveServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove-server SERVER", Short: "Move a server's replicas elsewhere, remove it, and revoke its certificate", Args: cobra.ExactArgs(1),
		Long: `Remove a server, which may be dead. Each of its replicas moves to --successor, or
to the server with the fewest replicas. To continue with one replica fewer, which
tolerates fewer failures, run "umbra cluster set-replicas" first.`,
		Example: "  umbra cluster remove-server a --successor d",
	}
	successor := command.Flags().String("successor", "", "`server` that takes over every replica")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		err := cluster.RemoveServer(command.Context(), arguments[0], *successor)
		return printOutcome(command, &umbrav1.RemoveServerResponse{}, err, "Removed %s.", arguments[0])
	})
	return command
}

func newAddShardCommand() *cobra.Command {
	return &cobra.Command{
		Use: "add-shard NUMBER [SERVER...]", Short: "Create the next shard, for add-platform to give two or more platforms", Args: cobra.MinimumNArgs(1),
		Example: "  umbra cluster add-shard 1 d e f",
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
			shard, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return newUsageError("NUMBER is %q, expected the number of the new shard", arguments[0])
			}
			response, err := cluster.Cluster.AddShard(command.Context(), &umbrav1.AddShardRequest{Shard: uint32(shard), Servers: arguments[1:]})
			return printOutcome(command, response, err, "Shard %d is on %s.", shard, strings.Join(response.GetServers(), ", "))
		}),
	}
}

func newRebalanceCommand() *cobra.Command {
	return &cobra.Command{
		Use: "rebalance", Short: "Divide new requests among the shards in proportion to their platforms, and wait until that is done", Args: cobra.NoArgs,
		Example: "  umbra cluster add-shard 1 d e f\n  umbra cluster add-platform p40 --shard 1\n  umbra cluster add-platform p41 --shard 1\n  umbra cluster rebalance",
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
			response, err := cluster.RebalanceSlots(command.Context())
			return printOutcome(command, response, err, "Moved %s.", formatCount(int(response.GetMovingSlotCount()), "slot"))
		}),
	}
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "recover", Short: "Make a stopped server the only voter of a shard that has lost its quorum for good", Args: cobra.NoArgs,
		Long: `Force a shard's recovery from the newer of one replica and the archive. Decisions
that both lack are lost, so pass --archive if you have one, and choose the replica
with the highest lastTerm, and then lastIndex, in "umbra cluster status --json".
Stop the continuous backup and every server that has a replica of the shard, run
this, start this server, and only then start or replace the others. As after a
restore, the agents keep their data until "umbra backup report" and "umbra backup finish".`,
		Example: "  umbra cluster recover --shard 0 --archive archive --accept-data-loss --credentials-dir /var/lib/umbra/credentials --data-dir /var/lib/umbra/data",
	}
	var config server.Config
	addServerDirectoryFlags(command, &config)
	shard := command.Flags().Uint32("shard", 0, "the shard's `number`")
	archivePath := command.Flags().String("archive", "", "`path` of the archive or a backup, which is used if the replica is older, empty or missing")
	isAccepted := command.Flags().Bool("accept-data-loss", false, "confirm that acknowledged decisions may be lost (required)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isAccepted {
			return newUsageError("a forced recovery may lose acknowledged decisions; pass --accept-data-loss to proceed")
		}
		config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
		usesArchive, err := recoverShard(command.Context(), config, *shard, *archivePath)
		origin := "its own replica"
		if usesArchive {
			origin = "the archive"
		}
		return printOutcome(command, &umbrav1.ShardStatus{Shard: *shard}, err, "This server is now the only voter of shard %d, with the commits of %s. Start it.", *shard, origin)
	}
	return command
}

// recoverShard uses no archive if archivePath is empty.
func recoverShard(ctx context.Context, config server.Config, shardID uint32, archivePath string) (usesArchive bool, _ error) {
	if archivePath == "" {
		return false, server.RecoverShard(ctx, config, shardID)
	}
	file, err := backup.Open(archivePath)
	if err != nil {
		return false, err
	}
	defer file.Close()
	return server.RecoverShardWithArchive(ctx, config, shardID, file)
}

func newAddPlatformCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add-platform PLATFORM", Short: "Assign a platform to a shard before its agents first connect", Args: cobra.ExactArgs(1),
		Example: "  umbra cluster add-platform p40 --shard 1",
	}
	shard := command.Flags().Uint32("shard", 0, "the shard's `number` (default: of those with platforms, the one with the fewest)")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		request := &umbrav1.AddPlatformRequest{Platform: arguments[0]}
		if command.Flags().Changed("shard") {
			request.Shard = shard
		}
		response, err := cluster.Cluster.AddPlatform(command.Context(), request)
		return printOutcome(command, response, err, "Platform %s belongs to shard %d.", arguments[0], response.GetShard())
	})
	return command
}

func newDrainPlatformCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "drain-platform PLATFORM", Short: "Move every job and copy off a platform's cells", Args: cobra.ExactArgs(1),
		Example: "  umbra cluster drain-platform p3\n  umbra cell list --platform p3",
	}
	request := &umbrav1.DrainPlatformRequest{}
	command.Flags().BoolVar(&request.Restore, "restore", false, "return every cell to service instead, also one that was cordoned or drained on its own")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		request.Platform = arguments[0]
		response, err := cluster.Cluster.DrainPlatform(command.Context(), request)
		verb := "Draining"
		if request.Restore {
			verb = "Restored"
		}
		return printOutcome(command, response, err, "%s %s.", verb, formatCount(len(response.GetCells()), "cell"))
	})
	return command
}

func newRetirePlatformCommand() *cobra.Command {
	request := &umbrav1.RetirePlatformRequest{}
	command := &cobra.Command{
		Use: "retire-platform PLATFORM", Short: "Forget a drained platform whose agents and telemetry have stopped", Args: cobra.ExactArgs(1),
		Example: "  umbra cluster retire-platform p3",
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
			request.Platform = arguments[0]
			response, err := cluster.Cluster.RetirePlatform(command.Context(), request)
			return printOutcome(command, response, err, "Retired %s.", arguments[0])
		}),
	}
	addDiscardStagedFilesFlag(command, &request.DiscardStagedFiles)
	return command
}
