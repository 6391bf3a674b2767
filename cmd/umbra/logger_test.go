package main

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	const childVariable = "UMBRA_TEST_HAS_CLOSED_LOG"
	if os.Getenv(childVariable) != "" {
		newServiceLogger(&cobra.Command{}, slog.LevelInfo).Info("unread")
		return
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	child := exec.CommandContext(t.Context(), require.Value(os.Executable()), "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
	require.NoError(t, child.Run())
}
