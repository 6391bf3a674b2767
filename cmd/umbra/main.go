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

	"github.com/spf13/cobra"
)

// commandConstructors lists the subcommands of each command. The root's key is "".
var commandConstructors = map[string][]func() *cobra.Command{}

// registerCommand adds a top-level command.
func registerCommand(constructor func() *cobra.Command) { registerSubcommand("", constructor) }

// registerSubcommand adds a command below the top-level command parentName.
func registerSubcommand(parentName string, constructor func() *cobra.Command) {
	commandConstructors[parentName] = append(commandConstructors[parentName], constructor)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "umbra",
		Short:         "Schedule jobs on orbiting platforms within their power and heat limits",
		Example:       "  umbra demo",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, constructor := range commandConstructors[""] {
		command := constructor()
		for _, subcommandConstructor := range commandConstructors[command.Name()] {
			command.AddCommand(subcommandConstructor())
		}
		root.AddCommand(command)
	}
	root.SetUsageTemplate(root.UsageTemplate() + exitCodeHelp)
	return root
}

// runCommand executes the command line and returns the exit code.
func runCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	markRunErrors(root)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	prefix := "umbra: "
	for line := range strings.Lines(describeError(err)) {
		if line = strings.TrimSpace(line); line != "" {
			fmt.Fprintln(stderr, prefix+escapeText(line))
			prefix = "       "
		}
	}
	exitCode := getExitCode(err)
	if exitCode == exitUsage {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return exitCode
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := runCommand(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}
