package server

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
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
	// directorySaveTimeout is for how long a new copy waits for its save before it takes effect.
	directorySaveTimeout = 500 * time.Millisecond
)

// directoryCache is this server's copy of the directory, with the connections to the servers and shards that it lists.
type directoryCache struct {
	name                 string
	logger               *slog.Logger
	credentials          *pki.Credentials
	credentialsDirectory string
	dial                 func(ctx context.Context, network, address string) (net.Conn, error)
	peers                peerConnections
	shards               shardclient.Client
	// requestRenewals is router.Router.RequestRenewals, or nil.
	requestRenewals func()

	currentView atomic.Pointer[directory.View]
	// adoptionMutex orders the replacements of currentView and of the credentials.
	adoptionMutex sync.Mutex
	// unsavedCopy is set while the copy on disk is older than currentView. adoptionMutex guards copyWriter.
	unsavedCopy atomic.Pointer[directorypb.Directory]
	copyWriter  durable.BoundedWriter
}

func (s *directoryCache) loadView() *directory.View { return s.currentView.Load() }

func (s *directoryCache) listReplicas(shard uint32) []string {
	if shards := s.loadView().Shards; int(shard) < len(shards) {
		return shards[shard].Replicas
	}
	return nil
}

// adoptDirectory replaces this server's copy if offered, which may be nil, is newer.
func (s *directoryCache) adoptDirectory(offered *directorypb.Directory) {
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
	adopted = adopted.MergeForkedCopy(s.loadView().Directory)
	// A revocation takes effect even if the disk fails or stalls.
	if err := s.saveDirectory(adopted); err != nil {
		s.logger.Error("directory not saved", "revision", offered.Revision, "error", err)
	}
	replaced := s.currentView.Swap(directory.NewView(adopted))
	if s.requestRenewals != nil && !maps.Equal(replaced.RevokedNodes, adopted.RevokedNodes) {
		s.requestRenewals()
	}
	s.peers.closeRemoved(s.loadView())
}

// retryDirectorySave saves a copy that the disk has refused, so that a restart takes no revocation back.
func (s *directoryCache) retryDirectorySave(context.Context) {
	s.adoptionMutex.Lock()
	defer s.adoptionMutex.Unlock()
	if s.unsavedCopy.Load() != nil {
		_ = s.saveDirectory(s.loadView().Directory) // adoptDirectory has logged the first failure.
	}
}

// saveDirectory requires adoptionMutex.
func (s *directoryCache) saveDirectory(source directory.Directory) error {
	s.unsavedCopy.Store(source.Directory)
	return s.copyWriter.RunWrite(directorySaveTimeout, func() error {
		err := source.Save(s.credentialsDirectory)
		if err == nil {
			s.unsavedCopy.CompareAndSwap(source.Directory, nil)
		}
		return err
	})
}

// readDirectory brings this server's copy up to date with shard 0, and returns
// the revision of the settings that hold it.
func (s *directoryCache) readDirectory(ctx context.Context) (settingRevision uint64, err error) {
	marker, err := s.shards.ReadSetting(ctx, 0, directoryRevisionKey)
	if err != nil || parseRevisionMarker(marker) <= s.loadView().Revision {
		return marker.Revision, err
	}
	setting, err := s.shards.ReadSetting(ctx, 0, directoryKey)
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

// readView is loadView for an answer that must cover every shard and platform, of which this server's copy may lack one.
func (s *directoryCache) readView(ctx context.Context) (*directory.View, error) {
	_, err := s.readDirectory(ctx)
	return s.loadView(), err
}

// updateDirectory commits what edit makes of the current directory, whose
// Revision it sees already incremented. edit must be idempotent, as for
// updateSetting. With an audit record it commits even if edit changes nothing.
func (s *directoryCache) updateDirectory(ctx context.Context, audit *ledgerpb.AuditRecord, edit func(directory.Directory) error) (*directory.View, error) {
	if err := s.commitDirectory(ctx, audit, edit); err != nil {
		return nil, err
	}
	s.pushDirectory(ctx)
	return s.loadView(), nil
}

// pushDirectory gives this server's copy to every server that answers in time.
func (s *directoryCache) pushDirectory(ctx context.Context) {
	current := s.loadView()
	offer := &serverpb.DirectoryOffer{Revision: current.Revision, Directory: current.Directory.Directory}
	callEveryServer(ctx, s, func(ctx context.Context, control serverpb.ControlServiceClient) (*serverpb.DirectoryOffer, error) {
		return control.ExchangeDirectory(ctx, offer)
	})
}

func (s *directoryCache) commitDirectory(ctx context.Context, audit *ledgerpb.AuditRecord, edit func(directory.Directory) error) error {
	for {
		settingRevision, err := s.readDirectory(ctx)
		if err != nil {
			return err
		}
		base := s.loadView().Directory
		edited := base.Edit()
		edited.MarkMergeCommitted()
		if err := edit(edited); err != nil {
			return s.commitRefusal(ctx, audit, err)
		}
		if audit == nil && edited.HasSameContent(base) {
			return nil
		}
		if err := edited.Validate(); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		recoveryID, err := s.readPendingRecovery(ctx, base)
		if err != nil {
			return err
		}
		if recoveryID != 0 {
			// An automatic change may result from what base lacks, so a newer copy may still replace it.
			if audit != nil || len(edited.Servers) != len(base.Servers) {
				if err := s.supersedeLostCopies(ctx); err != nil {
					return err
				}
				continue
			}
			edited.MarkFork(recoveryID)
		}
		if err := s.storeDirectory(ctx, audit, edited, settingRevision); status.Code(err) != codes.Aborted {
			return err
		}
	}
}

// storeDirectory writes source to shard 0, if the settings that hold the directory are still at settingRevision.
func (s *directoryCache) storeDirectory(ctx context.Context, audit *ledgerpb.AuditRecord, source directory.Directory, settingRevision uint64) error {
	content, err := proto.Marshal(source.Directory)
	if err != nil {
		return err
	}
	result, err := s.shards.PutSettings(ctx, 0, audit,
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
func (s *directoryCache) reconcileDirectory(ctx context.Context) error {
	own := s.loadView().Directory
	marker, err := s.shards.ReadSetting(ctx, 0, directoryRevisionKey)
	switch storedRevision := parseRevisionMarker(marker); {
	case err == nil && storedRevision < own.Revision:
		if own.MayDifferAmongServers(storedRevision) {
			own = own.Edit() // The next revision replaces them all.
		}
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

func (s *directoryCache) refreshDirectory(ctx context.Context) {
	readCtx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if s.reconcileDirectory(readCtx) == nil {
		s.commitMerge(ctx)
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
