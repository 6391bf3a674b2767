package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func newClusterCommand() *cobra.Command {
	return newClientGroup("cluster", "Install and administer servers, shards, platforms and certificates",
		"  umbra cluster status\n  umbra cluster check-restart server-0 && systemctl restart umbra-server",
		newClusterStatusCommand(), newCheckRestartCommand(), newTransferLeadershipCommand(),
		newClusterInitCommand(), newJoinTokenCommand(), newJoinCommand(), newRotateAuthorityCommand(), newRevokeNodeCommand(), newRescueTokenCommand(), newRescueServerCommand(),
		newSetAddressesCommand(),
		newSetReplicasCommand(), newRemoveServerCommand(), newAddShardCommand(), newRebalanceCommand(), newRecoverCommand(),
		newAddPlatformCommand(), newDrainPlatformCommand(), newRetirePlatformCommand(),
		newPolicyCommand(), newAuditCommand(),
		newAdmissionCommand("pause", "Start no new task; submissions wait, and started jobs continue", true),
		newAdmissionCommand("resume", "Start waiting tasks again", false))
}

func newClusterStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Show the servers, and each shard's leader and replicas", Args: cobra.NoArgs,
		Example: "  umbra cluster status --json",
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
			status, err := cluster.Cluster.GetCluster(command.Context(), &umbrav1.GetClusterRequest{})
			return printResponse(command, status, err, func(rows *table) { addClusterRows(rows, status) })
		}),
	}
}

func addClusterRows(rows *table, status *umbrav1.GetClusterResponse) {
	rows.addRow("SERVER", "ADDRESS", "STARTED", "CERTIFICATE EXPIRES", "STATE")
	for _, server := range status.Servers {
		if server.Error != "" {
			rows.addRow(server.Name, server.Address, "-", "-", "unreachable")
		} else {
			rows.addRow(server.Name, server.Address, formatTime(server.StartedAt), formatTime(server.CertificateExpiresAt), "up")
		}
	}
	rows.addRow()
	rows.addRow("SHARD", "LEADER", "TERM", "COMMIT", "PLATFORMS", "REPLICAS")
	for _, shard := range status.Shards {
		rows.addRow(shard.Shard, cmp.Or(shard.Leader, "none"), shard.Term, shard.CommitIndex, len(shard.Platforms), formatReplicas(shard))
	}
	if status.Rotation != umbrav1.RotationStep_ROTATION_STEP_UNSPECIFIED {
		rows.addRow()
		rows.addField("CA rotation", "in progress, after the step "+strings.ToLower(formatEnum(status.Rotation)))
	}
}

// formatReplicas lists a shard's members and desired replicas, with whatever is unusual about each.
func formatReplicas(shard *umbrav1.ShardStatus) string {
	var entries []string
	missing := slices.Clone(shard.DesiredReplicas)
	for _, replica := range shard.Replicas {
		missing = slices.DeleteFunc(missing, func(name string) bool { return name == replica.Server })
		var notes []string
		for _, note := range []struct {
			applies bool
			text    string
		}{
			{replica.Standing != "active", replica.Standing},
			{replica.Learner, "learner"},
			{!slices.Contains(shard.DesiredReplicas, replica.Server), "leaving"},
			{replica.Standing == "active" && !replica.ClockTrusted, "clock is wrong"},
			{replica.ClockStepSeconds != 0, fmt.Sprintf("clock has stepped by %+.0f s", replica.ClockStepSeconds)},
			{replica.Standing == "active" && !replica.DiskHealthy, "disk is failing"},
		} {
			if note.applies {
				notes = append(notes, note.text)
			}
		}
		entries = append(entries, strings.TrimSuffix(replica.Server+" ("+strings.Join(notes, ", ")+")", " ()"))
	}
	for _, name := range missing {
		entries = append(entries, name+" (not a member yet)")
	}
	return strings.Join(entries, ", ")
}

func newCheckRestartCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check-restart SERVER", Short: "Succeed only if every shard keeps its quorum without a server", Args: cobra.ExactArgs(1),
		Example: "  umbra cluster check-restart server-0 && systemctl restart umbra-server",
		RunE: runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Cluster.CheckRestart(command.Context(), &umbrav1.CheckRestartRequest{Server: arguments[0]})
			return printOutcome(command, response, err, "It is safe to restart %s.", arguments[0])
		}),
	}
}

func newTransferLeadershipCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "transfer-leadership [SERVER]", Short: "Hand a shard's leadership to a server, or to the most current other one", Args: cobra.MaximumNArgs(1),
		Example: "  umbra cluster transfer-leadership server-1 --shard 0",
	}
	request := &umbrav1.TransferLeadershipRequest{}
	command.Flags().Uint32Var(&request.Shard, "shard", 0, "the shard's `number`")
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, arguments []string) error {
		request.Server = strings.Join(arguments, "")
		response, err := cluster.Cluster.TransferLeadership(command.Context(), request)
		return printOutcome(command, response, err, "%s leads shard %d.", response.GetLeader(), request.Shard)
	})
	return command
}
