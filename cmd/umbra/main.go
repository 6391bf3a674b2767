// Command umbra runs Umbra's servers, agents and simulator, and is the
// command-line client for tenants and operators.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// runCommand executes the command line and returns the exit code.
func runCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand(stdout)
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetErr(stderr)
	markRunErrors(root)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	isPrinted := make(chan struct{})
	go func() {
		defer close(isPrinted)
		printError(stderr, command, err)
	}()
	select {
	case <-isPrinted:
	case <-ctx.Done():
		select {
		case <-isPrinted:
		case <-time.After(interruptedPrintTimeout):
		}
	}
	return getExitCode(err)
}

// interruptedPrintTimeout bounds the wait of an interrupted command for a standard error that nobody reads.
const interruptedPrintTimeout = 2 * time.Second

func printError(stderr io.Writer, command *cobra.Command, err error) {
	prefix := "umbra: "
	for line := range strings.Lines(describeError(err)) {
		line = strings.TrimSpace(line)
		if line != "" {
			fmt.Fprintln(stderr, prefix+escapeText(line))
			prefix = "       "
		}
	}
	if getExitCode(err) == exitUsage && !isJobExit(err) {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
}

// version is the latest release in CHANGELOG.md.
const version = "0.5.0"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := runCommand(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}

// newRootCommand returns the tree of every command.
func newRootCommand(stdout io.Writer) *cobra.Command {
	root := &cobra.Command{
		Use:           "umbra",
		Short:         "Schedule jobs on orbiting platforms within their power and heat limits",
		Example:       "  umbra demo",
		Version:       version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetOut(stdout)
	root.SetUsageTemplate(root.UsageTemplate() + exitCodeHelp)
	addSection(root, "For tenants and approvers:", newRunCommand(), newTaskCommand(), newArtifactCommand(), newScheduleCommand(), newWebhookCommand(), newPlatformCommand(), newJobCommand())
	addSection(root, "For operators:", newCellCommand(), newLimitCommand(), newLinkCommand(), newTenantCommand(), newTokenCommand(), newBackupCommand(), newClusterCommand())
	addSection(root, "Processes:", newServerCommand(), newAgentCommand(), newSimulatorCommand())
	addSection(root, "Development and evaluation:", newDemoCommand(), newDevCommand(), newBenchCommand(), newScenarioCommand())
	addCompletionCommand(root)
	return root
}

// addSection adds commands that the help lists under title.
func addSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newGroup returns a command that only has subcommands.
func newGroup(name, summary, example string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Example: example}
	group.AddCommand(subcommands...)
	return group
}
