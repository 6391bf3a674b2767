package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

const (
	transferBarWidth       = 30
	transferRedrawInterval = 100 * time.Millisecond
)

// startTransferProgress draws a progress bar if standard error is a terminal.
// The caller must call erase before it prints.
func startTransferProgress(command *cobra.Command) (update client.ProgressFunc, erase func()) {
	terminal := command.ErrOrStderr()
	if !isTerminalWriter(terminal) {
		return nil, func() {}
	}
	const eraseLine = "\r\x1b[K"
	drawnAt := time.Now()
	update = func(doneBytes, totalBytes int64) {
		if totalBytes == 0 || time.Since(drawnAt) < transferRedrawInterval {
			return
		}
		drawnAt = time.Now()
		filled := strings.Repeat("=", int(min(doneBytes, totalBytes)*transferBarWidth/totalBytes))
		fmt.Fprintf(terminal, "%s[%-*s] %s of %s", eraseLine, transferBarWidth, filled, units.FormatBytes(doneBytes), units.FormatBytes(totalBytes))
	}
	return update, func() { fmt.Fprint(terminal, eraseLine) }
}

func isTerminalWriter(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
