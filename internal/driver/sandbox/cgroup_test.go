package sandbox

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

// The supervisor usually kills a job before the kernel does, so the tests of violations pass without a cgroup.
func TestKernelLimitsMemoryInDelegatedCgroup(t *testing.T) {
	sandboxtest.SkipIfUnavailable(t, CheckCgroups())
	const memoryBytes = 32 << 20
	p := startProgram(t, "hold()", memoryBytes, 1<<20)
	_, path, _ := strings.Cut(readText(fmt.Sprintf("/proc/%d/cgroup", p.supervisor.Process.Pid)), "0::")
	for name, expected := range map[string]int64{"memory.max": memoryBytes + supervisorMarginBytes, "memory.oom.group": 1} {
		if actual := strings.TrimSpace(readText(filepath.Join(cgroupMountPoint, strings.TrimSpace(path), name))); actual != fmt.Sprint(expected) {
			t.Errorf("%s of the sandbox = %q, expected %d", name, actual, expected)
		}
	}
}
