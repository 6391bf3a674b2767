package server

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// Shard 0 orders the changes to the directory, and each server works from a
// copy on its own disk, so routing and authentication outlive shard 0. A copy
// only moves to higher revisions. The server that commits a change pushes it to
// the others; one that missed the push polls shard 0, or a peer if shard 0 is down.
const (
	directoryKey = "directory/content"
	// directoryRevisionKey is small enough to poll.
	directoryRevisionKey     = "directory/revision"
	directoryRefreshInterval = 500 * time.Millisecond
)

// view is a revision of the directory with the tables that routing derives from it. It is immutable.
type view struct {
	directory.Directory
	shardCount uint32
	// populatedShards lists the shards that have a platform.
	populatedShards []uint32
	// storageShards lists those that can keep copies on two platforms, or all of them if none can.
	storageShards []uint32
}

func newView(source directory.Directory) *view {
	derived := &view{Directory: source, shardCount: source.CountReadyShards()}
	for shard, platformCount := range source.CountPlatforms() {
		if platformCount > 0 {
			derived.populatedShards = append(derived.populatedShards, uint32(shard))
		}
		if platformCount > 1 {
			derived.storageShards = append(derived.storageShards, uint32(shard))
		}
	}
	if len(derived.storageShards) == 0 {
		derived.storageShards = derived.populatedShards
	}
	return derived
}

func (s *Server) loadView() *view { return s.currentView.Load() }

func (s *Server) listReplicas(shard uint32) []string {
	if shards := s.loadView().Shards; int(shard) < len(shards) {
		return shards[shard].Replicas
	}
	return nil
}

// adoptDirectory replaces this server's copy if offered, which may be nil, is newer.
func (s *Server) adoptDirectory(offered *directorypb.Directory) {
	s.adoptionMutex.Lock()
	defer s.adoptionMutex.Unlock()
	adopted := directory.Directory{Directory: offered}
	if offered.GetRevision() <= s.loadView().Revision {
		return
	}
	if err := adopted.Validate(); err != nil {
		s.logger.Error("directory refused", "revision", offered.Revision, "error", err)
		return
	}
	// A revocation takes effect even if the disk fails; a restart then fetches it again.
	if err := adopted.Save(s.config.CredentialsDirectory); err != nil {
		s.logger.Error("directory not saved", "revision", offered.Revision, "error", err)
	}
	s.currentView.Store(newView(adopted))
	s.peers.closeRemoved(s.loadView())
}

// readSetting returns a setting of shard 0. One that does not exist has revision 0.
func (s *Server) readSetting(ctx context.Context, key string) (*ledgerpb.Setting, error) {
	return s.readShardSetting(ctx, 0, key)
}

func (s *Server) readShardSetting(ctx context.Context, shard uint32, key string) (*ledgerpb.Setting, error) {
	result, err := s.query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: key}})
	if settings := result.GetSettings(); len(settings) > 0 && settings[0].Key == key {
		return settings[0], nil
	}
	return &ledgerpb.Setting{Key: key}, err
}

func (s *Server) listSettings(ctx context.Context, prefix string) ([]*ledgerpb.Setting, error) {
	result, err := s.query(ctx, 0, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: prefix}})
	return result.GetSettings(), err
}

// putSettings writes settings atomically. It fails with codes.Aborted if one is not at its Revision.
func (s *Server) putSettings(ctx context.Context, shard uint32, audit *ledgerpb.AuditRecord, settings ...*ledgerpb.Setting) (*ledgerpb.Result, error) {
	return s.execute(ctx, shard, &ledgerpb.Command{Audit: audit, Kind: &ledgerpb.Command_PutSettings{PutSettings: &ledgerpb.SettingsCommand{Settings: settings}}})
}

// updateSetting replaces a setting of shard 0 with what edit makes of its value,
// retrying after a conflict. Unless audit has a call ID, edit must be idempotent,
// because a write that a failover repeats conflicts with itself.
func (s *Server) updateSetting(ctx context.Context, audit *ledgerpb.AuditRecord, key string, edit func(value []byte) ([]byte, error)) error {
	return s.updateShardSetting(ctx, 0, audit, key, edit)
}

func (s *Server) updateShardSetting(ctx context.Context, shard uint32, audit *ledgerpb.AuditRecord, key string, edit func(value []byte) ([]byte, error)) error {
	for {
		setting, err := s.readShardSetting(ctx, shard, key)
		if err != nil {
			return err
		}
		value, err := edit(setting.Value)
		if err != nil || audit.GetCallId() == 0 && slices.Equal(value, setting.Value) {
			return err
		}
		if _, err := s.putSettings(ctx, shard, audit, &ledgerpb.Setting{Key: key, Value: value, Revision: setting.Revision}); status.Code(err) != codes.Aborted {
			return err
		}
	}
}

// readDirectory brings this server's copy up to date with shard 0, and returns
// the revision of the settings that hold it.
func (s *Server) readDirectory(ctx context.Context) (settingRevision uint64, err error) {
	marker, err := s.readSetting(ctx, directoryRevisionKey)
	if err != nil || parseRevisionMarker(marker) <= s.loadView().Revision {
		return marker.Revision, err
	}
	setting, err := s.readSetting(ctx, directoryKey)
	if err != nil {
		return 0, err
	}
	stored := &directorypb.Directory{}
	if err := proto.Unmarshal(setting.Value, stored); err != nil {
		return 0, status.Errorf(codes.Internal, "decode the directory: %v", err)
	}
	s.adoptDirectory(stored)
	return setting.Revision, nil
}

// updateDirectory commits what edit makes of the current directory, whose
// Revision it sees already incremented. edit must be idempotent, as for
// updateSetting. With an audit record it commits even if edit changes nothing.
func (s *Server) updateDirectory(ctx context.Context, audit *ledgerpb.AuditRecord, edit func(directory.Directory) error) (*view, error) {
	if err := s.commitDirectory(ctx, audit, edit); err != nil {
		return nil, err
	}
	s.pushDirectory(ctx)
	return s.loadView(), nil
}

// pushDirectory gives this server's copy to every server that answers in time.
func (s *Server) pushDirectory(ctx context.Context) {
	current := s.loadView()
	offer := &serverpb.DirectoryOffer{Revision: current.Revision, Directory: current.Directory.Directory}
	callEveryServer(ctx, s, func(ctx context.Context, control serverpb.ControlServiceClient) (*serverpb.DirectoryOffer, error) {
		return control.ExchangeDirectory(ctx, offer)
	})
}

func (s *Server) commitDirectory(ctx context.Context, audit *ledgerpb.AuditRecord, edit func(directory.Directory) error) error {
	for {
		settingRevision, err := s.readDirectory(ctx)
		if err != nil {
			return err
		}
		base := s.loadView().Directory
		edited := base.Edit()
		if err := edit(edited); err != nil {
			return s.commitRefusal(ctx, audit, err)
		}
		if audit == nil && edited.HasSameContent(base) {
			return nil
		}
		if err := edited.Validate(); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		if err := s.storeDirectory(ctx, audit, edited, settingRevision); status.Code(err) != codes.Aborted {
			return err
		}
	}
}

// storeDirectory writes source to shard 0, if the settings that hold the directory are still at settingRevision.
func (s *Server) storeDirectory(ctx context.Context, audit *ledgerpb.AuditRecord, source directory.Directory, settingRevision uint64) error {
	content, err := proto.Marshal(source.Directory)
	if err != nil {
		return err
	}
	result, err := s.putSettings(ctx, 0, audit,
		&ledgerpb.Setting{Key: directoryKey, Value: content, Revision: settingRevision},
		&ledgerpb.Setting{Key: directoryRevisionKey, Value: strconv.AppendUint(nil, source.Revision, 10), Revision: settingRevision})
	if result.GetRepeated() {
		// Shard 0 has not stored source.
		_, err = s.readDirectory(ctx)
	} else if err == nil {
		s.adoptDirectory(source.Directory)
	}
	return err
}

// reconcileDirectory leaves this server and shard 0 with the newer of their
// copies. Only a restore or a forced recovery makes that of shard 0 the older.
func (s *Server) reconcileDirectory(ctx context.Context) error {
	own := s.loadView().Directory
	marker, err := s.readSetting(ctx, directoryRevisionKey)
	switch storedRevision := parseRevisionMarker(marker); {
	case err == nil && storedRevision < own.Revision:
		err = s.storeDirectory(ctx, nil, own, marker.Revision)
	case err == nil && storedRevision > own.Revision:
		_, err = s.readDirectory(ctx)
	}
	return err
}

// parseRevisionMarker returns 1 for a missing marker, because the initial directory is not stored.
func parseRevisionMarker(marker *ledgerpb.Setting) uint64 {
	revision, _ := strconv.ParseUint(string(marker.Value), 10, 64)
	return max(1, revision)
}

func (s *Server) refreshDirectory(ctx context.Context) {
	readCtx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if s.reconcileDirectory(readCtx) == nil {
		return
	}
	exchangeCtx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	current := s.loadView()
	// A failure changes nothing, and the next refresh asks another server.
	offer, _ := callServer(s, current.Servers[rand.IntN(len(current.Servers))].Name, func(control serverpb.ControlServiceClient) (*serverpb.DirectoryOffer, error) {
		return control.ExchangeDirectory(exchangeCtx, &serverpb.DirectoryOffer{Revision: current.Revision})
	})
	s.adoptDirectory(offer.GetDirectory())
}
