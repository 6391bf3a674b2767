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
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/server/backup/backuppb"
)

const (
	// pollInterval, a round trip and a sync are the age of the commits that an archive can lack.
	pollInterval   = 200 * time.Millisecond
	baseRetryDelay = 5 * time.Second
	// DefaultMinSegmentBytes is the default of Archiver.MinSegmentBytes.
	DefaultMinSegmentBytes = 256 << 20
	// partialDirectoryName holds a base until it is verified.
	partialDirectoryName = "partial"
)

// Archiver keeps an archive current with a cluster's commits.
type Archiver struct {
	Cluster   *client.Client
	Directory string
	Logger    *slog.Logger
	// A new base replaces the segments once they exceed both MinSegmentBytes and twice the present base.
	// That bounds the size of the archive, and the time of a restore.
	MinSegmentBytes int64
}

// Run archives until ctx ends, and then returns nil. It waits for a cluster that is unavailable.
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
	for mayResume := true; ; mayResume = false {
		err := a.archiveGeneration(ctx, mayResume)
		if ctx.Err() != nil {
			return nil
		} else if status.Code(err) != codes.OutOfRange {
			return err
		}
		a.Logger.Warn("the cluster cannot continue the archive, so a new generation begins", "error", err)
	}
}

// archiveGeneration writes to one generation until ctx ends or a shard fails.
func (a Archiver) archiveGeneration(ctx context.Context, mayResume bool) error {
	writer, err := a.selectGeneration(ctx, mayResume)
	if err != nil {
		return err
	}
	if _, err := writer.beginSegment(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.maintainBase(ctx, writer) })
	for shardCount := uint32(0); ctx.Err() == nil; wait.Sleep(ctx, pollInterval) {
		for ; shardCount < writer.getDirectory().CountReadyShards(); shardCount++ {
			shardID := shardCount
			group.Go(func() error { return a.followShard(ctx, writer, shardID) })
		}
	}
	err = group.Wait()
	writer.segment.Close() // Every record is synced.
	return err
}

// selectGeneration returns the last generation if mayResume is set and it is intact, or else a new one.
func (a Archiver) selectGeneration(ctx context.Context, mayResume bool) (*generationWriter, error) {
	present, err := a.readPresentEnd(ctx)
	if err != nil {
		return nil, err
	}
	number, err := findLastNumber(a.Directory, generationExtension)
	if err != nil {
		return nil, err
	}
	last := &generationWriter{path: joinNumberedPath(a.Directory, number, generationExtension), number: number}
	if baseNumber, err := findLastNumber(last.path, baseExtension); number > 0 && err != nil {
		return nil, err
	} else if baseNumber == 0 {
		// Nothing can be restored from it, so it must not displace an earlier generation.
		if err := os.RemoveAll(last.path); err != nil {
			return nil, err
		}
		number, mayResume = max(0, number-1), false
	}
	if number > 0 {
		stored, err := Open(a.Directory)
		if err != nil {
			a.Logger.Error("the archive is damaged, so a new generation begins", "error", err)
			mayResume = false
		} else if stored.Close(); !stored.Directory().IsSameCluster(directory.Directory{Directory: present.Directory}) {
			return nil, fmt.Errorf("archive %s is of another cluster; name another directory", a.Directory)
		}
	}
	if mayResume {
		if last.segmentNumber, err = findLastNumber(last.path, segmentExtension); err == nil {
			last.end, err = readEnd(joinNumberedPath(last.path, last.segmentNumber, segmentExtension))
		}
		return last, err
	}
	next := &generationWriter{path: joinNumberedPath(a.Directory, number+1, generationExtension), number: number + 1, end: present}
	return next, durable.CreateDirectory(next.path)
}

// readPresentEnd returns the cluster's directory and the last sequence of each shard.
func (a Archiver) readPresentEnd(ctx context.Context) (*backuppb.SegmentRecord, error) {
	end := &backuppb.SegmentRecord{}
	for shardID := uint32(0); shardID == 0 || shardID < (directory.Directory{Directory: end.Directory}).CountReadyShards(); shardID++ {
		record, _, err := a.readChanges(ctx, &umbrav1.ReadChangesRequest{Shard: shardID, DirectoryRevision: end.Directory.GetRevision()})
		if err != nil {
			return nil, err
		}
		advanceEnd(end, record)
	}
	return end, nil
}

func (a Archiver) followShard(ctx context.Context, writer *generationWriter, shardID uint32) error {
	request := &umbrav1.ReadChangesRequest{Shard: shardID}
	for ctx.Err() == nil {
		request.After, request.DirectoryRevision = new(writer.getSequence(shardID)), writer.getDirectory().Revision
		record, response, err := a.readChanges(ctx, proto.CloneOf(request))
		if err == nil && len(response.Batches)+len(response.Directory) > 0 {
			err = writer.appendRecord(record)
		}
		if err != nil {
			return err
		}
		if response.CompleteUntil != nil {
			if writer.hasBase.Load() {
				request.ArchivedUntil = response.CompleteUntil
			}
			wait.Sleep(ctx, pollInterval)
		}
	}
	return nil
}

// readChanges repeats request until the shard answers, and also returns the response as a record.
func (a Archiver) readChanges(ctx context.Context, request *umbrav1.ReadChangesRequest) (*backuppb.SegmentRecord, *umbrav1.ReadChangesResponse, error) {
	service := umbrav1.NewBackupServiceClient(a.Cluster)
	response, err := service.ReadChanges(ctx, request)
	for (client.IsRetryable(err) || status.Code(err) == codes.DeadlineExceeded) && wait.Sleep(ctx, pollInterval) {
		a.Logger.Warn("waiting for a shard", "shard", request.Shard, "error", err)
		response, err = service.ReadChanges(ctx, request)
	}
	if err != nil {
		return nil, nil, err
	}
	record := &backuppb.SegmentRecord{Shards: []*backuppb.ShardChanges{{Shard: request.Shard, Batches: response.Batches, Sequence: response.Sequence}}}
	if len(response.Directory) > 0 {
		record.Directory = &directorypb.Directory{}
		err = proto.Unmarshal(response.Directory, record.Directory)
	}
	return record, response, err
}

// maintainBase gives the generation its first base, and replaces it as Archiver.MinSegmentBytes describes.
func (a Archiver) maintainBase(ctx context.Context, writer *generationWriter) error {
	for ; ctx.Err() == nil; wait.Sleep(ctx, pollInterval) {
		baseBytes, baseErr := writer.measureFiles(baseExtension)
		segmentBytes, err := writer.measureFiles(segmentExtension)
		if err := errors.Join(baseErr, err); err != nil {
			return err
		}
		if baseBytes > 0 && !writer.hasBase.Swap(true) {
			a.Logger.Info("following the cluster's commits", "generation", writer.path)
		}
		if baseBytes > 0 && segmentBytes <= max(a.MinSegmentBytes, 2*baseBytes) {
			continue
		}
		number, err := writer.beginSegment()
		if err != nil {
			return err
		}
		for err := a.replaceBase(ctx, writer, number); err != nil && ctx.Err() == nil; err = a.replaceBase(ctx, writer, number) {
			a.Logger.Error("base not created", "error", err)
			wait.Sleep(ctx, baseRetryDelay)
		}
	}
	return nil
}

// replaceBase creates the base with the given number. It then removes what precedes that, except one generation.
func (a Archiver) replaceBase(ctx context.Context, writer *generationWriter, number int) error {
	partialDirectory := filepath.Join(writer.path, partialDirectoryName)
	if err := errors.Join(os.RemoveAll(partialDirectory), os.Mkdir(partialDirectory, 0o700)); err != nil {
		return err
	}
	if _, err := Create(ctx, a.Cluster, joinNumberedPath(writer.path, number, baseExtension), partialDirectory); err != nil {
		return err
	}
	return errors.Join(os.Remove(partialDirectory), removeBefore(writer.path, number, baseExtension), removeBefore(writer.path, number, segmentExtension),
		removeBefore(a.Directory, writer.number-1, generationExtension))
}
