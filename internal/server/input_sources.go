package server

import (
	"bytes"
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
	// A smaller input is not worth a detour through a cache that may have evicted it.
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
			sources[offset], err = s.locateInput(ctx, request, task, shard, inputs[offset], request.FirstIndex+uint32(offset))
			return err
		})
	}
	return &agentpb.LocateInputsResponse{Sources: sources}, lookups.Wait()
}

func (s *inputService) locateInput(ctx context.Context, request *agentpb.LocateInputsRequest, task *ledgerpb.Task, shard uint32, input *ledgerpb.Input, index uint32) (*agentpb.InputSource, error) {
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

	holders := object.listInputHolders(request.Platform, input)
	for _, holder := range holders {
		source.Replicas = append(source.Replicas, &agentpb.InputHolder{Cell: holder.Name, Address: holder.Address})
		// An agent of 0.1.0 serves no consumer, and one of c299a07 does not show it the empty directories.
		if cell := object.cells[holder.Name]; cell.GetAgent().GetProtocolVersion() >= ledger.AgentProtocol && (input.Task == "" || ledger.IsAgentUpgraded(cell)) {
			continue
		}
		if relay := (&agentpb.ReadInputRequest{Cell: request.Cell, Task: request.Task, InputIndex: index}); input.Task == "" {
			source.Relay = relay
		} else {
			source.OutputRelay = relay
		}
	}
	isRemote := len(holders) == 0 || object.cells[holders[0].Name].GetPlatform() != request.Platform
	if input.SizeBytes >= minTrackedBytes && isRemote && s.canCacheInput(ctx, shard, request.Cell, input) {
		for _, cell := range s.tracker.addCell(trackedInput{request.Platform, request.Task.Tenant, string(source.ResultTree)}, request.Cell, time.Now()) {
			source.Caches = append(source.Caches, &agentpb.InputHolder{Cell: cell})
		}
	}
	return source, nil
}

func newReplacedInputError(input *ledgerpb.Input) error {
	return status.Errorf(codes.DataLoss, "input %q was replaced by another artifact of that name", input.Artifact)
}

// listInputHolders returns the holders in the order in which a cell of platform should ask them for input.
func (o *storedObject) listInputHolders(platform string, input *ledgerpb.Input) []checkpoint.Peer {
	holders := o.listPeers((*ledgerpb.Replica).GetVerified)
	rand.Shuffle(len(holders), func(a, b int) { holders[a], holders[b] = holders[b], holders[a] })
	isRemote := func(holder checkpoint.Peer) bool { return o.cells[holder.Name].GetPlatform() != platform }
	holders = append(slices.DeleteFunc(slices.Clone(holders), isRemote), slices.DeleteFunc(holders, func(holder checkpoint.Peer) bool { return !isRemote(holder) })...)
	if input.Task != "" {
		o.sortByRelease(holders)
	}
	o.sortByLiveness(holders)
	return holders
}

// canCacheInput reports whether the cell's copy of input will be complete. An earlier agent omits the empty directories of a task's outputs.
func (s *inputService) canCacheInput(ctx context.Context, shard uint32, cell string, input *ledgerpb.Input) bool {
	if input.Task == "" {
		return true
	}
	result, err := s.shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_CellRecord{CellRecord: cell}})
	return err == nil && len(result.Cells) == 1 && ledger.IsAgentUpgraded(result.Cells[0].Record)
}

func (s *inputService) ReadInput(request *agentpb.ReadInputRequest, stream agentpb.InputService_ReadInputServer) error {
	task, shard, err := s.findAssignedTask(stream.Context(), request.Cell, request.Task, request.InputIndex)
	if err != nil {
		return err
	}
	input := task.Spec.Inputs[request.InputIndex]
	send := func(data []byte) error { return stream.Send(&agentpb.ReadInputResponse{Data: data}) }
	sendNextPath := func(path string) error { return stream.Send(&agentpb.ReadInputResponse{NextPath: []byte(path)}) }
	if input.Task != "" {
		return s.relayTaskInput(stream.Context(), shard, input, request, send, sendNextPath)
	}
	// An agent of 0.1.0 has not called LocateInputs.
	key := &shardpb.ArtifactKey{Tenant: task.Tenant, Name: input.Artifact}
	artifact, err := s.findCompleteArtifact(stream.Context(), key)
	if err != nil {
		return err
	}
	if mayHaveOtherContent(task, input, artifact.Object) {
		return newReplacedInputError(input)
	}
	return s.relayArtifact(stream.Context(), key, request.Offset, send)
}

// relayTaskInput passes to send the file of input's producer that request names, or else the path of each of its files or empty directories.
// sendNextPath precedes each following file.
func (s *dataRelay) relayTaskInput(ctx context.Context, shard uint32, input *ledgerpb.Input, request *agentpb.ReadInputRequest, send func([]byte) error, sendNextPath func(string) error) error {
	tree, err := s.openResult(ctx, func() (*storedObject, error) {
		return s.queryObject(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Object{Object: input.TaskId}})
	})
	if tree == nil {
		return cmp.Or(err, status.Errorf(codes.NotFound, "the outputs of task %q have expired", input.Task))
	}
	defer tree.Close()
	if len(request.Path) > 0 {
		sendCopy := func(data []byte) error { return send(bytes.Clone(data)) }
		if err := tree.ReadFile(string(request.Path), request.Offset, sendCopy); err != nil || !request.ReadsFollowingFiles {
			return convertCellError(ctx, err)
		}
		files, err := tree.ListFiles()
		firstIndex := slices.IndexFunc(files, func(file checkpoint.FileInfo) bool { return file.Path == string(request.Path) })
		for index := firstIndex + 1; err == nil && index < len(files); index++ {
			if err = sendNextPath(files[index].Path); err == nil {
				err = tree.ReadFile(files[index].Path, 0, sendCopy)
			}
		}
		return convertCellError(ctx, err)
	}
	if request.ListsEmptyDirectories {
		paths, err := tree.ListEmptyDirectories()
		for index := 0; err == nil && index < len(paths); index++ {
			err = send([]byte(paths[index] + "/"))
		}
		return convertCellError(ctx, err)
	}
	files, err := tree.ListFiles()
	for index := 0; err == nil && index < len(files); index++ {
		err = send([]byte(files[index].Path))
	}
	return convertCellError(ctx, err)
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
