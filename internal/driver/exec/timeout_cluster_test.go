package exec_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestJobContinuesIfItsLimitIsRaisedWhileItsTimeoutIsStored(t *testing.T) {
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	job := jobTest{t, clustertest.Start(t, devcluster.NewShape(2, 3))}
	spec := newScriptSpec(`echo started | tee core; until test -e released; do sleep 0.02; done; echo ended`)
	spec.Duration, spec.MaxDuration, spec.FailurePaths = durationpb.New(5*time.Second), durationpb.New(5*time.Second), []string{"core"}
	job.submit("late", spec)
	agent := job.cluster.FindProcess(job.waitForLog("late", "started"))
	require.NoError(t, agent.GetController().SetState(t.Context(), fault.State{SyncDelay: 3 * time.Second}))
	var failureFiles []string
	require.WaitUntil(t, "the cell stores the result of a timeout", func() bool {
		failureFiles, _ = filepath.Glob(filepath.Join(agent.DataDirectory, "cells/*/jobs/*/result/failure/core"))
		return len(failureFiles) == 1
	})

	_, err := job.cluster.Tenant.Tasks.UpdateTask(t.Context(), &umbrav1.UpdateTaskRequest{RequestId: "late", Changes: &umbrav1.TaskChanges{MaxDuration: durationpb.New(time.Hour)}})
	require.NoError(t, err)
	require.NoError(t, agent.GetController().SetState(t.Context(), fault.State{}))
	require.WaitUntil(t, "the failure files are removed", func() bool {
		_, err := os.Stat(failureFiles[0])
		return errors.Is(err, os.ErrNotExist)
	})
	require.NoError(t, os.WriteFile(filepath.Join(failureFiles[0], "../../../state/released"), nil, 0o644))

	task := job.waitForState("late", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
	if logs := job.readLogs("late", false); task.Epoch != 1 || logs != "started\nended\n" {
		t.Errorf("epoch = %d, logs = %q, expected one instance that ran to its end", task.Epoch, logs)
	}
}
