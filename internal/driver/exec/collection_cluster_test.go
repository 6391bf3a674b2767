package exec_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestResultOfFencedProgramCommitsWhenItsPlatformReturns(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a fence")
	}
	t.Parallel()
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	shape := devcluster.NewShape(4, 1)
	shape.ServerCount, shape.Fleet.GroundLink = 1, &scenario.LinkConditions{}
	job := jobTest{t, clustertest.Start(t, shape)}
	platforms := []string{"p0", "p1"}
	var markers []string
	for _, platform := range platforms {
		spec := newScriptSpec(`touch marker; while test -e marker -a $UMBRA_EPOCH = 1; do sleep 0.02; done; echo $UMBRA_EPOCH | tee epoch`)
		spec.OutputPaths, spec.Platforms = []string{"epoch"}, []string{platform}
		job.submit(platform, spec)
		require.WaitUntil(t, "the job waits for the removal of its marker", func() bool {
			paths, _ := filepath.Glob(filepath.Join(job.cluster.FindProcess(platform+"-c0").DataDirectory, "cells/*/jobs/*/state/marker"))
			markers = append(markers, paths...)
			return len(paths) > 0
		})
	}
	config := job.cluster.Config
	simulator := require.Value(client.New(&client.Config{Endpoints: []string{config.SimulatorEndpoint}, CAFile: config.CAFile}, client.Options{Token: config.OperatorToken}))
	defer simulator.Close()
	setGap := func(isDown bool) {
		request := &umbrav1.InjectLinkRequest{Link: umbrav1.LinkKind_LINK_KIND_GROUND, Platforms: platforms, Down: isDown}
		require.Value(umbrav1.NewSimulatorServiceClient(simulator).InjectLink(t.Context(), request))
	}
	setGap(true)
	policy := &umbrav1.Policy{PlatformTimeout: durationpb.New(5 * time.Second)}
	require.Value(job.cluster.Operator.Policy.UpdatePolicy(t.Context(), &umbrav1.UpdatePolicyRequest{Policy: policy}))
	for index, platform := range platforms {
		require.WaitUntil(t, "the task is fenced", func() bool { return job.getTask(platform).State == umbrav1.TaskState_TASK_STATE_PENDING })
		require.NoError(t, os.Remove(markers[index]))
		require.WaitUntil(t, "the exit is saved", func() bool {
			_, err := os.Stat(filepath.Join(job.cluster.FindProcess(platform+"-c0").DataDirectory, "exits.log"))
			return err == nil
		})
	}
	restarted := job.cluster.FindProcess("p1-c0")
	restarted.Kill()

	setGap(false)
	require.NoError(t, restarted.Start(t.Context()))

	for _, platform := range platforms {
		job.waitForState(platform, umbrav1.TaskState_TASK_STATE_SUCCEEDED)
		job.requireFile(filepath.Join(job.downloadOutputs(platform), "epoch"), []byte("1\n"))
		job.requireLogs(platform, "1\n")
	}
}
