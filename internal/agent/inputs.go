package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/agent/inputs"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// errUnreserved ends the staging ahead of a move that has no storage for it, as when the task has not reserved
// its unpacked size after an upgrade. The new instance completes the staging.
var errUnreserved = errors.New("the move reserves too little storage")

// stageInputs gives the job its inputs and its image. It outlasts an outage of the servers or of the holders.
func (w *workspace) stageInputs(ctx context.Context, task *ledgerpb.Task) (err error) {
	if task.Spec.Exec == nil && len(task.Spec.Inputs) == 0 {
		return nil
	}
	for failureCount := 0; ; failureCount++ {
		err = w.staging.Stage(ctx, task, &w.job, func(byteCount int64) error { return w.reserveUnpackedBytes(ctx, task, byteCount) })
		switch code := status.Code(err); {
		case errors.Is(err, inputs.ErrUnusable), code == codes.NotFound, code == codes.DataLoss:
			return fmt.Errorf("%w: %w", driver.ErrJobFailed, err)
		case err == nil, code == codes.Unknown && !errors.Is(err, inputs.ErrUnavailable): // An error of this cell's disk.
			return err
		}
		w.cell.agent.logConnectionFailure(failureCount, "stage inputs", err)
		if !wait.Sleep(ctx, computeRetryDelay(failureCount)) {
			return err
		}
	}
}

// stageArrival is stageInputs for a task that moves to this cell.
func (w *workspace) stageArrival(ctx context.Context, task *ledgerpb.Task) error {
	w.cell.applyInput(func(int64) { w.isStagingArrival = true })
	err := w.stageInputs(ctx, task)
	if errors.Is(err, inputs.ErrPending) {
		err = nil
	}
	if err != nil && w.usesTransitStorage {
		w.staging.Release()
		w.usesTransitStorage = false
	}
	w.cell.applyInput(func(int64) { w.isStagingArrival, w.hasAttemptedStaging, w.stagingErr = false, true, err })
	return err
}

// awaitStaging implements checkpoint.TransportConfig.AwaitStaging.
func (c *cell) awaitStaging(ctx context.Context, id checkpoint.ObjectID) error {
	var stagingErr error
	err := c.waitUntil(ctx, func() bool {
		w := c.workspaces[uint64(id)]
		if w == nil || !w.hasAttemptedStaging || w.isStagingArrival {
			return false
		}
		stagingErr = w.stagingErr
		return true
	})
	switch {
	case err != nil, errors.Is(stagingErr, errUnreserved):
		return err
	case errors.Is(stagingErr, driver.ErrJobFailed):
		return fmt.Errorf("%w: %w", checkpoint.ErrNotFound, stagingErr)
	}
	return stagingErr
}

// reserveUnpackedBytes waits until the ledger reserves byteCount for the unpacked inputs of task. If this
// cell lacks that storage, the planner fences the instance, which cancels ctx. The target of a move cannot ask, nor can a job before its start.
func (w *workspace) reserveUnpackedBytes(ctx context.Context, task *ledgerpb.Task, byteCount int64) error {
	c := w.cell
	if byteCount <= task.Spec.UnpackedBytes {
		return w.acquireTransitStorage(ctx, task)
	} else if task.Cell != c.name || w.isStagingArrival {
		return fmt.Errorf("%w: the inputs unpack to %d bytes, and unpacked_bytes=%d", errUnreserved, byteCount, task.Spec.UnpackedBytes)
	}
	c.applyInput(func(int64) { c.core.RequestUnpackedBytes(task.Id, task.Epoch, byteCount) })
	return c.waitUntil(ctx, func() bool { return c.core.MayUnpack(task.Id, task.Epoch) })
}

// acquireTransitStorage waits until no version is in transit, if task moves here with SharesStorage and has not unpacked its inputs yet.
func (w *workspace) acquireTransitStorage(ctx context.Context, task *ledgerpb.Task) error {
	c := w.cell
	if task.Cell == c.name || !task.Move.GetSharesStorage() || w.usesTransitStorage {
		return nil
	}
	var admission core.UnpackingAdmission
	err := c.waitUntil(ctx, func() bool {
		admission = c.core.AdmitArrivalUnpacking(task.Id)
		return admission != core.UnpackingDelayed
	})
	if admission == core.UnpackingRefused {
		return fmt.Errorf("%w: it has shares_storage, and its handoff precedes the staging", errUnreserved)
	}
	w.usesTransitStorage = err == nil
	return err
}

// inputBudget implements inputs.Budget.
type inputBudget struct{ cell *cell }

func (b inputBudget) GetUnreservedBytes() int64 {
	c := b.cell
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.agent.record.StorageBytes - c.core.SumReservedBytes()
}

// inputNetwork implements inputs.Network.
type inputNetwork struct{ cell *cell }

func getInputPriority() checkpoint.Priority { return peer.ComputePriority(core.PurposeFetch, 0) }

func getSourceVersion(source *agentpb.InputSource) checkpoint.Version {
	return checkpoint.Version{Epoch: source.Epoch, Sequence: source.Sequence}
}

func (n inputNetwork) LocateInputs(ctx context.Context, request *agentpb.LocateInputsRequest) ([]*agentpb.InputSource, error) {
	request.Cell, request.Platform = n.cell.name, n.cell.platform
	s, err := n.cell.getDialedSession()
	if err != nil {
		return nil, err
	}
	response, err := agentpb.NewInputServiceClient(s.connection.Load()).LocateInputs(ctx, request)
	return response.GetSources(), err
}

func (n inputNetwork) OpenOwnCopy(ctx context.Context, source *agentpb.InputSource) (inputs.Tree, error) {
	if !slices.ContainsFunc(source.Replicas, func(holder *agentpb.InputHolder) bool { return holder.Cell == n.cell.name }) {
		return nil, errors.New("this cell holds no copy")
	}
	return n.cell.store.OpenResult(ctx, checkpoint.ObjectID(source.ObjectId), getSourceVersion(source))
}

func (n inputNetwork) OpenCache(ctx context.Context, holder *agentpb.InputHolder, key string) (inputs.Tree, error) {
	return n.cell.transport.OpenCachedInput(ctx, checkpoint.Peer{Name: holder.Cell}, key, getInputPriority())
}

func (n inputNetwork) OpenReplica(ctx context.Context, holder *agentpb.InputHolder, source *agentpb.InputSource) (inputs.Tree, error) {
	if holder.IsGround {
		n.cell.agent.groundCells.Store(holder.Cell, true)
	}
	return n.cell.transport.OpenResultByDigest(ctx, checkpoint.Peer{Name: holder.Cell, Address: holder.Address},
		checkpoint.ObjectID(source.ObjectId), getSourceVersion(source), source.ResultTree, getInputPriority())
}

func (n inputNetwork) PaceReception(ctx context.Context, byteCount int) error {
	return n.cell.receiveLimiter.Wait(ctx, getInputPriority(), byteCount)
}
