package devcluster

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestExitedProcessIsNotFoundThroughItsSurvivingListener(t *testing.T) {
	var process Process
	process.FaultSocket = filepath.Join(t.TempDir(), "s")
	listener := require.Value((&net.ListenConfig{}).Listen(t.Context(), "unix", process.FaultSocket))
	defer listener.Close()
	if actual := process.FindProcessID(); actual != os.Getpid() {
		t.Fatalf("process ID = %d, expected the listener's %d", actual, os.Getpid())
	}

	exited := make(chan struct{})
	close(exited)
	process.child.Store(&child{processID: os.Getpid(), exited: exited})

	if actual := process.FindProcessID(); actual != 0 {
		t.Errorf("process ID = %d after the exit, expected 0", actual)
	}
}
