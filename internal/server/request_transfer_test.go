package server

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func (c *testCluster) executeSubmit(shard uint32, submit *ledgerpb.SubmitCommand) (*ledgerpb.Result, error) {
	server := c.nodes["s0"].server
	submit.Tenant, submit.SlotTableVersion = testTenant, server.loadView().SlotTableVersion
	submit.Spec = &ledgerpb.Spec{Power: 1, MinPower: 1, Duration: 1000, MaxDuration: 1000, Deadline: testDeadline.AsTime().UnixMilli()}
	return server.shards.Execute(c.t.Context(), shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: submit}})
}

// interruptSubmission commits only the pointer of a submission, and returns its ownership.
func (c *testCluster) interruptSubmission(requestID string, owner uint32) *ledgerpb.Ownership {
	home := c.nodes["s0"].server.loadView().FindHomes(testTenant, requestID).Current
	return ledger.GetOwnership(require.Value(c.executeSubmit(home, &ledgerpb.SubmitCommand{RequestId: requestID, ForwardTo: &owner})).Task)
}

func TestDelayedSubmissionCreatesNoTaskAfterATransfer(t *testing.T) {
	t.Parallel()
	c := startTwoShards(t)
	for home := range uint32(2) {
		requestID := c.findRequestID(home)
		ownership := c.interruptSubmission(requestID, 1)
		require.Value(c.tenant.Submit(t.Context(), requestID, newTestSpec(10, "p0")))

		_, err := c.executeSubmit(1, &ledgerpb.SubmitCommand{RequestId: requestID, HasOwner: true, Ownership: ownership})

		requireCode(t, codes.AlreadyExists, err)
		requireCode(t, codes.AlreadyExists, getError(c.tenant.Submit(t.Context(), requestID, newTestSpec(10, "p1"))))
		c.getTask(requestID)
	}
	c.requireEachTaskOnce(2)
}

func TestSubmissionCompletesAnInterruptedTransfer(t *testing.T) {
	t.Parallel()
	c := startTwoShards(t)
	for owner, requestID := range c.listRequestIDs(0, 2) {
		ownership := &ledgerpb.Ownership{ClaimedAt: c.interruptSubmission(requestID, 1).ClaimedAt, TransferCount: 1}
		require.Value(c.executeSubmit(1, &ledgerpb.SubmitCommand{RequestId: requestID, HasOwner: true, IsTransfer: true, ForwardTo: new(uint32(0)), Ownership: ownership}))

		require.Value(c.tenant.Submit(t.Context(), requestID, newTestSpec(10, fmt.Sprint("p", owner))))

		if actual := c.findOwner(requestID); actual != uint32(owner) {
			t.Errorf("the task is on shard %d, expected %d", actual, owner)
		}
	}
	c.requireEachTaskOnce(2)
}

func TestRequestIDWithoutATaskTakesALaterDeadline(t *testing.T) {
	t.Parallel()
	c := startTwoShards(t)
	key, spec := &ledgerpb.TaskKey{Tenant: testTenant, RequestId: c.findRequestID(0)}, newTestSpec(10, "p1")
	c.interruptSubmission(key.RequestId, 1)
	spec.Deadline = timestamppb.New(testDeadline.AsTime().Add(100 * 24 * time.Hour))

	require.Value(c.tenant.Submit(t.Context(), key.RequestId, spec))

	pointer := require.Value(c.nodes["s0"].server.shards.Query(t.Context(), 0, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})).Tasks[0]
	if !ledger.CoversDeadline(pointer, spec.Deadline.AsTime().UnixMilli()) {
		t.Errorf("pointer = %v, expected one that covers the deadline %v", pointer, spec.Deadline)
	}
}

func TestConcurrentTransfersDuringASlotMoveCreateOneTask(t *testing.T) {
	t.Parallel()
	const requestCount, shardCount = 60, 3
	c, ctx := startTwoShards(t), t.Context()
	c.addShard(2, []string{"s1"}, "p4", "p5", "p6", "p7")
	for index := range requestCount {
		c.interruptSubmission(fmt.Sprint(index), uint32(index%shardCount))
	}
	var rebalance sync.WaitGroup
	defer rebalance.Wait()
	rebalance.Go(func() { require.Value(c.operator.Cluster.RebalanceSlots(ctx, &umbrav1.RebalanceSlotsRequest{})) })

	owners := make([]uint32, requestCount)
	for index := range requestCount {
		var submissions sync.WaitGroup
		var errs [shardCount]error
		for shard, platform := range []string{"p0", "p1", "p4"} {
			submissions.Go(func() { _, errs[shard] = c.tenant.Submit(ctx, fmt.Sprint(index), newTestSpec(1, platform)) })
		}
		submissions.Wait()
		owners[index] = c.findOwner(fmt.Sprint(index))
		for shard, err := range errs {
			if isOwner := uint32(shard) == owners[index]; isOwner && err != nil || !isOwner && status.Code(err) != codes.AlreadyExists {
				t.Errorf("request %d is on shard %d, and its submission for shard %d has the error %v", index, owners[index], shard, err)
			}
		}
	}

	rebalance.Wait()
	require.WaitUntil(t, "the move has ended", func() bool { return len(c.nodes["s0"].server.loadView().PreviousSlots) == 0 })
	c.requireEachTaskOnce(requestCount)
	for index, expected := range owners {
		if owner := c.findOwner(fmt.Sprint(index)); owner != expected {
			t.Errorf("request %d is on shard %d, expected %d", index, owner, expected)
		}
	}
}
