package exec_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// killAgentBeforeResultIsStored runs a job with a committed, a staged and a declared output, of which the
// last two say whether its first instance wrote them. It calls editWorkspace while the agent is down.
func (t jobTest) killAgentBeforeResultIsStored(requestID string, editWorkspace func(directory string) error) {
	spec := newScriptSpec(`echo same > committed; umbra job commit-output committed
		if test $UMBRA_EPOCH = 1; then echo first > declared; touch ` + requestID + `; else echo later > declared; fi
		while test -e ` + requestID + `; do sleep 0.02; done
		curl -fsS --unix-socket $UMBRA_SOCKET -T declared http://umbra/outputs/staged`)
	spec.OutputPaths = []string{"declared"}
	t.submit(requestID, spec)
	var agent *devcluster.Process
	var markers []string
	require.WaitUntil(t, "the job waits for the removal of its marker", func() bool {
		response, err := t.cluster.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})
		if err == nil && response.Task.Cell != "" {
			agent = t.cluster.FindProcess(response.Task.Cell)
			markers, _ = filepath.Glob(filepath.Join(agent.DataDirectory, "cells/*/jobs/*/state", requestID))
		}
		return len(markers) == 1
	})
	require.NoError(t, agent.GetController().SetState(t.Context(), fault.State{SyncDelay: time.Hour}))
	require.NoError(t, os.Remove(markers[0]))
	directory := filepath.Join(markers[0], "../..")
	require.WaitUntil(t, "the declared output is staged", func() bool {
		_, err := os.Stat(filepath.Join(directory, "result/outputs/declared"))
		return err == nil
	})
	agent.Kill()
	require.NoError(t, editWorkspace(directory))
	require.NoError(t, agent.Start(t.Context()))
}

func TestAgentIsKilledBeforeResultIsStored(t *testing.T) {
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	cluster := clustertest.Start(t, devcluster.NewShape(2, 3))
	for _, test := range []struct {
		requestID, expected string
		editWorkspace       func(directory string) error
	}{
		{"intact", "first\n", func(string) error { return nil }},
		{"truncated-file", "later\n", func(directory string) error { return os.Truncate(filepath.Join(directory, "state/declared"), 0) }},
		{"truncated-output", "later\n", func(directory string) error { return os.Truncate(filepath.Join(directory, "result/outputs/staged"), 0) }},
		{"rebooted", "later\n", func(directory string) error {
			path := filepath.Join(directory, "exit.json")
			record, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			return os.WriteFile(path, bytes.Replace(record, []byte(`"kernel_boot_id":"`), []byte(`"kernel_boot_id":"0`), 1), 0o600)
		}},
	} {
		t.Run(test.requestID, func(t *testing.T) {
			job := jobTest{t, cluster}
			job.killAgentBeforeResultIsStored(test.requestID, test.editWorkspace)
			task := job.waitForState(test.requestID, umbrav1.TaskState_TASK_STATE_SUCCEEDED)
			directory := job.downloadOutputs(test.requestID)
			for name, expected := range map[string]string{"committed": "same\n", "staged": test.expected, "declared": test.expected} {
				job.requireFile(filepath.Join(directory, name), []byte(expected))
			}
			if test.requestID == "rebooted" {
				var violation error
				if task.Epoch > 1 {
					violation = fmt.Errorf("the job ran again, with epoch=%d", task.Epoch)
				}
				require.ExpectedFailure(t, "power-loss-while-storing-result", violation)
			}
		})
	}
}
