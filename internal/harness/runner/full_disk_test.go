package runner

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const namespaceVariable = "UMBRA_TEST_IN_MOUNT_NAMESPACE"

// The other runs inject ENOSPC where the code expects it. Here the kernel returns it, from any call.
func TestFileSystemsOfServersAndCellsFillUp(t *testing.T) {
	t.Parallel()
	if os.Getenv(namespaceVariable) == "" {
		repeatInMountNamespace(t)
		return
	}
	directory := faultRun{loadSeconds: 18, diskBytes: 4 << 30, events: []scenario.Event{
		newCanary(0, "p0-c0", 10), newCanary(0, "p1-c0", 10), newCanary(4, "p1-c0", 4), newFault(3, fullDisk, "p1-c0", 6), newFault(5, fullDisk, "p2", 6),
		newFault(2, fullDisk, leader, 6), newPowerStep(4, 0.65, "p0"),
		// Every server and a cell then restart without a free byte.
		newFault(6, kill, "p1-c0", 1), newFault(11, fullDisk, servers, 5), newFault(12, kill, servers, 1),
	}}.play(t)

	for _, pattern := range []string{"server-*.log", "p*.log"} {
		paths, _ := filepath.Glob(filepath.Join(directory, "logs", pattern))
		errorCount := 0
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			errorCount += strings.Count(string(content), syscall.ENOSPC.Error())
		}
		if errorCount == 0 {
			t.Errorf("no file %s mentions %q, expected a process to meet its full disk", pattern, syscall.ENOSPC)
		}
	}
}

// repeatInMountNamespace runs the test in a child process that may mount file systems.
func repeatInMountNamespace(t *testing.T) {
	clustertest.BuildBinary(t)
	acquireSlot(t, getFaultRunSlots())
	arguments := []string{"-test.v", "-test.run=^" + t.Name() + "$"}
	flag.Visit(func(option *flag.Flag) {
		if strings.HasPrefix(option.Name, "faults.") {
			arguments = append(arguments, "-"+option.Name+"="+option.Value.String())
		}
	})
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.ENOSPC) {
		sandboxtest.SkipIfUnavailable(t, fmt.Errorf("the kernel allows no user namespace: %w", err))
	}
	if t.Log("\n" + strings.ReplaceAll(string(output), "--- ", "")); err != nil {
		t.Errorf("the test failed in its namespace: %v", err)
	}
}
