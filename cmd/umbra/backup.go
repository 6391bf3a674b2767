package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/server"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
)

func newBackupCommand() *cobra.Command {
	return newClientGroup("backup", "Back up, verify and restore the ledger", "  umbra backup create ledger.backup",
		newBackupCreateCommand(), newBackupVerifyCommand(), newBackupRestoreCommand(), newBackupReportCommand(), newBackupFinishCommand())
}

func newBackupCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create PATH", Short: "Copy every shard into a file, or continuously into an archive", Args: cobra.ExactArgs(1),
		Long: `Copy every shard into the file PATH, which is replaced only by a complete and verified backup.
With --follow, PATH is a directory, which also gets every later commit until the command is stopped.
Either holds the cluster's signing keys, so protect it like a server's credentials.`,
		Example: `  umbra backup create ledger.backup
  umbra backup create --follow /var/lib/umbra-backup/archive`,
	}
	follows := command.Flags().Bool("follow", false, "keep running, and archive each commit within a second")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		path := arguments[0]
		if *follows {
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return backup.Archiver{LoadConfig: newConfigReloader(command, cluster), Directory: path, Logger: logger, MinSegmentBytes: backup.DefaultMinSegmentBytes}.Run(command.Context())
		}
		summaries, err := backup.Create(command.Context(), cluster.Client, path, filepath.Dir(path))
		return printBackupSummaries(command, summaries, err)
	})
	return command
}

// newConfigReloader returns a function that reads the configuration of cluster again, with the operator's token as its only one.
func newConfigReloader(command *cobra.Command, cluster *connection) func() (*client.Config, error) {
	return func() (*client.Config, error) {
		config := cluster.config
		// A pipe can be read only once.
		if info, err := os.Stat(getFlagOrEnvironment(command, "config", "UMBRA_CONFIG")); err == nil && info.Mode().IsRegular() {
			if config, err = loadConfig(command); err != nil {
				return nil, err
			}
		}
		token := cmp.Or(os.Getenv("UMBRA_TOKEN"), selectOperatorToken(config, cluster.tenant))
		return &client.Config{Endpoints: config.Endpoints, CAFile: config.CAFile, Token: token}, nil
	}
}

func newBackupVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "verify PATH", Short: "Check that a backup or an archive can be restored; needs no cluster", Args: cobra.ExactArgs(1),
		Example: "  umbra backup verify ledger.backup",
		RunE: func(command *cobra.Command, arguments []string) error {
			summaries, err := backup.Verify(arguments[0])
			return printBackupSummaries(command, summaries, err)
		},
	}
}

func printBackupSummaries(command *cobra.Command, summaries []backup.ShardSummary, err error) error {
	return printResponse(command, map[string]any{"shards": summaries}, err, func(rows *table) {
		rows.addRow("SHARD", "LAST CHANGE", "CELLS", "UNFINISHED TASKS")
		for _, summary := range summaries {
			rows.addRow(summary.Shard, summary.LastChange.Format(time.RFC3339), summary.CellCount, summary.UnfinishedTaskCount)
		}
	})
}

func newBackupRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore PATH", Short: "Fill the empty data directory of a stopped server from a backup or an archive", Args: cobra.ExactArgs(1),
		Long: `Stop every server and move its data directory aside. Run this on each server, and
start them. Once "umbra backup report" shows an inventory from every cell, run
"umbra backup finish". Changes that the backup or archive lacks are lost.

If a host is gone or has a new address, pass the same --servers on every server.`,
		Example: `  umbra backup restore ledger.backup --credentials-dir /var/lib/umbra/credentials --data-dir /var/lib/umbra/data
  umbra backup restore ledger.backup --credentials-dir /var/lib/umbra/credentials --data-dir /var/lib/umbra/data \
    --name d --servers b=10.0.0.2:7443,c=10.0.0.3:7443,d=10.0.0.4:7443`,
	}
	var config server.Config
	addServerDirectoryFlags(command, &config)
	var options server.RestoreOptions
	command.Flags().StringVar(&options.Name, "name", "", "also issue the credentials of the server with this `name`, if it has none")
	command.Flags().BoolVar(&options.KeepsTokens, "keep-tokens", false, "keep the tokens valid although no credentials survive; only if the archive was current when the servers were lost")
	servers := command.Flags().StringSlice("servers", nil, "every server of the restored cluster, as `NAME=HOST:PORT` (default: the same as before)")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Servers, err = parseServers(*servers); err != nil {
			return err
		}
		file, err := backup.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		if options.KeepsTokens && !file.IsArchive() {
			return fmt.Errorf("--keep-tokens needs an archive, and %s is a backup file, which lacks later revocations", arguments[0])
		}
		config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelError}))
		shards, otherServers, err := server.RestoreBackup(command.Context(), config, file, options)
		return printResponse(command, map[string]any{"restoredShards": shards, "otherRequiredServers": otherServers}, err, func(rows *table) {
			if len(shards) == 0 {
				rows.addRow("This server is prepared, and will copy its shards from the others. Start it.")
			} else {
				rows.addRow(fmt.Sprintf("Restored %s. Start this server.", formatCount(len(shards), "shard")))
			}
			if options.Name != "" {
				rows.addRow("Unless you copied a surviving directory.json, earlier tokens are invalid until a server with surviving credentials starts. If there is none, run `umbra cluster rescue-token`, and create the others again.")
			}
			if len(otherServers) > 0 {
				rows.addRow(fmt.Sprintf("Some shards have no leader until you also restore and start %s.", strings.Join(otherServers, ", ")))
			}
		})
	}
	return command
}

func newBackupReportCommand() *cobra.Command {
	return &cobra.Command{
		Use: "report", Short: "Show what the last restore or forced recovery has recovered and lost", Args: cobra.NoArgs,
		Example: "  umbra backup report",
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
			response, err := umbrav1.NewBackupServiceClient(cluster).GetRestore(command.Context(), &umbrav1.GetRestoreRequest{})
			return printResponse(command, response, err, func(rows *table) { addRestoreRows(rows, response.Reports) })
		}),
	}
}

func newBackupFinishCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "finish", Short: "End a restore: resume jobs with state, and let cells delete unlisted data", Args: cobra.NoArgs,
		Example: "  umbra backup finish",
	}
	request := &umbrav1.FinishRestoreRequest{}
	command.Flags().BoolVar(&request.Force, "force", false, "finish although some cells have sent no inventory")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
		response, err := umbrav1.NewBackupServiceClient(cluster).FinishRestore(command.Context(), request)
		return printResponse(command, response, err, func(rows *table) { addRestoreRows(rows, response.Reports) })
	})
	return command
}

func addRestoreRows(rows *table, reports []*umbrav1.RestoreReport) {
	if len(reports) == 0 {
		rows.addRow("No shard was restored.")
	}
	for _, report := range reports {
		rows.addField("Shard", fmt.Sprint(report.Shard))
		rows.addField("Lost period", formatTime(report.BackupTime)+" to "+formatTime(report.RestoreTime))
		rows.addField("Finished", cmp.Or(formatTime(report.FinishTime), "not yet"))
		rows.addField("Cells without inventory", fmt.Sprint(report.CellsWithoutInventory))
		rows.addField("Unfinished tasks in the backup", fmt.Sprint(report.UnfinishedTaskCount))
		addNames := func(label string, names []*umbrav1.TaskName) {
			for _, name := range names {
				rows.addRow(label+":", name.Tenant, name.RequestId)
			}
		}
		addNames("Resumes from a newer checkpoint", report.NewerCheckpoints)
		addNames("May run again, also if it was cancelled or has ended since the backup", report.MayRunAgain)
		addNames("Ended since the backup, see the task for its outcome", report.EndedTasks)
		addNames("Lost, submit again", report.UnknownTasks)
		addNames("Checkpoint lost", report.LostCheckpoints)
		if report.Truncated {
			rows.addRow("Some lists are incomplete.")
		}
		rows.addRow()
	}
}
