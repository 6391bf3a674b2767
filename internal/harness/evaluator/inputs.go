package evaluator

import (
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// inputRetryDelay is the milliseconds after which a cell looks again for a holder of an input.
const inputRetryDelay = 1_000

// staging is an operation that waits for the inputs of its task, which the cell fetches concurrently.
type staging struct {
	cell         *cell
	operation    *core.Operation
	result       core.Result
	pendingCount int
	flows        map[*flow]bool
}

// stageInputs completes operation with result once the cell has every input of its task.
func (c *cell) stageInputs(operation *core.Operation, result core.Result) {
	s := &staging{cell: c, operation: operation, result: result, pendingCount: 1, flows: map[*flow]bool{}}
	c.stagings[operation] = s
	for _, input := range operation.Task.Spec.Inputs {
		if input.SizeBytes > 0 {
			s.pendingCount++
			s.fetchInput(input)
		}
	}
	s.countArrival()
}

func (s *staging) isActive() bool { return s.cell.stagings[s.operation] == s }

func (s *staging) countArrival() {
	if s.pendingCount--; s.pendingCount == 0 {
		s.endWith(s.result)
	}
}

// endWith completes the operation, unless that is done, and aborts its fetches.
func (s *staging) endWith(result core.Result) {
	if !s.isActive() {
		return
	}
	delete(s.cell.stagings, s.operation)
	s.cell.completeOperation(s.operation, result)
	if len(s.flows) > 0 {
		s.cell.run.network.abortFlows(func(f *flow) bool { return s.flows[f] })
	}
}

func (s *staging) fetchInput(input *ledgerpb.Input) {
	c, r := s.cell, s.cell.run
	object := r.state.Object(input.TaskId)
	if input.Artifact != "" {
		object = r.state.FindArtifact(s.operation.Task.Tenant, input.Artifact)
	}
	switch source := c.findInputSource(object); {
	case !s.isActive():
	case source == c:
		s.countArrival()
	case source != nil:
		var f *flow
		f = r.network.sendBytes([]*cell{source, c}, input.SizeBytes, func(isComplete bool) {
			if delete(s.flows, f); isComplete {
				c.cachedInputs[object.Id] = true
			}
			s.fetchInput(input)
		})
		s.flows[f] = true
	case hasVerifiedReplica(object):
		r.events.Push(r.now+inputRetryDelay, func() { s.fetchInput(input) })
	default:
		s.endWith(core.Result{Status: core.StatusJobFailed, Message: fmt.Sprintf("every copy of input %q was destroyed", input.Path)})
	}
}

func hasVerifiedReplica(object *ledgerpb.Object) bool {
	for _, replica := range object.GetReplicas() {
		if replica.Verified {
			return true
		}
	}
	return false
}

// findInputSource returns the nearest live cell with the content of object, in the order in which an agent asks them, or nil.
func (c *cell) findInputSource(object *ledgerpb.Object) *cell {
	if object == nil {
		return nil
	}
	hasContent := func(holder *cell) bool {
		return holder.isAlive && (holder.cachedInputs[object.Id] || ledger.FindReplica(object, holder.name).GetVerified() && holder.findVersion(object.Id, object.Content) != nil)
	}
	cellCount := c.run.fleet.CellsPerPlatform
	for offset := range cellCount {
		if holder := c.run.cells[c.platformIndex*cellCount+(c.index+offset)%cellCount]; hasContent(holder) {
			return holder
		}
	}
	var holders []*cell
	for offset := range object.Replicas {
		if holder := c.run.cellsByName[object.Replicas[(c.index+offset)%len(object.Replicas)].Cell]; hasContent(holder) {
			holders = append(holders, holder)
		}
	}
	for index, holder := range holders {
		if slices.ContainsFunc(holders[index+1:], func(other *cell) bool { return other.platformIndex == holder.platformIndex }) {
			return holder
		}
	}
	return append(holders, nil)[0]
}
