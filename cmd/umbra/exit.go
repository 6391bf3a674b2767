package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"

	"github.com/google/go-containerregistry/pkg/v1/remote/transport"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/objectstore"
)

const (
	exitFailure     = 1
	exitUsage       = 2
	exitTaskFailed  = 3
	exitNotFound    = 4
	exitDenied      = 5
	exitUnavailable = 6
	exitInterrupted = 130
)

const exitCodeHelp = `
Exit codes:
  0 success   1 failure   2 invalid arguments   3 a task was rejected, failed or cancelled
  4 not found   5 not authorized   6 unavailable or timed out, safe to retry   130 interrupted
`

// exitCoder is an error that selects the exit code of the process.
type exitCoder interface {
	error
	ExitCode() int
}

type exitError struct {
	error
	exitCode int
}

func (e exitError) ExitCode() int { return e.exitCode }
func (e exitError) Unwrap() error { return e.error }

// jobExitError has the exit status of a job, to which the meanings in exitCodeHelp do not apply.
type jobExitError struct{ exitError }

func isJobExit(err error) bool {
	_, isFound := errors.AsType[jobExitError](err)
	return isFound
}

func newUsageError(format string, arguments ...any) error {
	return exitError{fmt.Errorf(format, arguments...), exitUsage}
}

// markRunErrors gives every error of a running command its exit code. The
// errors that remain without one are cobra's, about the command line. It also
// makes a command group refuse an unknown subcommand, which cobra accepts.
func markRunErrors(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			err := run(command, arguments)
			if err == nil {
				return nil
			}
			if cause, ok := errors.AsType[exitCoder](context.Cause(command.Context())); ok {
				return cause
			}
			return exitError{err, classifyError(err)}
		}
	} else if command.HasParent() && !command.Runnable() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, subcommand := range command.Commands() {
		markRunErrors(subcommand)
	}
}

func getExitCode(err error) int {
	if coder, ok := errors.AsType[exitCoder](err); ok {
		return coder.ExitCode()
	}
	return exitUsage
}

func classifyError(err error) int {
	if coder, ok := errors.AsType[exitCoder](err); ok {
		return coder.ExitCode()
	}
	switch getStorageStatusCode(err) {
	case http.StatusNotFound:
		return exitNotFound
	case http.StatusUnauthorized, http.StatusForbidden:
		return exitDenied
	}
	code := status.Code(err)
	if code == codes.Unknown {
		code = status.FromContextError(err).Code()
	}
	switch code {
	case codes.InvalidArgument:
		return exitUsage
	case codes.NotFound:
		return exitNotFound
	case codes.Unauthenticated, codes.PermissionDenied:
		return exitDenied
	case codes.Unavailable, codes.ResourceExhausted, codes.DeadlineExceeded:
		return exitUnavailable
	case codes.Canceled:
		return exitInterrupted
	}
	return exitFailure
}

// getStorageStatusCode returns the HTTP status with which an object store or a registry has caused err, or 0.
func getStorageStatusCode(err error) int {
	if refusal, ok := errors.AsType[*objectstore.Error](err); ok {
		return refusal.GetStatusCode()
	}
	if refusal, ok := errors.AsType[*transport.Error](err); ok {
		return refusal.StatusCode
	}
	return 0
}

var statusPrefixPattern = regexp.MustCompile(`rpc error: code = \w+ desc = `)

// describeError returns the message of err without gRPC's framing.
func describeError(err error) string {
	if classifyError(err) == exitInterrupted && !isJobExit(err) {
		return "interrupted"
	}
	return statusPrefixPattern.ReplaceAllString(err.Error(), "")
}
