package exec_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestReaderOfARunningJobIsToldOfEachGap(t *testing.T) {
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	cluster := clustertest.Start(t, devcluster.NewShape(1, 3))
	t.Run("segments are dropped during the read", func(t *testing.T) { testLogsOfSlowReader(jobTest{t, cluster}) })
	t.Run("the cell does not answer", func(t *testing.T) { testLogsOfSilentCell(jobTest{t, cluster}) })
}

func testLogsOfSlowReader(t jobTest) {
	const listedBytes = 8<<20 - 1
	t.submit("verbose", newScriptSpec(`touch verbose; head -c 8388607 /dev/zero; echo ready >&2
		while test -e verbose; do sleep 0.01; done; head -c 9M /dev/zero; touch verbose; sleep 600`))
	agent := t.cluster.FindProcess(t.waitForLog("verbose", "ready"))
	marker := require.Value(filepath.Glob(filepath.Join(agent.DataDirectory, "cells/*/jobs/*/state/verbose")))[0]
	awaitRotation := sync.OnceFunc(func() {
		require.NoError(t, os.Remove(marker))
		require.WaitUntil(t, "the job has replaced its log", func() bool { _, err := os.Stat(marker); return err == nil })
	})

	coveredBytes := map[umbrav1.LogStream]int64{}
	require.NoError(t, t.cluster.Tenant.ReadLogs(t.Context(), "", "verbose", false, func(piece *umbrav1.ReadLogsResponse) error {
		awaitRotation()
		coveredBytes[piece.Stream] += piece.DroppedBytes + int64(len(piece.Data))
		return nil
	}))

	if coveredBytes[umbrav1.LogStream_LOG_STREAM_STDOUT] < listedBytes || coveredBytes[umbrav1.LogStream_LOG_STREAM_STDERR] == 0 {
		t.Errorf("bytes sent or named as dropped = %v, expected %d of stdout, and stderr", coveredBytes, listedBytes)
	}
}

func testLogsOfSilentCell(t jobTest) {
	t.submit("silent", newScriptSpec("echo saved; umbra job checkpoint; echo unsaved; sleep 600"))
	t.cluster.FindProcess(t.waitForLog("silent", "unsaved")).Kill()

	var logs string
	require.NoError(t, t.cluster.Tenant.ReadLogs(t.Context(), "", "silent", false, func(piece *umbrav1.ReadLogsResponse) error {
		logs += string(piece.Data) + piece.Loss
		return nil
	}))

	if expected := "saved\nany logs of epoch 1 "; !strings.HasPrefix(logs, expected) {
		t.Errorf("logs and notices = %q, expected the prefix %q", logs, expected)
	}
}
