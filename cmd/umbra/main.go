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
	prefix := "umbra: "
	for line := range strings.Lines(describeError(err)) {
		line = strings.TrimSpace(line)
		if line != "" {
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
