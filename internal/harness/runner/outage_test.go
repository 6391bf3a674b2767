package runner

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

var outageTaskCount = flag.Int("outage.tasks", 5_000, "the number of deferred tasks whose deadline passes during the outage")

// P4 allows 5 s from the quorum's return.
func TestTasksThatExpireDuringAnOutageAreRejectedWithinFiveSeconds(t *testing.T) {
	const batchSize, submissionsPerSecond, deadlineSpread = 1000, 35_000, 2 * time.Second
	shape := devcluster.NewShape(4, 16)
	shape.CellsPerProcess = 64
	cluster, ctx := clustertest.Start(t, shape), t.Context()
	newSpec := func(watts float64, duration time.Duration, deadline time.Time) *umbrav1.TaskSpec {
		return &umbrav1.TaskSpec{
			PowerWatts: watts, Duration: durationpb.New(duration), Deadline: timestamppb.New(deadline), Priority: umbrav1.Priority_PRIORITY_BATCH,
			Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
		}
	}
	const cellCount = 64
	for index := range cellCount {
		spec := newSpec(1650, time.Hour, time.Now().Add(time.Hour+2*time.Second))
		spec.Priority = umbrav1.Priority_PRIORITY_CRITICAL
		if _, err := cluster.Tenant.Submit(ctx, fmt.Sprint("filler-", index), spec); err != nil {
			t.Fatal(err)
		}
	}
	// The planner rejects waiting tasks early, by 3 s and by 1 s for every 20,000 with the same deadline.
	deadline := time.Now().Add(7*time.Second + 2*time.Duration(*outageTaskCount)*time.Second/submissionsPerSecond)
	var submissions errgroup.Group
	submissions.SetLimit(4)
	for first := 0; first < *outageTaskCount; first += batchSize {
		submissions.Go(func() error {
			var requests []*umbrav1.SubmitTaskRequest
			random := rand.New(rand.NewPCG(1, uint64(first)))
			for index := range batchSize {
				spec := newSpec(100+float64(random.IntN(700)), time.Second, deadline.Add(-time.Duration(random.Int64N(int64(deadlineSpread)))))
				requests = append(requests, &umbrav1.SubmitTaskRequest{RequestId: fmt.Sprint("task-", first+index), Spec: spec})
			}
			_, err := cluster.Tenant.SubmitMany(ctx, requests)
			return err
		})
	}
	if err := submissions.Wait(); err != nil {
		t.Fatal(err)
	}

	var servers []*devcluster.Process
	for index := range shape.ServerCount {
		servers = append(servers, cluster.FindProcess(fmt.Sprint("server-", index)))
		servers[index].Kill()
	}
	time.Sleep(time.Until(deadline))
	for _, server := range servers {
		if err := server.Start(ctx); err != nil {
			t.Fatal(err)
		}
	}
	require.WaitUntil(t, "a quorum answers", func() bool {
		_, err := cluster.Tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "task-0"})
		return err == nil
	})
	quorumTime := time.Now()
	require.WaitUntil(t, "only the fillers are unfinished", func() bool {
		response, err := cluster.Tenant.Tenants.GetTenant(ctx, &umbrav1.GetTenantRequest{})
		return err == nil && response.Load.GetLiveTasks() <= cellCount
	})

	delay := time.Since(quorumTime)
	t.Logf("the last of %d tasks was decided %s after the quorum returned", *outageTaskCount, delay)
	if delay > 5*time.Second {
		t.Error("expected at most 5s")
	}
}
