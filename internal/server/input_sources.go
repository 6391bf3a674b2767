package server

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	maxLocatedInputs     = 512
	maxConcurrentLookups = 32
	// Inputs below minTrackedBytes bypass peer caches, which may have evicted them.
	minTrackedBytes = 1 << 20
	maxTrackedCells = 3
	trackingPeriod  = 30 * time.Minute
)

// inputService tells agents where their inputs are. The bytes travel from cell to cell.
type inputService struct {
	agentpb.UnimplementedInputServiceServer
	*dataRelay
	tracker cacheTracker
}

// findAssignedTask returns the task and its shard, if the caller's cell runs or receives it and it has the input.
func (s *inputService) findAssignedTask(ctx context.Context, cell string, key *ledgerpb.TaskKey, inputIndex uint32) (*ledgerpb.Task, uint32, error) {
	errDenied := status.Errorf(codes.PermissionDenied, "cell %.70q has no task with this input", cell)
	if key == nil || !getCaller(ctx).node.HasCell(cell) {
		return nil, 0, errDenied
	}
	result, shard, err := s.submissions.QueryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	if status.Code(err) == codes.NotFound {
		return nil, 0, errDenied
	} else if err != nil {
		return nil, 0, err
	}
	task := result.Tasks[0]
	isAssigned := task.Cell == cell || task.Move.GetTarget() == cell
	if !isAssigned || !ledger.IsStarted(task) || int(inputIndex) >= len(task.Spec.Inputs) {
		return nil, 0, errDenied
	}
	return task, shard, nil
}

func (s *inputService) LocateInputs(ctx context.Context, request *agentpb.LocateInputsRequest) (*agentpb.LocateInputsResponse, error) {
	task, shard, err := s.findAssignedTask(ctx, request.Cell, request.Task, request.FirstIndex)
	if err != nil {
		return nil, err
	}
	inputs := task.Spec.Inputs[request.FirstIndex:]
	sources := make([]*agentpb.InputSource, min(len(inputs), maxLocatedInputs))
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	for offset := range sources {
		lookups.Go(func() (err error) {
			sources[offset], err = s.locateInput(ctx, request, task, shard, inputs[offset])
			return err
		})
	}
	return &agentpb.LocateInputsResponse{Sources: sources}, lookups.Wait()
}

func (s *inputService) locateInput(ctx context.Context, request *agentpb.LocateInputsRequest, task *ledgerpb.Task, shard uint32, input *ledgerpb.Input) (*agentpb.InputSource, error) {
	if input.Task != "" && ledger.AwaitsProducer(task, input.TaskId) {
		return &agentpb.InputSource{IsPending: true}, nil
	}
	var object *storedObject
	var err error
	source := &agentpb.InputSource{Path: checkpoint.ArtifactPath}
	if input.Task == "" {
		object, err = s.findCompleteArtifact(ctx, &shardpb.ArtifactKey{Tenant: request.Task.Tenant, Name: input.Artifact})
	} else {
		source.Path = driver.OutputDirectoryName
		object, err = s.queryObject(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Object{Object: input.TaskId}})
	}
	switch {
	case err != nil:
		return nil, err
	case object == nil && input.SizeBytes == 0, object != nil && len(object.Content.GetResultTree()) == 0:
		return source, nil
	case object == nil || object.isLost():
		return nil, status.Errorf(codes.DataLoss, "every copy of input %q was destroyed", cmp.Or(input.Artifact, input.Task))
	case input.Task == "" && mayHaveOtherContent(task, input, object.Object):
		return nil, newReplacedInputError(input)
	}
	source.ObjectId, source.Sha256, source.ResultTree = object.Id, object.Digest, object.Content.ResultTree
	source.Epoch, source.Sequence = object.Content.Epoch, object.Content.Sequence

	holders := object.listInputHolders(request.Platform)
	for _, holder := range holders {
		source.Replicas = append(source.Replicas, &agentpb.InputHolder{Cell: holder.Name, Address: holder.Address, IsGround: object.isGround(holder)})
	}
	isRemote := len(holders) == 0 || object.cells[holders[0].Name].GetPlatform() != request.Platform
	if input.SizeBytes >= minTrackedBytes && isRemote {
		for _, cell := range s.tracker.addCell(trackedInput{request.Platform, request.Task.Tenant, string(source.ResultTree)}, request.Cell, time.Now()) {
			source.Caches = append(source.Caches, &agentpb.InputHolder{Cell: cell})
		}
	}
	return source, nil
}

func newReplacedInputError(input *ledgerpb.Input) error {
	return status.Errorf(codes.DataLoss, "input %q was replaced by another artifact of that name", input.Artifact)
}

// listInputHolders returns the holders in the order in which a cell of platform should ask them.
func (o *storedObject) listInputHolders(platform string) []checkpoint.Peer {
	holders := o.listPeers((*ledgerpb.Replica).GetVerified)
	rand.Shuffle(len(holders), func(a, b int) { holders[a], holders[b] = holders[b], holders[a] })
	// A version with a copy on the ground may have been unable to cross a crosslink.
	computeDistance := func(holder checkpoint.Peer) int {
		switch {
		case o.cells[holder.Name].GetPlatform() == platform:
			return 0
		case o.isGround(holder):
			return 1
		}
		isNeighbor := func(other checkpoint.Peer) bool {
			return other.Name != holder.Name && o.cells[other.Name].GetPlatform() == o.cells[holder.Name].GetPlatform()
		}
		// A lone copy is usually the producer's, whose link also carries its next results.
		if !slices.ContainsFunc(holders, isNeighbor) {
			return 3
		}
		return 2
	}
	distances := map[string]int{}
	for _, holder := range holders {
		distances[holder.Name] = computeDistance(holder)
	}
	slices.SortStableFunc(holders, func(a, b checkpoint.Peer) int { return distances[a.Name] - distances[b.Name] })
	o.sortByLiveness(holders)
	return holders
}

// cacheTracker remembers the first cells of each platform that have asked for an input. The cells of
// a platform all ask their shard's leader. What a failover forgets costs one more transfer a platform.
type cacheTracker struct {
	mutex   sync.Mutex
	inputs  map[trackedInput]*trackedCells
	sweptAt time.Time
}

type trackedInput struct{ platform, tenant, digest string }

type trackedCells struct {
	names     []string
	requestAt time.Time
}

// addCell records that cell asks for input, and returns the cells that have asked before it.
func (t *cacheTracker) addCell(input trackedInput, cell string, now time.Time) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.sweptAt) > time.Minute {
		t.sweptAt = now
		maps.DeleteFunc(t.inputs, func(_ trackedInput, cells *trackedCells) bool { return now.Sub(cells.requestAt) > trackingPeriod })
	}
	if t.inputs == nil {
		t.inputs = map[trackedInput]*trackedCells{}
	}
	cells := cmp.Or(t.inputs[input], &trackedCells{})
	t.inputs[input], cells.requestAt = cells, now
	if index := slices.Index(cells.names, cell); index >= 0 {
		return cells.names[:index]
	}
	earlier := cells.names
	if len(earlier) < maxTrackedCells {
		cells.names = append(cells.names, cell)
	}
	return earlier
}
