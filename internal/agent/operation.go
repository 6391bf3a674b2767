package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/agent/inputs"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// runOperation does the work of an operation, without the cell's mutex.
func (c *cell) runOperation(ctx context.Context, operation *core.Operation) core.Result {
	var result core.Result
	var err error
	switch operation.Kind {
	case core.OperationPrepare:
		err = c.getWorkspace(operation.ID).prepareArrival(ctx, operation)
	case core.OperationStart:
		w := c.getWorkspace(operation.ID)
		w.staging.ProducerSources = c.locateOwnResults(operation.ProducerResults)
		result.Content, err = w.startInstance(ctx, operation.Task)
	case core.OperationCapture:
		c.releaseObsoletePoint(ctx, operation)
		if operation.Original != nil {
			result.Content, err = c.copyResult(ctx, operation)
		} else {
			err = c.getWorkspace(operation.ID).captureVersion(ctx, operation, &result)
		}
	case core.OperationStop:
		err = c.getWorkspace(operation.ID).remove(operation.KeepsLogs)
	case core.OperationReplicate:
		result, err = c.replicateVersion(ctx, operation)
		if operation.Purpose == core.PurposeResult && classifyError(err) == core.StatusLost {
			if err = c.repairResult(ctx, operation.ID, err); err == nil {
				result, err = c.replicateVersion(ctx, operation)
			}
		}
	case core.OperationAwaitStaging:
		err = c.transport.AwaitStaging(ctx, checkpoint.Peer{Name: operation.Task.Move.Target}, checkpoint.ObjectID(operation.ID))
	case core.OperationSync:
		err = c.agent.exits.flush(0)
	case core.OperationOffer:
		err = c.offerHandoff(ctx, operation)
	case core.OperationStoreSchedule:
		err = c.storeSchedule(operation)
	case core.OperationCheck:
		err = c.checkCopy(ctx, operation)
	case core.OperationFetch:
		err = c.fetchCopy(ctx, operation)
	case core.OperationProbe:
		err = c.probeDisk()
	case core.OperationList:
		result.Versions, err = c.listVersions()
	case core.OperationDelete:
		id, release := checkpoint.ObjectID(operation.ID), c.store.ReleaseObject
		if operation.KeepsLogs {
			release = c.store.ReleaseAllButLogs
		}
		err = c.releaseVersions(id, func(checkpoint.Version) bool { return true }, func() error { return release(id) })
	}
	if err != nil {
		result.Status, result.Message = classifyError(err), err.Error()
	}
	return result
}

func classifyError(err error) core.Status {
	switch {
	case errors.Is(err, errDiskShortage), errors.Is(err, checkpoint.ErrSourceDamaged), errors.Is(err, inputs.ErrDamaged):
		return core.StatusDiskAtFault
	case errors.Is(err, driver.ErrJobFailed), errors.Is(err, checkpoint.ErrTooLarge):
		return core.StatusJobFailed
	case errors.Is(err, checkpoint.ErrNotFound), errors.Is(err, checkpoint.ErrCorrupt):
		return core.StatusLost
	}
	return core.StatusFailed
}

func getVersion(content *ledgerpb.Content) checkpoint.Version {
	return checkpoint.Version{Epoch: content.GetEpoch(), Sequence: content.GetSequence()}
}

func describeSnapshot(snapshot checkpoint.Snapshot) *ledgerpb.Content {
	content := &ledgerpb.Content{
		Epoch: snapshot.Version.Epoch, Sequence: snapshot.Version.Sequence,
		StateBytes: snapshot.State.Bytes, ResultBytes: snapshot.Result.Bytes,
		StateTree: getTreeDigest(snapshot.State), ResultTree: getTreeDigest(snapshot.Result),
	}
	if snapshot.State.Exists() {
		label, _ := readLabel(snapshot)
		content.Image = label.Image
	}
	return content
}

// matchSnapshot returns an error unless snapshot has the trees that the ledger names in expected.
func matchSnapshot(snapshot checkpoint.Snapshot, expected *ledgerpb.Content) error {
	stateTree, resultTree := getTreeDigest(snapshot.State), getTreeDigest(snapshot.Result)
	if len(expected.StateTree) > 0 && !bytes.Equal(stateTree, expected.StateTree) || !bytes.Equal(resultTree, expected.ResultTree) {
		return fmt.Errorf("object %d version %s has trees %x and %x, expected %x and %x: %w", snapshot.Object, snapshot.Version,
			stateTree, resultTree, expected.StateTree, expected.ResultTree, checkpoint.ErrCorrupt)
	}
	return nil
}

// findSnapshot returns the stored version that content names.
func (c *cell) findSnapshot(id checkpoint.ObjectID, content *ledgerpb.Content) (checkpoint.Snapshot, error) {
	snapshot, err := c.store.GetSnapshot(id, getVersion(content))
	if err != nil {
		return snapshot, err
	}
	return snapshot, matchSnapshot(snapshot, content)
}

// captureAndSendParts is Store.Capture, except that it copies each part of a pre-copy along
// the operation's chain meanwhile. It leaves failures to the replication that follows.
func (c *cell) captureAndSendParts(ctx context.Context, operation *core.Operation, request checkpoint.CaptureRequest, result *core.Result) (checkpoint.Snapshot, error) {
	request.RequiresUnchangedState = operation.Purpose != core.PurposePrecopy
	if operation.Purpose == core.PurposePrecopy { // Any other capture pauses its job, and goes first.
		request.Priority = peer.ComputePriority(operation.Purpose, operation.Task.Move.GetAttempt())
	}
	if operation.PartCount <= 1 {
		return c.store.Capture(ctx, request)
	}
	parts := make(chan checkpoint.Version, operation.PartCount)
	request.PartCount, request.OnPart = operation.PartCount, func(version checkpoint.Version) { parts <- version }
	var sender sync.WaitGroup
	sender.Go(func() {
		for version := range parts {
			part := *operation
			part.Content = &ledgerpb.Content{Epoch: version.Epoch, Sequence: version.Sequence}
			sent, _ := c.replicateVersion(ctx, &part)
			result.BytesSent += sent.BytesSent
			if len(sent.Receipts) < len(part.Cells) {
				return
			}
		}
	})
	defer sender.Wait()
	defer close(parts)
	return c.store.Capture(ctx, request)
}

func (c *cell) replicateVersion(ctx context.Context, operation *core.Operation) (core.Result, error) {
	chain := toPeers(c.listReachableChain(operation))
	if operation.Purpose == core.PurposeHandoff {
		c.reachPoint(ctx, fault.PointPaused, operation.Task)
	}
	priority := peer.ComputePriority(operation.Purpose, operation.Task.Move.GetAttempt())
	if operation.Purpose == core.PurposeResult {
		priority = peer.ComputePriority(operation.Purpose, uint64(operation.Task.Spec.Deadline))
	}
	options := checkpoint.PushOptions{IsRecoveryPoint: operation.IsPoint, MinimizesBytes: operation.MinimizesBytes}
	options.Capability, _ = proto.Marshal(operation.Object) // The record was decoded, so it is valid.
	receipts, err := c.transport.ReplicateWithOptions(ctx, checkpoint.ObjectID(operation.ID), getVersion(operation.Content), chain, priority, options)
	var result core.Result
	for _, receipt := range receipts {
		if receipt.Err != nil {
			if err == nil {
				c.agent.Logger.Warn("replica failed", "cell", c.name, "id", operation.ID, "peer", receipt.Peer, "error", receipt.Err)
			}
			if errors.Is(receipt.Err, checkpoint.ErrCongested) {
				result.CongestedCells = append(result.CongestedCells, receipt.Peer)
			}
			continue
		}
		if result.Receipts == nil {
			result.BytesSent = receipt.BytesReceived
		}
		result.Receipts = append(result.Receipts, &ledgerpb.Receipt{Cell: receipt.Peer, Grant: receipt.Grant})
	}
	if operation.Purpose == core.PurposeHandoff && len(result.Receipts) == len(operation.Cells) {
		c.reachPoint(ctx, fault.PointVerified, operation.Task)
	}
	return result, err
}

// copyResult stores the result of a fenced instance as the version of the collecting one.
func (c *cell) copyResult(ctx context.Context, operation *core.Operation) (*ledgerpb.Content, error) {
	id, source, destination := checkpoint.ObjectID(operation.ID), getVersion(operation.Original), getVersion(operation.Content)
	snapshot, err := c.store.CopyVersion(ctx, id, source, destination)
	if classifyError(err) == core.StatusLost {
		if err = c.repairResult(ctx, operation.ID, err); err == nil {
			snapshot, err = c.store.CopyVersion(ctx, id, source, destination)
		}
	}
	if err != nil {
		return nil, err
	}
	c.recordCopyEvent(umbrav1.JobEventKind_JOB_EVENT_KIND_COPY_VERIFIED, snapshot)
	return describeSnapshot(snapshot), nil
}

// reachPoint lets a fault test hold the move that task, the source's record, describes.
func (c *cell) reachPoint(ctx context.Context, point fault.Point, task *ledgerpb.Task) {
	if task.GetMove() != nil {
		c.agent.ReachPoint(ctx, point, fault.Move{SourceCell: task.Cell, TargetCell: task.Move.Target})
	}
}

func (c *cell) checkCopy(ctx context.Context, operation *core.Operation) error {
	id := checkpoint.ObjectID(operation.ID)
	if _, err := c.findSnapshot(id, operation.Content); err != nil {
		return err
	}
	c.releaseOlderVersions(ctx, operation)
	if !operation.Scrub {
		return nil
	}
	err := c.store.ScrubVersions(ctx, id, getVersion(operation.Content))
	if operation.SavesScrubPosition && ctx.Err() == nil {
		c.saveScrubPosition(operation.ID)
	}
	return err
}

// suspectObject has the core scrub an object in which a read has met damage.
func (c *cell) suspectObject(id checkpoint.ObjectID) {
	c.applyInput(func(int64) { c.core.SuspectObject(uint64(id)) })
}

// releaseOlderVersions deletes what the operation's version, which is stored,
// supersedes. A failure costs only space, until the next version.
func (c *cell) releaseOlderVersions(ctx context.Context, operation *core.Operation) {
	if operation.KeepsVersions {
		return
	}
	id, version := checkpoint.ObjectID(operation.ID), getVersion(operation.Content)
	retained := getVersion(operation.Retained)
	isReleased := func(stored checkpoint.Version) bool { return stored.Compare(version) < 0 && stored != retained }
	err := c.releaseVersions(id, isReleased, func() error { return c.store.ReleaseBefore(ctx, id, version, retained) })
	if operation.IsFinal && len(operation.Content.StateTree) == 0 {
		err = errors.Join(err, c.store.ReleaseState(ctx, id))
	}
	if errors.Is(err, checkpoint.ErrCorrupt) {
		c.suspectObject(id)
	}
	if err != nil && ctx.Err() == nil {
		c.agent.Logger.Warn("release old versions", "cell", c.name, "id", id, "error", err)
	}
}

// releaseObsoletePoint deletes operation.Obsolete, once the job's record on the disk names a later point.
// A failure costs only space, until the ledger records a later version.
func (c *cell) releaseObsoletePoint(ctx context.Context, operation *core.Operation) {
	if operation.Obsolete == nil || c.agent.exits.flush(0) != nil {
		return
	}
	id := checkpoint.ObjectID(operation.ID)
	isObsolete := func(stored checkpoint.Version) bool { return stored == getVersion(operation.Obsolete) }
	if err := c.releaseVersions(id, isObsolete, func() error { return c.store.ReleaseVersions(ctx, id, isObsolete) }); err != nil && ctx.Err() == nil {
		c.agent.Logger.Warn("release an obsolete point", "cell", c.name, "id", id, "error", err)
	}
}

// releaseVersions announces that release deletes the versions that isReleased selects, and calls it.
func (c *cell) releaseVersions(id checkpoint.ObjectID, isReleased func(checkpoint.Version) bool, release func() error) error {
	snapshots, err := c.store.ListSelectedSnapshots(id, isReleased)
	for _, snapshot := range snapshots {
		c.recordCopyEvent(umbrav1.JobEventKind_JOB_EVENT_KIND_COPY_RELEASED, snapshot)
	}
	return errors.Join(err, release())
}

// fetchCopy tries each holder in turn. Its error is checkpoint.ErrNotFound unless this cell is at fault.
func (c *cell) fetchCopy(ctx context.Context, operation *core.Operation) error {
	if operation.IsSalvage {
		return c.salvageCopy(ctx, operation)
	}
	id := checkpoint.ObjectID(operation.ID)
	failures := []error{fmt.Errorf("none of %d holders serves object %d: %w", len(operation.Cells), id, checkpoint.ErrNotFound)}
	for _, holder := range operation.Cells {
		snapshot, err := c.transport.Fetch(ctx, checkpoint.Peer{Name: holder}, id, getVersion(operation.Content), peer.ComputePriority(operation.Purpose, 0))
		if err == nil {
			err = c.acceptCopy(ctx, operation, snapshot)
		}
		if err == nil || ctx.Err() != nil || errors.Is(err, checkpoint.ErrDiskFull) {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func (c *cell) salvageCopy(ctx context.Context, operation *core.Operation) error {
	snapshot, err := c.transport.Salvage(ctx, toPeers(operation.Cells), checkpoint.ObjectID(operation.ID), getVersion(operation.Content), peer.ComputePriority(operation.Purpose, 0))
	if err != nil {
		return err
	}
	return c.acceptCopy(ctx, operation, snapshot)
}

// acceptCopy completes a fetch that has stored snapshot.
func (c *cell) acceptCopy(ctx context.Context, operation *core.Operation, snapshot checkpoint.Snapshot) error {
	if err := matchSnapshot(snapshot, operation.Content); err != nil {
		return err
	}
	c.recordCopyEvent(umbrav1.JobEventKind_JOB_EVENT_KIND_COPY_VERIFIED, snapshot)
	c.releaseOlderVersions(ctx, operation)
	return nil
}

func toPeers(cellNames []string) []checkpoint.Peer {
	peers := make([]checkpoint.Peer, len(cellNames))
	for index, name := range cellNames {
		peers[index].Name = name
	}
	return peers
}
