package main

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// newServiceLogger returns the logger of a node, which must outlive the reader of its standard error.
func newServiceLogger(command *cobra.Command, level slog.Level) *slog.Logger {
	// Unless SIGPIPE is handled, Go ends the process when a write to descriptor 1 or 2 fails with EPIPE.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
}
