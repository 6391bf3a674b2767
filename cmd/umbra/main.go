// Command umbra runs Umbra's servers, agents and simulator, and is the
// command-line client for tenants and operators.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// commandConstructors lists the top-level commands.
var commandConstructors []func() *cobra.Command

func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// exitCoder is an error that selects the exit code of the process.
type exitCoder interface {
	error
	ExitCode() int
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "umbra",
		Short:         "Schedule jobs on orbiting platforms within their power and heat limits",
		Example:       "  umbra demo",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "umbra:", err)
	if coder, ok := errors.AsType[exitCoder](err); ok {
		os.Exit(coder.ExitCode())
	}
	os.Exit(1)
}
