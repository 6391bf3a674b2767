package exec

import (
	"strings"
	"testing"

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
