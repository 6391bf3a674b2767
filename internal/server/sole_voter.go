package server

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

// A server that is rolled back to when it was a shard's only voter must not lead alone. This
// file keeps the evidence against that outside the data directory; see consensus.Assignment.

const directoryRepairInterval = 2 * time.Second

func (s *directoryCache) getAssignment(shardID uint32) consensus.Assignment {
	assignment := consensus.Assignment{Replicas: s.listReplicas(shardID), MayHaveOtherVoters: s.hasReplicatedMarker(shardID)}
	for _, server := range s.loadView().Servers {
		assignment.Servers = append(assignment.Servers, server.Name)
	}
	return assignment
}

// checkCallerDirectory refuses a call if this server takes itself for a shard's only replica, and the caller has seen a later
// directory on another server. Nothing on a machine that was rolled back whole shows that the shard has grown since.
func (s *directoryCache) checkCallerDirectory(ctx context.Context) error {
	current := s.loadView()
	shardID := slices.IndexFunc(current.Shards, func(layout *directorypb.Shard) bool { return len(layout.Replicas) == 1 && layout.Replicas[0] == s.name })
	if shardID < 0 {
		return nil
	}
	header := cmp.Or(metadata.ValueFromIncomingContext(ctx, client.DirectoryRevisionHeader)...)
	if header == "" {
		return nil
	}
	revision, err := strconv.ParseUint(header, 10, 64)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "the header %s is %.40q, expected a decimal number", client.DirectoryRevisionHeader, header)
	}
	if revision > current.Revision {
		return status.Errorf(codes.Unavailable, "server %s is the only replica of shard %d at directory revision %d, but another server has revision %d",
			s.name, shardID, current.Revision, revision)
	}
	return nil
}

// joinReplicatedMarkerPath returns the path of an empty file that exists while the shard may have a voter besides this server.
func (s *directoryCache) joinReplicatedMarkerPath(shardID uint32) string {
	return directory.JoinShardPath(s.credentialsDirectory, shardID) + ".replicated"
}

func (s *directoryCache) hasReplicatedMarker(shardID uint32) bool {
	_, err := os.Stat(s.joinReplicatedMarkerPath(shardID))
	return !errors.Is(err, fs.ErrNotExist)
}

func (s *directoryCache) setReplicatedMarker(shardID uint32, exists bool) error {
	switch path := s.joinReplicatedMarkerPath(shardID); {
	case s.hasReplicatedMarker(shardID) == exists:
		return nil
	case exists:
		return durable.WriteFile(path, nil, 0o600)
	default:
		return cmp.Or(os.Remove(path), durable.SyncDirectory(s.credentialsDirectory))
	}
}

// updateReplicatedMarker removes the marker only on a leader, since any other replica may have been rolled back.
func (s *directoryCache) updateReplicatedMarker(shardID uint32, groupStatus consensus.Status, layout *directorypb.Shard) error {
	hasOtherVoters := slices.ContainsFunc(groupStatus.Members, func(member consensus.MemberStatus) bool { return !member.Learner && member.Name != s.name })
	if hasOtherVoters || groupStatus.Ready && isConverged(groupStatus, layout) {
		return s.setReplicatedMarker(shardID, hasOtherVoters)
	}
	return nil
}

// promoteLearner writes the marker as late as possible: from then on, a restarted sole voter needs a majority.
func (s *directoryCache) promoteLearner(ctx context.Context, shardID uint32, group *consensus.Group, learner consensus.MemberStatus) error {
	if learner.RecoveryState != consensus.RecoveryActive && !s.hasReplicatedMarker(shardID) {
		return nil
	}
	if err := s.setReplicatedMarker(shardID, true); err != nil {
		return err
	}
	return group.ChangeMembership(ctx, consensus.PromoteLearner, learner.Name)
}

// checkReplicasAnswer refuses to assign a shard to servers of which most do not answer. The shard
// could not converge on them, and if it has one voter, that would wait for them after a restart.
func (s *directoryCache) checkReplicasAnswer(ctx context.Context, shardID uint32, servers []string) error {
	if slices.Equal(servers, s.listReplicas(shardID)) {
		return nil
	}
	var silent, unanswered []string
	for _, answer := range callEveryServer(ctx, s, func(ctx context.Context, control serverpb.ControlServiceClient) (*serverpb.GetStatusResponse, error) {
		return control.GetStatus(ctx, &serverpb.GetStatusRequest{})
	}) {
		if answer.err == nil {
			continue
		}
		if silent = append(silent, answer.name); slices.Contains(servers, answer.name) {
			unanswered = append(unanswered, answer.name)
		}
	}
	if 2*len(unanswered) > len(servers) && !replacesOnlyUnanswered(s.listReplicas(shardID), servers, silent) {
		return status.Errorf(codes.Unavailable, "servers %q do not answer, and are most of the replicas of shard %d; start them first", unanswered, shardID)
	}
	return nil
}

// replacesOnlyUnanswered reports whether next keeps every one of present that answers, and adds only servers that do.
// After a forced recovery most replicas are lost, and each such step brings the shard closer to a quorum of them.
func replacesOnlyUnanswered(present, next, silent []string) bool {
	isRemovedButRunning := func(name string) bool { return !slices.Contains(next, name) && !slices.Contains(silent, name) }
	isAddedButSilent := func(name string) bool { return !slices.Contains(present, name) && slices.Contains(silent, name) }
	return !slices.ContainsFunc(present, isRemovedButRunning) && !slices.ContainsFunc(next, isAddedButSilent)
}

// repairDirectoryCopies has each leader send the directory to every server that has an older
// one. A copy that was rolled back may name none of the servers that could be asked for it.
func (s *localReplicas) repairDirectoryCopies(ctx context.Context) {
	if len(s.listLedGroups()) == 0 {
		return
	}
	current := s.loadView()
	// The next round repeats a failed exchange.
	callEveryServer(ctx, s.directoryCache, func(ctx context.Context, control serverpb.ControlServiceClient) (*serverpb.DirectoryOffer, error) {
		answer, err := control.ExchangeDirectory(ctx, &serverpb.DirectoryOffer{Revision: current.Revision})
		if err != nil || answer.Revision >= current.Revision {
			return answer, err
		}
		return control.ExchangeDirectory(ctx, &serverpb.DirectoryOffer{Revision: current.Revision, Directory: current.Directory.Directory})
	})
}
