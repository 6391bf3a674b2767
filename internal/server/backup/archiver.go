package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/server/backup/backuppb"
)

const (
	// pollInterval, a round trip and a sync are the age of the commits that an archive can lack.
	pollInterval = 200 * time.Millisecond
	// awaitedPollInterval replaces it while calls wait for the archive.
	awaitedPollInterval = 5 * time.Millisecond
	baseRetryDelay      = 5 * time.Second
	// DefaultMinSegmentBytes is the default of Archiver.MinSegmentBytes.
	DefaultMinSegmentBytes = 256 << 20
	// partialDirectoryName holds a base until it is verified.
	partialDirectoryName = "partial"
)

// Archiver keeps an archive current with a cluster's commits.
type Archiver struct {
	// LoadConfig is called again when the cluster's directory changes, and while no server answers.
	LoadConfig func() (*client.Config, error)
	Directory  string
	Logger     *slog.Logger
	// A new base replaces the segments once they exceed both MinSegmentBytes and twice the present base.
	// That bounds the size of the archive, and the time of a restore.
	MinSegmentBytes int64

	source *source
}

// Run archives until ctx ends, and then returns nil. It waits for a cluster that is unavailable, but not for one that refuses it.
func (a Archiver) Run(ctx context.Context) error {
	if info, err := os.Stat(a.Directory); err == nil && !info.IsDir() {
		return fmt.Errorf("%s is a file, expected the directory of an archive or a new name", a.Directory)
	}
	if err := durable.CreateDirectory(a.Directory); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(a.Directory, "LOCK"))
	if err != nil {
		return fmt.Errorf("lock archive %s, which another process may be writing: %w", a.Directory, err)
	}
	defer lock.Close()
	resumed, archived, err := a.resumeGeneration()
	if err != nil {
		return err
	}
	if a.source, err = openSource(a.LoadConfig, archived, a.Logger); err != nil {
		return err
	}
	defer a.source.close()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { a.source.maintainConnections(groupCtx); return nil })
	group.Go(func() error { return a.runGenerations(groupCtx, group, resumed) })
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("archive %s: %w", a.Directory, err)
	}
	return nil
}

// runGenerations begins a new generation whenever a shard cannot continue the last one. writer is nil if there is none to resume.
// A base needs every shard, so the other shards continue the previous generation until the new one has its base.
func (a Archiver) runGenerations(ctx context.Context, group *errgroup.Group, writer *generationWriter) (err error) {
	stopPrevious := func() {}
	for ; ; writer = nil {
		if writer == nil {
			if writer, err = a.createGeneration(ctx); err != nil {
				return err
			}
		}
		if _, err := writer.beginSegment(); err != nil {
			return err
		}
		baseCtx, interrupt := context.WithCancelCause(ctx)
		stop := a.startFollowers(ctx, group, writer, interrupt)
		err := a.maintainBase(baseCtx, writer, stopPrevious)
		if interrupt(nil); err != nil || ctx.Err() != nil {
			return err
		}
		a.Logger.Warn("the cluster cannot continue the archive, so a new generation begins", "error", context.Cause(baseCtx))
		if baseNumber, err := findLastNumber(writer.path, baseExtension); err != nil {
			return err
		} else if baseNumber > 0 {
			stopPrevious()
			stopPrevious = stop
		} else {
			stop()
		}
	}
}

// startFollowers follows each present and future shard in group. A shard that cannot continue the generation calls interrupt.
// stop returns once nothing writes to the generation, and may be called again.
func (a Archiver) startFollowers(ctx context.Context, group *errgroup.Group, writer *generationWriter, interrupt context.CancelCauseFunc) (stop func()) {
	stoppableCtx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	group.Go(func() error {
		defer close(stopped)
		followers, ctx := errgroup.WithContext(stoppableCtx)
		for shardCount := uint32(0); ctx.Err() == nil; wait.Sleep(ctx, pollInterval) {
			for ; shardCount < writer.getDirectory().CountReadyShards(); shardCount++ {
				shardID := shardCount
				followers.Go(func() error {
					err := a.followShard(ctx, writer, shardID)
					if status.Code(err) != codes.OutOfRange {
						return err
					}
					interrupt(fmt.Errorf("shard %d: %w", shardID, err))
					return nil
				})
			}
		}
		err := followers.Wait()
		writer.closeSegment()
		if stoppableCtx.Err() != nil {
			return nil
		}
		return err
	})
	return func() { cancel(); <-stopped }
}

// resumeGeneration returns the last generation, or nil unless its end is intact, and the newest intact directory. It needs no server.
func (a Archiver) resumeGeneration() (_ *generationWriter, archived directory.Directory, _ error) {
	number, err := a.removeIncompleteGeneration()
	if err != nil || number == 0 {
		return nil, archived, err
	}
	last := &generationWriter{path: joinNumberedPath(a.Directory, number, generationExtension), number: number}
	stored, err := Open(last.path)
	if err != nil {
		a.Logger.Error("the archive is damaged, so a new generation begins", "error", err)
		return nil, archived, nil
	}
	defer stored.Close()
	if last.segmentNumber, err = findLastNumber(last.path, segmentExtension); err == nil {
		last.end, err = readEnd(joinNumberedPath(last.path, last.segmentNumber, segmentExtension))
	}
	return last, stored.Directory(), err
}

// removeIncompleteGeneration removes the last generation if it has no base, and returns the number of the last one that remains, or 0.
// Nothing can be restored from it, so it must not displace an earlier generation.
func (a Archiver) removeIncompleteGeneration() (lastNumber int, _ error) {
	number, err := findLastNumber(a.Directory, generationExtension)
	if err != nil || number == 0 {
		return 0, err
	}
	path := joinNumberedPath(a.Directory, number, generationExtension)
	if baseNumber, err := findLastNumber(path, baseExtension); err != nil || baseNumber > 0 {
		return number, err
	}
	if err := os.RemoveAll(path); err != nil {
		return 0, err
	}
	return a.removeIncompleteGeneration()
}

// createGeneration returns a generation that begins with the cluster's present directory and sequences.
func (a Archiver) createGeneration(ctx context.Context) (*generationWriter, error) {
	end := &backuppb.SegmentRecord{}
	for shardID := uint32(0); shardID == 0 || shardID < (directory.Directory{Directory: end.Directory}).CountReadyShards(); shardID++ {
		reader := &shardReader{source: a.source, shardID: shardID}
		record, _, err := reader.readChanges(ctx, &umbrav1.ReadChangesRequest{})
		if err != nil {
			return nil, err
		}
		advanceEnd(end, record)
	}
	number, err := a.removeIncompleteGeneration()
	if err != nil {
		return nil, err
	}
	next := &generationWriter{path: joinNumberedPath(a.Directory, number+1, generationExtension), number: number + 1, end: end}
	return next, durable.CreateDirectory(next.path)
}

func (a Archiver) followShard(ctx context.Context, writer *generationWriter, shardID uint32) error {
	reader, request := &shardReader{source: a.source, shardID: shardID}, &umbrav1.ReadChangesRequest{}
	for ctx.Err() == nil {
		sequence, ledgerID := writer.getPosition(shardID)
		request.After, request.LedgerId, request.DirectoryRevision = &sequence, ledgerID, writer.getDirectory().Revision
		record, response, err := reader.readChanges(ctx, request)
		if err == nil && (len(response.Batches) > 0 || record.Directory != nil) {
			err = writer.appendRecord(record)
		}
		if err != nil {
			return err
		}
		if response.CompleteUntil != nil {
			if writer.isRestorable.Load() {
				request.ArchivedUntil = response.CompleteUntil
			}
			if response.Awaited {
				wait.Sleep(ctx, awaitedPollInterval)
			} else {
				wait.Sleep(ctx, pollInterval)
			}
		}
	}
	return nil
}

// maintainBase gives the generation an intact base, calls onRestorable, and then replaces the base as Archiver.MinSegmentBytes describes.
func (a Archiver) maintainBase(ctx context.Context, writer *generationWriter, onRestorable func()) error {
	baseNumber, err := findLastNumber(writer.path, baseExtension)
	if err != nil {
		return err
	}
	isIntact := baseNumber > 0
	if isIntact {
		if err := verifyChecksums(writer.path); err != nil {
			a.Logger.Error("the archive is damaged, so it gets a new base", "error", err)
			isIntact = false
		}
	}
	if !isIntact {
		if err := a.replaceBase(ctx, writer); err != nil || ctx.Err() != nil {
			return err
		}
	}
	writer.isRestorable.Store(true)
	onRestorable()
	a.Logger.Info("following the cluster's commits", "generation", writer.path)
	for wait.Sleep(ctx, pollInterval) {
		baseBytes, baseErr := writer.measureFiles(baseExtension)
		segmentBytes, err := writer.measureFiles(segmentExtension)
		if err = errors.Join(baseErr, err); err == nil && segmentBytes > max(a.MinSegmentBytes, 2*baseBytes) {
			err = a.replaceBase(ctx, writer)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replaceBase repeats createBase until it succeeds or ctx ends. While the generation cannot be restored, it returns any error but an outage.
func (a Archiver) replaceBase(ctx context.Context, writer *generationWriter) error {
	number, err := writer.beginSegment()
	if err != nil {
		return err
	}
	for err := a.createBase(ctx, writer, number); err != nil && ctx.Err() == nil; err = a.createBase(ctx, writer, number) {
		if !writer.isRestorable.Load() && !isTemporary(err) {
			return fmt.Errorf("create the base: %w", err)
		}
		a.Logger.Error("base not created", "error", err)
		wait.Sleep(ctx, baseRetryDelay)
	}
	return nil
}

// createBase creates the base with the given number. It then removes what precedes that, except one generation.
func (a Archiver) createBase(ctx context.Context, writer *generationWriter, number int) error {
	// This finds connections that lead to the archive's cluster.
	reader := &shardReader{source: a.source}
	if _, _, err := reader.readChanges(ctx, &umbrav1.ReadChangesRequest{}); err != nil {
		return err
	}
	partialDirectory := filepath.Join(writer.path, partialDirectoryName)
	if err := errors.Join(os.RemoveAll(partialDirectory), os.Mkdir(partialDirectory, 0o700)); err != nil {
		return err
	}
	// The source replaces its connections after it has read the first directory, which must not interrupt the first base.
	cluster, err := openConnections(reader.lastConnections.target)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if _, err := Create(ctx, cluster.Client, joinNumberedPath(writer.path, number, baseExtension), partialDirectory); err != nil {
		return err
	}
	return errors.Join(os.Remove(partialDirectory), removeBefore(writer.path, number, baseExtension), removeBefore(writer.path, number, segmentExtension),
		removeBefore(a.Directory, writer.number-1, generationExtension))
}
