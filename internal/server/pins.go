package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/server/recurrence"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// A submission pins its inputs until its deadline before any shard has decided it,
// and the artifact's shard never hears how the task ends. So a pin holds
// until it is lowered to what the unfinished tasks of all shards need. That is
// safe once every shard refuses the submissions that have pinned and are not yet decided.
const (
	pinSweepInterval = 30 * time.Second
	// pinClockMargin allows for the clock of a shard's next leader, in milliseconds.
	pinClockMargin   = 500
	maxUnpinAttempts = 3
)

type artifactName struct{ tenant, name string }

// inputUsage is the result of a scan of the unfinished tasks.
type inputUsage struct {
	// deadlines holds the latest deadline of the tasks that name each artifact.
	deadlines map[artifactName]int64
	// decidedThroughTime is a submission deadline up to which the scan has missed no submission.
	decidedThroughTime int64
	// isIncomplete is set if a shard is being restored, and so may yet repeat a requeue or an update.
	isIncomplete bool
	// isArchived is set once the archive has the ends of the tasks that the scan has not found.
	isArchived bool
}

// scanInputs reads the unfinished tasks and the schedules of tenant, or of all if it is empty.
func (s *dataRelay) scanInputs(ctx context.Context, tenant string) (*inputUsage, error) {
	query := &shardpb.Query{Kind: &shardpb.Query_Tasks{Tasks: &storepb.TaskFilter{
		Tenant: tenant, HasInputs: true, Statuses: []ledgerpb.Status{ledgerpb.Status_STATUS_PENDING, ledgerpb.Status_STATUS_STARTED},
	}}}
	// A stale copy of the directory could lack a shard.
	if _, err := s.readDirectory(ctx); err != nil {
		return nil, err
	}
	usage := &inputUsage{deadlines: map[artifactName]int64{}, decidedThroughTime: planner.Never}
	var mutex sync.Mutex
	err := shardclient.ForEachShard(s.loadView().ShardCount, func(shard uint32) error {
		return s.shards.QueryEveryPage(ctx, shard, query, func(page *shardpb.QueryResult) {
			mutex.Lock()
			defer mutex.Unlock()
			usage.decidedThroughTime = min(usage.decidedThroughTime, page.Time-pinClockMargin)
			usage.isIncomplete = usage.isIncomplete || page.Reconciling
			for _, task := range page.Tasks {
				for input := range listArtifactInputs(task.Spec) {
					name := artifactName{task.Tenant, input.Artifact}
					usage.deadlines[name] = max(usage.deadlines[name], task.Spec.Deadline)
				}
			}
		})
	})
	if err != nil {
		return nil, err
	}
	scheduled, err := recurrence.ListArtifacts(ctx, s.shards, tenant)
	for owner, names := range scheduled {
		for _, name := range names {
			usage.deadlines[artifactName{owner, name}] = scheduledPinTime
		}
	}
	return usage, err
}

// pinUsedArtifacts pins the inputs of every unfinished task. A restore can lose a pin, or repeat a requeue without one.
func (s *dataRelay) pinUsedArtifacts(ctx context.Context) error {
	usage, err := s.scanInputs(ctx, "")
	if err != nil {
		return err
	}
	pins := map[artifactName]*artifactPin{}
	for name, deadline := range usage.deadlines {
		pins[name] = &artifactPin{until: deadline}
	}
	s.commitPins(ctx, pins)
	for _, pin := range pins {
		if pin.err != nil && !isMissingInput(pin.err) {
			return pin.err
		}
	}
	return nil
}

// lowerPin applies usage to artifact, whose record was read before the scan began. It fails with codes.Aborted if that was pinned again.
func (s *dataRelay) lowerPin(ctx context.Context, artifact *ledgerpb.Object, usage *inputUsage) error {
	neededUntil := usage.deadlines[artifactName{artifact.Tenant, artifact.Name}]
	if neededUntil >= artifact.PinnedUntil || artifact.SubmissionDeadline > usage.decidedThroughTime {
		return nil
	}
	if usage.isIncomplete {
		return status.Errorf(codes.ResourceExhausted, "a shard is being restored, and does not know yet whether a task needs artifact %q", artifact.Name)
	}
	// The recovery of a shard would undo the end of a task, but not the release of its input on another shard.
	if !usage.isArchived {
		if err := shardclient.ForEachShard(s.loadView().ShardCount, func(shard uint32) error { return s.awaitArchive(ctx, shard) }); err != nil {
			return err
		}
		usage.isArchived = true
	}
	unpin := &ledgerpb.UnpinArtifact{PinnedUntil: neededUntil, ObjectId: artifact.Id, SubmissionDeadline: artifact.SubmissionDeadline}
	_, err := s.changeArtifact(ctx, &shardpb.ArtifactKey{Tenant: artifact.Tenant, Name: artifact.Name}, &ledgerpb.ArtifactCommand{Kind: &ledgerpb.ArtifactCommand_Unpin{Unpin: unpin}}, nil)
	if status.Code(err) == codes.NotFound {
		return nil
	}
	return err
}

// deleteUnusedArtifact calls releasePin and then deleteArtifact, and repeats both if the artifact is pinned again meanwhile.
// That pin may be of a call that changes nothing, such as the repeated submission of a finished task.
func deleteUnusedArtifact(name string, releasePin func() (isUnused bool, err error), deleteArtifact func() error) error {
	for range maxUnpinAttempts {
		isUnused, err := releasePin()
		if status.Code(err) == codes.Aborted {
			continue
		} else if err != nil {
			return err
		}
		if err := deleteArtifact(); !isUnused || status.Code(err) != codes.FailedPrecondition {
			return err
		}
	}
	return status.Errorf(codes.Aborted, "submissions or updates that name artifact %q keep arriving; try again when they have stopped", name)
}

// releaseUnusedPin unpins the artifact, if it exists and no unfinished task names it. It waits for submissions in progress.
func (s *dataRelay) releaseUnusedPin(ctx context.Context, key *shardpb.ArtifactKey) (isUnused bool, _ error) {
	artifact, err := s.findArtifact(ctx, key)
	if status.Code(err) == codes.NotFound || err == nil && artifact.PinnedUntil == 0 {
		return true, nil
	}
	if err != nil {
		return false, err
	}
	usage, err := s.scanInputs(ctx, key.Tenant)
	if err == nil && usage.deadlines[artifactName{key.Tenant, key.Name}] == 0 && artifact.SubmissionDeadline > usage.decidedThroughTime {
		wait.Sleep(ctx, time.Duration(min(artifact.SubmissionDeadline-usage.decidedThroughTime, replication.SubmissionLease+pinClockMargin)+pinClockMargin)*time.Millisecond)
		usage, err = s.scanInputs(ctx, key.Tenant)
	}
	if err != nil {
		return false, err
	}
	return usage.deadlines[artifactName{key.Tenant, key.Name}] == 0, s.lowerPin(ctx, artifact.Object, usage)
}

// sweepPins lowers the pins of the artifacts in the shards that this server leads, so that they expire on time.
func (s *Server) sweepPins(ctx context.Context) {
	if err := s.lowerLedPins(ctx); err != nil && ctx.Err() == nil {
		s.logger.Warn("artifact pins not checked", "error", err)
	}
}

func (s *Server) lowerLedPins(ctx context.Context) error {
	var pinned []*ledgerpb.Object
	for shard := range s.listLedGroups() {
		if !slices.Contains(s.loadView().ArtifactShards, shard) {
			continue
		}
		if err := s.shards.QueryEveryPage(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Artifacts{}}, func(page *shardpb.QueryResult) {
			pinned = append(pinned, slices.DeleteFunc(page.Objects, func(artifact *ledgerpb.Object) bool { return artifact.PinnedUntil == 0 })...)
		}); err != nil {
			return err
		}
	}
	if len(pinned) == 0 {
		return nil
	}
	usage, err := s.data.scanInputs(ctx, "")
	for index := 0; err == nil && index < len(pinned); index++ {
		if err = s.data.lowerPin(ctx, pinned[index], usage); status.Code(err) == codes.Aborted {
			err = nil
		}
	}
	return err
}
