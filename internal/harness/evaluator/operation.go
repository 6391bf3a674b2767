package evaluator

import (
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// StartOperation implements core.Effects. Only transfers take time, and no operation fails.
func (c *cell) StartOperation(operation *core.Operation) {
	result, byteCount := core.Result{Content: operation.Content}, int64(0)
	switch operation.Kind {
	case core.OperationCapture:
		result.Content = &ledgerpb.Content{Epoch: operation.Content.Epoch, Sequence: operation.Content.Sequence, ResultTree: []byte("result")}
		if operation.Purpose != core.PurposeResult {
			result.Content.StateTree, result.Content.StateBytes = []byte("state"), operation.Task.Spec.StateBytes
		}
		c.savedWork[operation.ID] = operation.WorkDone
	case core.OperationReplicate:
		result = c.replicate(operation)
		byteCount = result.BytesSent
	case core.OperationFetch:
		byteCount = operation.Content.StateBytes
		c.savedWork[operation.ID] = c.run.cellsByName[operation.Cells[0]].savedWork[operation.ID]
	case core.OperationDelete:
		delete(c.savedWork, operation.ID)
	}
	c.schedule(c.run.queueTransfer(c.platformIndex, byteCount), func() { c.core.CompleteOperation(c.run.now, operation, result) })
}

// replicate stores the newest version on the operation's cells, and returns the bytes that they lacked.
func (c *cell) replicate(operation *core.Operation) (result core.Result) {
	id := operation.ID
	for _, name := range operation.Cells {
		peer, missingShare := c.run.cellsByName[name], 1.0
		if savedWork, exists := peer.savedWork[id]; exists {
			missingShare = min(1, driver.ComputeDirtyShare(operation.Task, c.savedWork[id]-savedWork))
		}
		peer.savedWork[id] = c.savedWork[id]
		result.BytesSent = max(result.BytesSent, int64(missingShare*float64(operation.Content.StateBytes)))
		for _, replica := range c.run.state.Object(id).GetReplicas() {
			if replica.Cell == name {
				result.Receipts = append(result.Receipts, &ledgerpb.Receipt{Cell: name, Grant: replica.Grant})
			}
		}
	}
	return result
}

// queueTransfer queues byteCount on a platform's backplane, and returns when it has passed.
func (r *run) queueTransfer(platformIndex int, byteCount int64) int64 {
	if byteCount == 0 {
		return r.now
	}
	freeAt := &r.backplaneFreeAt[platformIndex]
	*freeAt = max(*freeAt, r.now) + int64(float64(byteCount)*8000/r.fleet.BackplaneBitsPerSecond)
	return *freeAt
}
