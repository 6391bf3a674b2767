package main

import (
	"io"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// newRootCommand returns the tree of every command.
func newRootCommand(stdout io.Writer) *cobra.Command {
	root := &cobra.Command{
		Use:           "umbra",
		Short:         "Schedule jobs on orbiting platforms within their power and heat limits",
		Example:       "  umbra demo",
		Version:       readVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetOut(stdout)
	root.SetUsageTemplate(root.UsageTemplate() + exitCodeHelp)
	addGroup(root, "For tenants and approvers:",
		addSubcommands(newTaskCommand(),
			newTaskSubmitCommand(), newTaskPlanCommand(), newTaskGetCommand(), newTaskExplainCommand(), newTaskHistoryCommand(),
			newTaskListCommand(), newTaskWatchCommand(), newTaskWaitCommand(), newTaskCancelCommand(),
			newTaskUpdateCommand(), newTaskRequeueCommand(), newTaskLogsCommand(), newTaskOutputsCommand(),
			newTaskApprovalCommand("approve", "Approve tasks, which are then decided afresh", true),
			newTaskApprovalCommand("deny", "Deny tasks that need approval", false)),
		addSubcommands(newArtifactCommand(),
			newArtifactUploadCommand(), newArtifactDownloadCommand(), newArtifactGetCommand(), newArtifactListCommand(), newArtifactDeleteCommand()),
		addSubcommands(newJobCommand(), newJobCheckpointCommand(), newJobCommitOutputCommand(), newJobEpochCommand()),
	)
	addGroup(root, "For operators:",
		addSubcommands(newCellCommand(), newCellListCommand(), newCellGetCommand(), newCellDrainCommand(), newCellRestoreCommand(),
			newCellCordonCommand(), newCellMaintenanceCommand(), newCellRetireCommand()),
		addSubcommands(newLimitCommand(), newLimitSetCommand()),
		addSubcommands(newTenantCommand(), newTenantCreateCommand(), newTenantGetCommand(), newTenantListCommand(), newTenantSetQuotaCommand()),
		addSubcommands(newTokenCommand(), newTokenCreateCommand(), newTokenListCommand(), newTokenShowCommand(), newTokenRevokeCommand(), newTokenRotateKeyCommand()),
		addSubcommands(newBackupCommand(),
			newBackupCreateCommand(), newBackupVerifyCommand(), newBackupRestoreCommand(), newBackupReportCommand(), newBackupFinishCommand()),
		addSubcommands(newClusterCommand(),
			newClusterStatusCommand(), newCheckRestartCommand(), newTransferLeadershipCommand(),
			newClusterInitCommand(), newJoinTokenCommand(), newJoinCommand(), newRotateAuthorityCommand(), newRevokeNodeCommand(), newRescueTokenCommand(), newSetAddressesCommand(),
			newSetReplicasCommand(), newRemoveServerCommand(), newAddShardCommand(), newRebalanceCommand(), newRecoverCommand(),
			newAddPlatformCommand(), newDrainPlatformCommand(), newRetirePlatformCommand(),
			newPolicyCommand(), newAuditCommand(),
			newAdmissionCommand("pause", "Start no new task; submissions wait, and started jobs continue", true),
			newAdmissionCommand("resume", "Start waiting tasks again", false)),
	)
	addGroup(root, "Processes:", newServerCommand(), newAgentCommand(), newSimulatorCommand())
	addGroup(root, "Development and evaluation:",
		newDemoCommand(), newDevCommand(), newBenchCommand(),
		addSubcommands(newScenarioCommand(),
			addSubcommands(newScenarioGenerateCommand(),
				newWaveCommand("wave", "A mixed workload above the budget, while eclipses cross the fleet", scenario.NewWaveOptions()),
				newWaveCommand("day", "A day at true durations and state sizes, with orbits", scenario.NewDayOptions()),
				newWaveCommand("stampede", "A wave of job arrays that arrive in bursts and share deadlines", scenario.NewStampedeOptions()),
				newOverloadCommand(), newCutCommand(), newEvacuationCommand(), newFailuresCommand(), newBacklogCommand()),
			newScenarioImportCommand(), newScenarioBoundCommand(), newScenarioEvaluateCommand(), newScenarioRunCommand(), newScenarioCheckCommand()),
	)
	addCompletionCommand(root)
	return root
}

// addGroup adds commands that the help lists under title.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func addSubcommands(parent *cobra.Command, subcommands ...*cobra.Command) *cobra.Command {
	parent.AddCommand(subcommands...)
	return parent
}

// readVersion returns the module version that the go command stamps: a release's tag, or else a commit's time and hash.
func readVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}
