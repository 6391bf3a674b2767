package main

import (
	"context"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const (
	completionTimeout  = 2 * time.Second
	maxCompletionCount = 200
)

func completeFlag(command *cobra.Command, flagName string, choices ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flagName, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

func completeRequestIDs(command *cobra.Command, _ []string, prefix string) ([]string, cobra.ShellCompDirective) {
	return completeNames(command, prefix, connectAsTenant, (*umbrav1.Task).GetRequestId, func(ctx context.Context, cluster *connection) iter.Seq2[*umbrav1.Task, error] {
		return cluster.ListTasks(ctx, &umbrav1.TaskFilter{Tenant: cluster.tenant, RequestIdPrefix: prefix})
	})
}

func completeCellNames(command *cobra.Command, _ []string, prefix string) ([]string, cobra.ShellCompDirective) {
	return completeNames(command, prefix, connectAsOperator, (*umbrav1.Cell).GetName, func(ctx context.Context, cluster *connection) iter.Seq2[*umbrav1.Cell, error] {
		return cluster.ListCells(ctx, "")
	})
}

// completeNames returns the names with prefix that the cluster lists within the timeout.
func completeNames[Item any](
	command *cobra.Command, prefix string, connect func(*cobra.Command) (*connection, error),
	getName func(Item) string, list func(context.Context, *connection) iter.Seq2[Item, error],
) ([]string, cobra.ShellCompDirective) {
	cluster, err := connect(command)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	var names []string
	for item, err := range list(ctx, cluster) {
		if err != nil || len(names) == maxCompletionCount {
			break
		}
		// Completion scripts expand the words that they get, so a name with shell syntax is not offered.
		if name := getName(item); strings.HasPrefix(name, prefix) && isShellWord(name) {
			names = append(names, name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// addCompletionCommand adds cobra's completion command, with examples. It writes to the output that root has now.
func addCompletionCommand(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	for _, command := range root.Commands() {
		if command.Name() != "completion" {
			continue
		}
		command.Example = "  source <(umbra completion bash)"
		for _, shell := range command.Commands() {
			shell.Example = "  " + shell.CommandPath() + " > umbra-completion." + shell.Name()
		}
	}
}
