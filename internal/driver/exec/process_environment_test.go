package exec

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const secretValue = "9f2c-secret-value-71be"

func withSecret(spec *ledgerpb.Spec) { spec.Exec.Secrets = map[string]string{"API_KEY": secretValue} }

func TestProcessListShowsNoEnvironmentValue(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, `cat /proc/1/cmdline /proc/$$/cmdline; echo $API_KEY >&2`, withSecret)
	j.requireSuccess()
	if arguments := j.readLog(joblog.Stdout); strings.Contains(arguments, secretValue) || j.readLog(joblog.Stderr) != secretValue+"\n" {
		t.Errorf("arguments = %q, API_KEY = %q; expected the secret only in the variable", arguments, j.readLog(joblog.Stderr))
	}
}

func TestRestoredJobHasNoStaleEpochVariable(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, "true"+awaitFileScript+`sh -c 'echo ${UMBRA_EPOCH-unset} $(umbra epoch)'`)
	first.waitForOutput("waiting")
	second := first.saveAndStop()
	second.createFile("go")
	second.startWithEngine()
	second.requireSuccess()
	if stdout := second.readLog(joblog.Stdout); stdout != "unset 4\n" {
		t.Errorf("stdout = %q, expected no variable and epoch 4", stdout)
	}
}

func TestEpochNeedsNoWriteToTheDisk(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, "true"+awaitFileScript+"umbra epoch")
	j.waitForOutput("waiting")
	// As on a full disk, the file of the first request cannot be created.
	require.NoError(t, os.Mkdir(filepath.Join(j.StateDirectory, mailboxDirectoryName, "1.partial"), 0o755))
	j.createFile("go")
	j.requireSuccess()
	if stdout := j.readLog(joblog.Stdout); stdout != "waiting\n3\n" {
		t.Errorf("stdout = %q, expected epoch 3", stdout)
	}
}

func TestJobUnderTheEngineSeesItsMemoryLimitAndTheCPUTopology(t *testing.T) {
	t.Parallel()
	j := startProcessScript(t, `cat /sys/fs/cgroup/memory/memory.limit_in_bytes /sys/devices/system/cpu/cpu0/topology/core_id`,
		func(spec *ledgerpb.Spec) { spec.MemoryBytes = 123 << 20 })
	j.requireSuccess()
	if stdout := j.readLog(joblog.Stdout); stdout != "128974848\n0\n" {
		t.Errorf("stdout = %q, expected the memory limit and core 0", stdout)
	}
}

func TestEngineReturnsTheFamilyOfAnInterfaceAddress(t *testing.T) {
	t.Parallel()
	startProcessScript(t, `/usr/bin/python3 -c '
import fcntl, socket
SIOCGIFADDR = 0x8915
assert fcntl.ioctl(socket.socket(), SIOCGIFADDR, b"lo" + bytes(38))[16] == socket.AF_INET'`).requireSuccess()
}
