package simulation

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// This file runs the servers' routing, package submission, in the simulation. That code
// blocks, so each call of a client is a coroutine, which waits for the simulated shards.

// slotGroupCount is small, so that a slot often moves back to an earlier home.
const slotGroupCount = 3

var errServerFailed = status.Error(codes.Unavailable, "the server failed")

// drawHomes returns a slot table in which the slots of a group share their home.
func (w *fleetWorkload) drawHomes() []uint32 {
	var homes []uint32
	for range slotGroupCount {
		homes = append(homes, uint32(world.DrawOne(w.World, w.shards...).id))
	}
	return slices.Repeat(homes, slot.Count)[:slot.Count]
}

// addView appends the next revision of the directory.
func (w *fleetWorkload) addView(slotTableVersion uint64, homes, previousHomes []uint32) {
	next := &directorypb.Directory{SlotTableVersion: slotTableVersion, Slots: homes, PreviousSlots: previousHomes, Platforms: map[string]uint32{}}
	next.Shards = slices.Repeat([]*directorypb.Shard{{}}, len(w.shards))
	for _, cell := range w.cells {
		next.Platforms[cell.platform] = uint32(cell.shard.id)
	}
	w.views = append(w.views, directory.NewView(directory.Directory{Directory: next}))
}

func (w *fleetWorkload) getLatestView() *directory.View { return w.views[len(w.views)-1] }

// drawView returns the directory of a server, which may have missed any number of changes.
func (w *fleetWorkload) drawView() *directory.View {
	if w.DrawPercent(30) {
		return world.DrawOne(w.World, w.views...)
	}
	return w.getLatestView()
}

// runEnd is the panic that unwinds a call which still waits at the end of its run.
type runEnd struct{}

// stopCoroutines ends the calls that still wait. The goroutine of each would keep the whole run in memory.
func (c *cluster) stopCoroutines() {
	for _, stop := range c.coroutineStops {
		stop()
	}
}

// runOnServer runs call as a coroutine, with the router of a server whose directory is view.
func (w *fleetWorkload) runOnServer(view *directory.View, call func(context.Context, *submission.Router)) {
	transport := &coroutineTransport{fleet: w}
	router := &submission.Router{
		Shards:           shardclient.Client{Transport: transport},
		LoadView:         func() *directory.View { return view },
		RefreshDirectory: func(context.Context) { view = w.getLatestView() },
		OnDecision:       func(*ledgerpb.Decision) {},
		DrawIndex:        w.Random.IntN,
		ForEach:          visitInOrder,
	}
	for shard := range view.ShardCount {
		router.RecordProbe(shard, &shardpb.QueryResult{PressurePermille: world.DrawOne[int64](w.World, -1000, -200, 0, 500), MaxCellPower: world.DrawOne[int64](w.World, 0, 500_000, 2_000_000, 2_000_000)})
	}
	var stop func()
	transport.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != any(runEnd{}) {
				panic(cause)
			}
		}()
		transport.suspend = func() {
			if !yield(struct{}{}) {
				panic(runEnd{})
			}
		}
		call(context.Background(), router)
	})
	w.coroutineStops = append(w.coroutineStops, stop)
	transport.resume()
}

func visitInOrder(count uint32, visit func(index uint32) error) (err error) {
	for index := range count {
		err = cmp.Or(err, visit(index))
	}
	return err
}

// submit sends a request until it has a decision.
func (w *fleetWorkload) submit(r *request, view *directory.View) {
	w.runOnServer(view, func(ctx context.Context, router *submission.Router) {
		entry := &submission.Entry{Command: r.newSubmission(view)}
		submitEntries := router.SubmitToHomes
		if r.spec.Pipeline != nil {
			submitEntries = router.SubmitGroups
		}
		submitEntries(ctx, []*submission.Entry{entry}, submission.IgnoreFinished)
		switch {
		case status.Code(entry.Err) == codes.Unavailable:
			w.retryLater("a submission", func() { w.submit(r, w.drawView()) })
		case status.Code(entry.Err) == codes.InvalidArgument && w.shards[0].restoreCount > 0 && len(r.dependencies) > 0:
			w.resubmitLostRequests(r.dependencies)
			w.retryLater("a submission", func() { w.submit(r, w.drawView()) })
		case entry.Err != nil || entry.Task.GetDecision() == nil:
			w.Failf("P1: the submission of %s was answered without a decision: {%v}, error %v", r.key.RequestId, entry.Task, entry.Err)
		default:
			w.counters["submissions acknowledged"]++
			r.isAcknowledged = true
		}
	})
}

func (r *request) newSubmission(view *directory.View) *ledgerpb.SubmitCommand {
	return &ledgerpb.SubmitCommand{Tenant: r.key.Tenant, RequestId: r.key.RequestId, Spec: proto.CloneOf(r.spec), SlotTableVersion: view.SlotTableVersion}
}

// findOwner calls onFound with the shard that decides the request, unless there is none yet.
func (w *fleetWorkload) findOwner(r *request, view *directory.View, onFound func(*ledgerChecker)) {
	mustExist, restoreCount := r.isAcknowledged, w.shards[0].restoreCount
	w.runOnServer(view, func(ctx context.Context, router *submission.Router) {
		switch _, owner, err := router.QueryTask(ctx, r.key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: r.key}}); {
		case err == nil:
			onFound(w.shards[owner])
		case status.Code(err) == codes.Unavailable:
			w.retryLater("a lookup", func() { w.findOwner(r, w.drawView(), onFound) })
		case mustExist && w.shards[0].restoreCount == restoreCount:
			w.Failf("P1: the acknowledged request %s was not found by slot table %d: %v", r.key.RequestId, view.SlotTableVersion, err)
		}
	})
}

// moveSlots starts a move, unless one is in progress, and ends it once every request ID is imported.
func (w *fleetWorkload) moveSlots() {
	view, homes := w.getLatestView(), w.drawHomes()
	if len(view.PreviousSlots) > 0 || slices.Equal(homes, view.Slots) || w.Now() > fleetFaultDuration {
		return
	}
	w.addView(view.SlotTableVersion+1, homes, view.Slots)
	w.runOnServer(w.getLatestView(), func(ctx context.Context, router *submission.Router) {
		endMove := func(_ context.Context, slotTableVersion uint64) error {
			w.addView(slotTableVersion, homes, nil)
			w.counters["slot moves completed"]++
			return nil
		}
		mover := &submission.SlotMover{Router: router, IsLeader: func() bool { return true }, EndMove: endMove, Logger: slog.New(slog.DiscardHandler)}
		mover.CopyRequestIDs(ctx)
		if len(w.getLatestView().PreviousSlots) > 0 {
			w.Failf("the move to slot table %d was not completed", view.SlotTableVersion+1)
		}
	})
}

// coroutineTransport suspends its coroutine until the simulated shard has answered. It implements shardclient.Transport.
type coroutineTransport struct {
	fleet   *fleetWorkload
	suspend func()
	resume  func() (struct{}, bool)
}

func (t *coroutineTransport) ExecuteBatch(_ context.Context, shard uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	w := t.fleet
	// A server may fail between the commit of a pointer and that of its task.
	if isSentToOwner(commands[0].GetSubmit()) && w.DrawPercent(20) {
		return nil, errServerFailed
	}
	results := make([]*ledgerpb.Result, len(commands))
	for index, command := range commands {
		onResult := func(result *ledgerpb.Result) {
			w.checkRoutedResult(command.GetSubmit(), result)
			results[index] = result
			if !slices.Contains(results, nil) {
				t.resume()
			}
		}
		if submit := command.GetSubmit(); submit != nil {
			w.callAboutTask(w.findRequest(submit.RequestId), w.shards[shard], command, onResult)
		} else {
			w.execute(clientHost, w.shards[shard], command, onResult)
		}
	}
	t.suspend()
	return results, nil
}

func isSentToOwner(submit *ledgerpb.SubmitCommand) bool {
	return submit.GetHasOwner() && submit.ForwardTo == nil
}

func (w *fleetWorkload) checkRoutedResult(submit *ledgerpb.SubmitCommand, result *ledgerpb.Result) {
	switch {
	case result.Refusal == ledgerpb.Refusal_REFUSAL_STALE_ROUTE:
		w.counters["stale routes refused"]++
	case isSentToOwner(submit) && submission.IsPointer(result.Task):
		w.Failf("P1: the owner of %s answered with a pointer to shard %d", submit.RequestId, result.Task.OwnerShard)
	case submit.GetHasOwner() && !isSentToOwner(submit):
		w.counters["pointers imported"]++
	}
}

func (w *fleetWorkload) findRequest(requestID string) *request {
	return w.requests[slices.IndexFunc(w.requests, func(r *request) bool { return r.key.RequestId == requestID })]
}

// Query supports the reads of package submission: of tasks, of slots, and of the slot fence.
func (t *coroutineTransport) Query(_ context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	w := t.fleet
	// The list has the requests of the future too, which no shard has yet.
	selected := slices.DeleteFunc(slices.Clone(w.requests), func(r *request) bool {
		if slots := query.GetSlotRequests(); slots != nil {
			return !slots.IsMember[slot.Compute(r.key.Tenant, r.key.RequestId)]
		}
		isKey := func(key *ledgerpb.TaskKey) bool { return key.GetRequestId() == r.key.RequestId }
		return !isKey(query.GetTask()) && !slices.ContainsFunc(query.GetRequests().GetKeys(), isKey)
	})
	result := &shardpb.QueryResult{}
	w.query(w.shards[shard], selected, func(read queryResult) {
		result.SlotFence = read.getFence()
		result.Tasks = slices.DeleteFunc(slices.Clone(read.tasks), func(task *ledgerpb.Task) bool { return task == nil })
		if read.fence != nil {
			result.Settings = append(result.Settings, read.fence)
		}
		t.resume()
	})
	t.suspend()
	return result, nil
}
