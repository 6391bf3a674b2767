package agent

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// taskInputNetwork is the inputs.Network of one task. It keeps what the servers answer in cell.inputSources, with which
// the job is staged again where they cannot be asked: after a reset, and on its partner.
type taskInputNetwork struct {
	inputNetwork
	taskID uint64
}

func (n taskInputNetwork) LocateInputs(ctx context.Context, request *agentpb.LocateInputsRequest) ([]*agentpb.InputSource, error) {
	c, first := n.cell, int(request.FirstIndex)
	c.mutex.Lock()
	known, hasClaim := c.inputSources[n.taskID].GetSources(), c.core.HasClaim(n.taskID)
	c.mutex.Unlock()
	if hasClaim && first < len(known) {
		return known[first:], nil
	} else if hasClaim {
		return nil, status.Errorf(codes.Unavailable, "the ledger has yet to adopt the instance of task %d on cell %s", n.taskID, c.name)
	}
	if first > len(known) { // Archives are located before the inputs that precede them.
		request.FirstIndex = uint32(len(known))
		if _, err := n.LocateInputs(ctx, request); err != nil {
			return nil, err
		}
		request.FirstIndex = uint32(first)
		return n.LocateInputs(ctx, request)
	}
	sources, err := n.inputNetwork.LocateInputs(ctx, request)
	if err == nil {
		c.mutex.Lock()
		c.inputSources[n.taskID] = &agentpb.InputSources{Sources: slices.Concat(known[:first], sources, known[min(len(known), first+len(sources)):])}
		c.mutex.Unlock()
	}
	return sources, err
}

// recordProducerSources adds to cell.inputSources the inputs of task that sources, a Staging.ProducerSources, has provided, for which no server was asked.
func (c *cell) recordProducerSources(task *ledgerpb.Task, sources map[uint64]*agentpb.InputSource) {
	if len(sources) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := slices.Clone(c.inputSources[task.Id].GetSources())
	for index, input := range task.Spec.Inputs {
		if source := sources[input.TaskId]; source != nil && index <= len(known) {
			known = slices.Replace(known, index, min(index+1, len(known)), source)
		}
	}
	c.inputSources[task.Id] = &agentpb.InputSources{Sources: known}
}

// locateOwnResults returns the sources of the outputs in results, which this cell stores. Both are by task id.
func (c *cell) locateOwnResults(results map[uint64]*ledgerpb.Content) map[uint64]*agentpb.InputSource {
	sources := make(map[uint64]*agentpb.InputSource, len(results))
	for id, content := range results {
		sources[id] = &agentpb.InputSource{
			ObjectId: id, Epoch: content.GetEpoch(), Sequence: content.GetSequence(), ResultTree: content.GetResultTree(),
			Path: driver.OutputDirectoryName, Replicas: []*agentpb.InputHolder{{Cell: c.name}},
		}
	}
	return sources
}
