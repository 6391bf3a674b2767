package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/harness/demo"
)

func newDemoCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch a small real cluster go through an eclipse, a failing cell and a leader crash",
		Long: `Starts 3 servers and 16 cells as processes on loopback, plays a scenario for about a minute,
and checks the recorded history. Exits 0 only if no promise was violated.`,
		Example: "  umbra demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options := demo.Options{Directory: outputDirectory, Output: command.OutOrStdout()}
			options.IsTerminal = isTerminalWriter(options.Output) && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
			if outputDirectory != "" {
				err = os.MkdirAll(outputDirectory, 0o755)
			} else {
				options.Directory, err = os.MkdirTemp("", "umbra-demo-")
			}
			if err != nil {
				return err
			}
			result, err := demo.Run(command.Context(), options)
			// After a failure, the logs and the history stay for diagnosis.
			if outputDirectory == "" && (command.Context().Err() != nil || err == nil && len(result.Violations) == 0) {
				defer os.RemoveAll(options.Directory)
			}
			if err == nil && len(result.Violations) > 0 {
				return fmt.Errorf("the check failed; the history and the logs are in %s", options.Directory)
			}
			return err
		},
	}
	command.Flags().StringVarP(&outputDirectory, "output", "o", "", "keep the scenario, the history and the report in this `directory`")
	return command
}
