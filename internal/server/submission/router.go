// Package submission routes a request to the shard that decides it.
//
// The slot of a request ID selects its home shard, which deduplicates it. The
// home decides the request, or commits a pointer to the shard that owns it. The
// package also finds a task through its pointer, moves slots between homes, and
// repairs the pointers of a restored shard. The simulation runs it unchanged.
package submission

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

// Router submits requests and finds their tasks. Its exported fields must be set before its first use.
type Router struct {
	Shards shardclient.Client
	// LoadView returns the server's copy of the directory, and RefreshDirectory tries to update it.
	LoadView         func() *directory.View
	RefreshDirectory func(context.Context)
	// OnDecision is called with each decision that answers a submission.
	OnDecision func(*ledgerpb.Decision)
	// DrawIndex returns a random index below count. ForEach is shardclient.ForEachShard, except in the simulation.
	DrawIndex func(count int) int
	ForEach   func(count uint32, visit func(index uint32) error) error

	shardHealth [directory.MaxShards]shardHealth
	groups      groupCache
}

// Entry is one request on its way to a decision.
type Entry struct {
	Command *ledgerpb.SubmitCommand
	// Index is the request's position in its batch.
	Index int
	// destination holds the homes at first, and the owner after a pointer.
	destination directory.Homes
	Home        uint32
	Task        *ledgerpb.Task
	Err         error
	// isSearched is set once every shard has been searched for the request ID.
	isSearched bool
}

// GetShard returns the shard that has answered with the entry's task, or with the conflict of its spec.
func (e *Entry) GetShard() uint32 { return e.destination.Current }

// FinishFunc gets submissions that have their task or their error. Calls may be concurrent.
type FinishFunc func([]*Entry)

// IgnoreFinished is the FinishFunc of a caller that waits for all of its submissions.
func IgnoreFinished([]*Entry) {}

// SubmitToHomes returns once each of submissions has been passed to finish.
func (r *Router) SubmitToHomes(ctx context.Context, submissions []*Entry, finish FinishFunc) {
	r.refreshUnknownPlatforms(ctx, submissions)
	submissions = r.refuseUnroutable(ctx, submissions, finish)
	current := r.LoadView()
	for _, entry := range submissions {
		entry.destination = current.FindHomes(entry.Command.Tenant, entry.Command.RequestId)
		entry.Home = entry.destination.Current
		r.routeSubmission(current, entry.Command, entry.Home)
		if entry.isSearched {
			entry.Command.MayHaveOtherOwner = false
		}
	}
	r.executeSubmissions(ctx, current, submissions, finish)
}

// refreshUnknownPlatforms tries to update the directory if it lacks a platform of submissions. Any shard but the platform's would reject the task for good.
func (r *Router) refreshUnknownPlatforms(ctx context.Context, submissions []*Entry) {
	current := r.LoadView()
	for _, entry := range submissions {
		for _, platform := range entry.Command.Spec.GetPlatforms() {
			if _, isKnown := current.Platforms[platform]; !isKnown {
				r.RefreshDirectory(ctx)
				return
			}
		}
	}
}

// executeSubmissions runs one batch for each destination that submissions have, concurrently.
func (r *Router) executeSubmissions(ctx context.Context, current *directory.View, submissions []*Entry, finish FinishFunc) {
	var batches sync.WaitGroup
	for len(submissions) > 0 {
		// Partition in place: the batch of the first entry's destination, in order, and then the rest.
		batch, rest := submissions[:0], []*Entry(nil)
		destination := submissions[0].destination
		for _, entry := range submissions {
			if entry.destination == destination {
				batch = append(batch, entry)
			} else {
				rest = append(rest, entry)
			}
		}
		submissions = rest
		if len(rest) == 0 {
			r.decideBatch(ctx, current, batch, finish)
		} else {
			batches.Go(func() { r.decideBatch(ctx, current, batch, finish) })
		}
	}
	batches.Wait()
}

// decideBatch runs submissions that have one destination. It then sends those
// that got a pointer to their owners, and routes again those that met a slot fence.
func (r *Router) decideBatch(ctx context.Context, current *directory.View, batch []*Entry, finish FinishFunc) {
	shard := batch[0].destination.Current
	results, err := r.executeAtDestination(ctx, current, batch)
	finished := batch[:0]
	var forwarded, misrouted, uncertain []*Entry
	for index, entry := range batch {
		entry.Err = err
		if err == nil {
			r.recordResult(ctx, shard, entry, results[index])
		}
		switch {
		case entry.Err == nil && IsPointer(entry.Task) && entry.Command.GroupOwner == nil:
			entry.followPointer()
			forwarded = append(forwarded, entry)
		case err == nil && results[index].Refusal == ledgerpb.Refusal_REFUSAL_STALE_ROUTE:
			entry.Command = copyWithoutRoute(entry.Command)
			misrouted = append(misrouted, entry)
		case err == nil && results[index].Refusal == ledgerpb.Refusal_REFUSAL_POINTER_UNCERTAIN:
			uncertain = append(uncertain, entry)
		default:
			finished = append(finished, entry)
		}
	}
	if len(finished) > 0 {
		finish(finished)
	}
	r.executeSubmissions(ctx, current, forwarded, finish)
	r.submitAfterSearch(ctx, current, uncertain, finish)
	switch {
	case len(misrouted) == 0:
	case r.refreshSlotTable(ctx, current.SlotTableVersion) != nil:
		finish(misrouted)
	default:
		r.SubmitToHomes(ctx, misrouted, finish)
	}
}

// followPointer directs the entry, whose task is a pointer, to the owner.
func (e *Entry) followPointer() {
	e.Command = copyWithoutRoute(e.Command)
	e.Command.HasOwner, e.Command.Ownership = true, ledger.GetOwnership(e.Task)
	// An owner that is being restored may have lost the fence of a transfer.
	e.Command.MayHaveOtherOwner = !e.isSearched
	e.destination = directory.Homes{Current: e.Task.OwnerShard, Previous: e.Task.OwnerShard}
}

// copyWithoutRoute returns a new command, because the router may still hold submit.
func copyWithoutRoute(submit *ledgerpb.SubmitCommand) *ledgerpb.SubmitCommand {
	return &ledgerpb.SubmitCommand{Tenant: submit.Tenant, RequestId: submit.RequestId, Spec: submit.Spec,
		SlotTableVersion: submit.SlotTableVersion, SubmissionDeadline: submit.SubmissionDeadline, GroupOwner: submit.GroupOwner}
}

func (r *Router) executeAtDestination(ctx context.Context, current *directory.View, batch []*Entry) ([]*ledgerpb.Result, error) {
	destination := batch[0].destination
	if destination.IsMoving() {
		keys := make([]*ledgerpb.TaskKey, len(batch))
		for index, entry := range batch {
			keys[index] = &ledgerpb.TaskKey{Tenant: entry.Command.Tenant, RequestId: entry.Command.RequestId}
		}
		if err := r.importRequests(ctx, current, destination.Previous, keys); err != nil {
			return nil, err
		}
	}
	commands := make([]*ledgerpb.Command, len(batch))
	messages := make([]struct {
		command ledgerpb.Command
		kind    ledgerpb.Command_Submit
	}, len(batch))
	for index, entry := range batch {
		message := &messages[index]
		message.kind.Submit = entry.Command
		message.command.Kind = &message.kind
		commands[index] = &message.command
	}
	return r.Shards.ExecuteBatch(ctx, destination.Current, commands)
}

// recordResult sets the entry's error, its task, or the pointer to follow.
func (r *Router) recordResult(ctx context.Context, shard uint32, entry *Entry, result *ledgerpb.Result) {
	entry.Task, entry.Err = result.Task, shardclient.ConvertRefusal(result)
	if result.Refusal == ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS {
		entry.Task, entry.Err = r.resolveConflict(ctx, shard, entry.Command, entry.Err)
		if status.Code(entry.Err) == codes.AlreadyExists {
			entry.Task, entry.Err = r.matchDecryptedTask(ctx, shard, entry.Command, entry.Err)
		}
	}
	if entry.Err == nil && IsPointer(entry.Task) && isTransferred(entry.Task) {
		entry.Task, entry.Err = r.completeTransfer(ctx, entry.Command, entry.Task)
	}
	if entry.Err == nil && !IsPointer(entry.Task) {
		r.OnDecision(entry.Task.Decision)
	}
}
