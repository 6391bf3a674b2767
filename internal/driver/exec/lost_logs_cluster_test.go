package exec_test

import (
	"os"
	"path/filepath"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// requireLogs compares a task's logs, with the line "[lost]" for each reported loss, to expected.
func (t jobTest) requireLogs(requestID, expected string) {
	t.Helper()
	var logs string
	require.NoError(t, t.cluster.Tenant.ReadLogs(t.Context(), "", requestID, false, func(piece *umbrav1.ReadLogsResponse) error {
		logs += string(piece.Data)
		if piece.Loss != "" {
			logs += "[lost]\n"
		}
		return nil
	}))
	if logs != expected {
		t.Errorf("logs of %s = %q, expected %q", requestID, logs, expected)
	}
}

func (t jobTest) setDegraded(cell string, isDegraded bool) {
	config := t.cluster.Config
	simulator, err := client.New(&client.Config{Endpoints: []string{config.SimulatorEndpoint}, CAFile: config.CAFile}, client.Options{Token: config.OperatorToken})
	require.NoError(t, err)
	defer simulator.Close()
	_, err = umbrav1.NewSimulatorServiceClient(simulator).InjectHealth(t.Context(), &umbrav1.InjectHealthRequest{Cell: cell, Degraded: isDegraded})
	require.NoError(t, err)
}

// A receiver syncs neither the log files that it restores nor those that it writes, so a power loss may drop any of them.
func testLogsAfterPowerLoss(t jobTest) {
	tests := []struct{ requestID, lastCommand, droppedFile, expected string }{
		{"running-without-restored", "sleep 600", "stdout.1.0", "epoch 1\nepoch 2\n[lost]\nepoch 3\n"},
		{"finished-without-restored", "exit", "stdout.1.0", "epoch 1\nepoch 2\n[lost]\nepoch 3\n"},
		{"finished-without-any", "exit", "*", "epoch 1\n[lost]\nepoch 3\n"},
	}
	for _, test := range tests {
		spec := newScriptSpec(`touch ` + test.requestID + `; echo "epoch $UMBRA_EPOCH"
			if test $UMBRA_EPOCH -lt 3; then sleep 600; fi; ` + test.lastCommand)
		spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
		t.submit(test.requestID, spec)
		source := t.waitForLog(test.requestID, "epoch 1")
		t.setDegraded(source, true)
		receiver := t.cluster.FindProcess(t.waitForLog(test.requestID, "epoch 2"))
		t.setDegraded(source, false)

		receiver.Kill()
		markers, _ := filepath.Glob(filepath.Join(receiver.DataDirectory, "cells/*/jobs/*/state", test.requestID))
		if len(markers) != 1 {
			t.Fatalf("state files = %v, expected one", markers)
		}
		paths, _ := filepath.Glob(filepath.Join(markers[0], "../../result/logs", test.droppedFile))
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		require.NoError(t, receiver.Start(t.Context()))

		t.waitForLog(test.requestID, "epoch 3")
		if test.lastCommand == "exit" {
			t.waitForState(test.requestID, umbrav1.TaskState_TASK_STATE_SUCCEEDED)
			t.requireLogs(test.requestID, test.expected)
		} else {
			t.requireLogs(test.requestID, test.expected)
			t.runCommand("task", "cancel", test.requestID, "--tenant", clustertest.TenantName)
			t.requireLogs(test.requestID, test.expected)
		}
	}
}

func testLogsAfterLostDisk(t jobTest) {
	t.submit("lost-disk", newScriptSpec(`if test -e state; then echo resumed; exit; fi
		touch state; echo saved; umbra job checkpoint; echo unsaved; sleep 600`))
	agent := t.cluster.FindProcess(t.waitForLog("lost-disk", "unsaved"))
	agent.Kill()
	require.NoError(t, os.RemoveAll(agent.DataDirectory))
	require.NoError(t, agent.Start(t.Context()))

	t.waitForState("lost-disk", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	t.requireLogs("lost-disk", "saved\n[lost]\nresumed\n")
}
