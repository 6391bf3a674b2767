package evaluator

import (
	"math"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// A push waits for its receiver's schedule in steps of schedulePollInterval milliseconds, at most maxSchedulePolls times.
	schedulePollInterval = 10
	maxSchedulePolls     = 300
	// A synthetic job stages an output of outputBytes with each version.
	outputBytes = 250
)

// version is a stored version of a synthetic job's state.
type version struct {
	content  *ledgerpb.Content
	workDone int64
	// rewriteCount is how many times over the job had rewritten its state, which it does in rotation.
	rewriteCount float64
}

// findVersion returns the stored version that content names, or nil.
func (c *cell) findVersion(id uint64, content *ledgerpb.Content) *version {
	index := slices.IndexFunc(c.disk[id], func(stored *version) bool { return ledger.CompareVersions(stored.content, content) == 0 })
	if index < 0 {
		return nil
	}
	return c.disk[id][index]
}

// estimateOverheadBytes returns what a transfer sends besides the rewritten bytes: the manifests, and the rest of the chunks at the edges
// of the rewritten range. That is 0.1% of a delta of 2 GB, and 15% of one of 100 kB, so it matters only in a scaled scenario.
func estimateOverheadBytes(content *ledgerpb.Content) int64 {
	const bytesPerChunk, bytesPerEntry, fixedBytes = 36, 70, 2_000
	chunkBytes := min(max(int64(math.Sqrt(8*float64(content.StateBytes))), 4<<10), 1<<20)
	return content.StateBytes/chunkBytes*bytesPerChunk + min(chunkBytes, content.StateBytes) + int64(content.Sequence)*bytesPerEntry + fixedBytes
}

// countMissingBytes returns the bytes that the cell must receive for a version: mainly the part of its state that the cell has in no other.
func (c *cell) countMissingBytes(id uint64, missing *version) int64 {
	share := 1.0
	for _, stored := range c.disk[id] {
		share = min(share, math.Abs(missing.rewriteCount-stored.rewriteCount))
	}
	byteCount := int64(c.run.computeSentShare(id, share)*float64(missing.content.StateBytes)) + missing.content.ResultBytes + estimateOverheadBytes(missing.content)
	if len(c.disk[id]) == 0 {
		byteCount += int64(missing.content.Sequence) * outputBytes
	}
	return byteCount
}

// StartOperation implements core.Effects. Only transfers take time.
func (c *cell) StartOperation(operation *core.Operation) {
	var result core.Result
	switch id := operation.ID; operation.Kind {
	case core.OperationProbe:
		// No disk is ever slow, so one probe that never times out spares the events of all others.
		c.schedule(c.run.now, func() { c.core.ExtendProbe(math.MaxInt64 / 4) })
		return
	case core.OperationReplicate:
		c.scheduleAction(c.run.now, func() { c.replicate(operation, nil, 0) })
		return
	case core.OperationFetch:
		c.fetch(operation)
		return
	case core.OperationStart:
		if result = c.restoreState(operation); result.Status == core.StatusOK && len(operation.Task.Spec.Inputs) > 0 {
			c.stageInputs(operation, result)
			return
		}
	case core.OperationPrepare:
		c.stageInputs(operation, result)
		return
	case core.OperationCapture:
		result.Content = c.captureState(operation)
	case core.OperationStop:
		delete(c.instances, id)
	case core.OperationCheck:
		result.Status = c.checkVersion(operation)
	case core.OperationDelete:
		delete(c.disk, id)
	}
	c.completeOperation(operation, result)
}

// CancelOperation implements core.Effects.
func (c *cell) CancelOperation(operation *core.Operation) {
	if cancelled := c.stagings[operation]; cancelled != nil {
		cancelled.endWith(core.Result{Status: core.StatusFailed})
	}
	if cancelled := c.flows[operation]; cancelled != nil {
		c.run.network.abortFlows(func(f *flow) bool { return f == cancelled })
	}
}

func (c *cell) completeOperation(operation *core.Operation, result core.Result) {
	c.schedule(c.run.now, func() { c.core.CompleteOperation(c.run.now, operation, result) })
}

func (c *cell) restoreState(operation *core.Operation) core.Result {
	content, restored := ledger.GetResumePoint(operation.Task).GetContent(), &version{}
	if ledger.HasData(content) {
		restored = c.findVersion(operation.ID, content)
	}
	if restored == nil {
		return core.Result{Status: core.StatusLost}
	}
	c.instances[operation.ID] = restored
	return core.Result{Content: content}
}

func (c *cell) captureState(operation *core.Operation) *ledgerpb.Content {
	id, previous := operation.ID, c.instances[operation.ID]
	content := &ledgerpb.Content{Epoch: operation.Content.Epoch, Sequence: operation.Content.Sequence, ResultTree: []byte("result")}
	if operation.Purpose != core.PurposeResult {
		content.StateTree, content.StateBytes = []byte("state"), operation.Task.Spec.StateBytes
	} else if !operation.HasFailed {
		content.ResultBytes = operation.Task.Spec.SyntheticUsage.GetOutputBytes()
	}
	c.instances[id] = &version{content, operation.WorkDone, previous.rewriteCount + driver.ComputeDirtyShare(operation.Task, operation.WorkDone-previous.workDone)}
	c.disk[id] = append(c.disk[id], c.instances[id])
	return content
}

func (c *cell) checkVersion(operation *core.Operation) core.Status {
	if c.findVersion(operation.ID, operation.Content) == nil {
		return core.StatusLost
	}
	c.disk[operation.ID] = slices.DeleteFunc(c.disk[operation.ID], func(stored *version) bool {
		return ledger.CompareVersions(stored.content, operation.Content) < 0 && ledger.CompareVersions(stored.content, operation.Retained) != 0
	})
	return core.StatusOK
}

// push is a receiver of a replication, which has admitted it.
type push struct {
	receiver *cell
	core     *core.Cell
	receipt  *ledgerpb.Receipt
}

// replicate has each cell of the chain, after those of pushes, admit the version, and then sends it to those that did.
func (c *cell) replicate(operation *core.Operation, pushes []push, pollCount int) {
	id, sent := operation.ID, c.findVersion(operation.ID, operation.Content)
	for _, name := range operation.Cells[len(pushes):] {
		receiver, token := c.run.cellsByName[name], uint64(0)
		if receiver.isAlive {
			token = receiver.core.BeginPush(id, c.name)
		}
		if token == 0 && pollCount < maxSchedulePolls {
			c.scheduleAction(c.run.now+schedulePollInterval, func() { c.replicate(operation, pushes, pollCount+1) })
			return
		} else if token == 0 {
			break
		}
		pushes = append(pushes, push{receiver, receiver.core, &ledgerpb.Receipt{Cell: name, Grant: token}})
		receiver.advance()
	}
	chain := []*cell{c}
	for _, admitted := range pushes {
		chain = append(chain, admitted.receiver)
	}
	c.transferVersion(operation, chain, sent, func(byteCount int64, isComplete bool) core.Result {
		result := core.Result{BytesSent: byteCount, Receipts: endPushes(pushes, id, sent, isComplete)}
		if sent == nil {
			result.Status = core.StatusLost
		}
		return result
	})
}

// endPushes ends each push whose receiver's agent is still the same, and returns their receipts if isComplete.
func endPushes(pushes []push, id uint64, sent *version, isComplete bool) (receipts []*ledgerpb.Receipt) {
	for _, admitted := range pushes {
		if receiver := admitted.receiver; receiver.isAlive && receiver.core == admitted.core {
			receiver.endPush(id, sent, isComplete)
			if isComplete {
				receipts = append(receipts, admitted.receipt)
			}
		}
	}
	return receipts
}

func (c *cell) endPush(id uint64, received *version, isComplete bool) {
	if isComplete {
		c.disk[id] = append(c.disk[id], received)
		c.core.RecordReceived(id, received.content)
	}
	c.core.EndPush(id)
	c.advance()
}

func (c *cell) fetch(operation *core.Operation) {
	chain, id := []*cell{c}, operation.ID
	var fetched *version
	for _, name := range operation.Cells {
		if holder := c.run.cellsByName[name]; fetched == nil && holder.isAlive {
			chain, fetched = []*cell{holder, c}, holder.findVersion(id, operation.Content)
		}
	}
	c.transferVersion(operation, chain, fetched, func(_ int64, isComplete bool) core.Result {
		if !isComplete {
			return core.Result{Status: core.StatusLost}
		}
		c.disk[id] = append(c.disk[id], fetched)
		return core.Result{}
	})
}

// transferVersion sends what the cells of chain lack of sent, which may be nil, and completes the
// operation with the result of finish. byteCount is what has passed the first hop.
func (c *cell) transferVersion(operation *core.Operation, chain []*cell, sent *version, finish func(byteCount int64, isComplete bool) core.Result) {
	if sent == nil || len(chain) == 1 {
		c.completeOperation(operation, finish(0, false))
		return
	}
	hopBytes, owner := make([]int64, len(chain)-1), c.core
	for index, member := range chain[1:] {
		hopBytes[index] = member.countMissingBytes(operation.ID, sent)
	}
	f := &flow{cells: chain, priority: peer.ComputePriority(operation.Purpose, operation.Task.GetMove().GetAttempt()), purpose: operation.Purpose}
	f.end = func(isComplete bool) {
		delete(c.flows, operation)
		result := finish(max(0, hopBytes[0]-int64(f.remainingBytes*f.uses[0].weight)), isComplete)
		if c.core == owner {
			c.completeOperation(operation, result)
		}
	}
	c.flows[operation] = f
	c.run.network.startFlow(f, hopBytes)
}
