package checkpoint

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// Small packs are merged once there are more than maxSmallPackCount, since
	// opening an object reads every pack's index. A pack is small if it holds less
	// than one part in smallPackDivisor of the live data, within the bounds below.
	maxSmallPackCount = 16
	smallPackDivisor  = 256
	minSmallPackBytes = 1 << 20
	maxSmallPackBytes = targetPackBytes / 4
)

// ReleaseBefore deletes the versions older than oldest, except retained, and compacts the rest.
// Like every release, it neither waits for nor disturbs operations in progress:
// their chunks are deleted when the last of them ends.
func (s *Store) ReleaseBefore(ctx context.Context, id ObjectID, oldest Version, retained ...Version) error {
	return s.ReleaseVersions(ctx, id, func(version Version) bool { return version.Compare(oldest) < 0 && !slices.Contains(retained, version) })
}

// ReleaseVersions deletes the versions that isReleased selects.
func (s *Store) ReleaseVersions(ctx context.Context, id ObjectID, isReleased func(Version) bool) error {
	o := s.acquireObject(id)
	removedCount, err := o.removeVersions(isReleased)
	if removedCount > 0 {
		o.requestSweep()
		err = errors.Join(err, o.compact(ctx))
	}
	return errors.Join(err, o.close())
}

// ReleaseState deletes the state tree of every version, and compacts the rest.
func (s *Store) ReleaseState(ctx context.Context, id ObjectID) error {
	o := s.acquireObject(id)
	changedCount, err := o.removeStateTrees()
	if changedCount > 0 {
		o.requestSweep()
		err = errors.Join(err, o.compact(ctx))
	}
	return errors.Join(err, o.close())
}

// ReleaseObject deletes an object. A version that is being written meanwhile
// survives, and needs another release.
func (s *Store) ReleaseObject(id ObjectID) error {
	return errors.Join(os.RemoveAll(s.GetLogDirectory(id)), s.ReleaseAllButLogs(id))
}

// ReleaseAllButLogs is ReleaseObject, except that it leaves what [Store.KeepLogs] has stored.
func (s *Store) ReleaseAllButLogs(id ObjectID) error {
	o := s.acquireObject(id)
	_, err := o.removeVersions(func(Version) bool { return true })
	o.requestSweep()
	return errors.Join(err, o.close())
}

func (o *object) requestSweep() {
	o.store.mutex.Lock()
	defer o.store.mutex.Unlock()
	o.isSweepRequested = true
}

func (o *object) removeVersions(isReleased func(Version) bool) (removedCount int, err error) {
	o.versionMutex.Lock()
	defer o.versionMutex.Unlock()
	versions, err := o.store.listVersions(o.id)
	for _, version := range versions {
		if isReleased(version) {
			err = errors.Join(err, os.Remove(o.store.getVersionPath(o.id, version)))
			removedCount++
		}
	}
	o.updateKnownVersions(func(known []Version) []Version { return slices.DeleteFunc(known, isReleased) })
	return removedCount, err
}

func (o *object) removeStateTrees() (changedCount int, err error) {
	o.versionMutex.Lock()
	defer o.versionMutex.Unlock()
	records, err := o.store.readRecords(o.id)
	if err != nil {
		return 0, err
	}
	for _, stored := range records {
		if !stored.State.Exists() {
			continue
		}
		stored.manifests[StateTree] = nil
		reduced, err := newRecord(o.id, stored.Version, stored.Metadata, stored.manifests)
		if err != nil {
			return changedCount, err
		}
		temporaryPath, err := o.writeTemporaryRecord(reduced)
		if err != nil {
			return changedCount, err
		}
		changedCount++
		if err := os.Rename(temporaryPath, o.store.getVersionPath(o.id, stored.Version)); err != nil {
			return changedCount, err
		}
	}
	return changedCount, nil
}

// groupLiveChunks returns, for each pack, the chunks that some version reads
// from it, given the names in the directory. isComplete is unset if a record or a chunk is damaged or missing.
func (o *object) groupLiveChunks(names []string) (liveChunks map[*pack][]chunk, isComplete bool, err error) {
	versions := parseVersionNames(names)
	records, err := readIntactVersions(o.id, versions, o.store.readRecord)
	if err == nil {
		err = o.loadIndexFrom(func() ([]string, error) { return names, nil })
	}
	if err != nil {
		return nil, false, err
	}
	liveChunks, isComplete = map[*pack][]chunk{}, len(records) == len(versions)
	for _, c := range listChunks(records...) {
		if stored, exists := o.findChunk(c.digest); exists {
			liveChunks[stored.pack] = append(liveChunks[stored.pack], c)
		} else {
			isComplete = false
		}
	}
	return liveChunks, isComplete, nil
}

// selectChunksToCopy returns the live chunks of the packs worth rewriting. Packs
// that are mostly garbage are rewritten once garbage exceeds the live data, which
// bounds both the space and the bytes copied per byte freed.
func selectChunksToCopy(liveChunks map[*pack][]chunk) []chunk {
	var liveBytes, storedBytes int64
	for p, chunks := range liveChunks {
		liveBytes += sumChunkSizes(chunks)
		storedBytes += p.dataBytes
	}
	smallPackBytes, smallPackCount := min(max(liveBytes/smallPackDivisor, minSmallPackBytes), maxSmallPackBytes), 0
	for _, chunks := range liveChunks {
		if sumChunkSizes(chunks) < smallPackBytes {
			smallPackCount++
		}
	}
	var selected []chunk
	for p, chunks := range liveChunks {
		size := sumChunkSizes(chunks)
		isMostlyGarbage := storedBytes > 2*liveBytes && p.dataBytes > 2*size
		if isMostlyGarbage || smallPackCount > maxSmallPackCount && size < smallPackBytes {
			selected = append(selected, chunks...)
		}
	}
	return selected
}

// compact copies live chunks out of wasteful packs, which leaves those packs to
// the sweep. A crash at any point leaves at worst two copies of a chunk.
func (o *object) compact(ctx context.Context) error {
	names, err := listDirectory(o.directory)
	if err != nil {
		return err
	}
	liveChunks, isComplete, err := o.groupLiveChunks(names)
	if err != nil || !isComplete { // The sweep would free nothing.
		return err
	}
	chunks := selectChunksToCopy(liveChunks)
	if len(chunks) == 0 {
		return nil
	}
	w := o.newWriter(0)
	defer w.close()
	err = forEachParallel(ctx, len(chunks), func(index int, scratch *buffer) error {
		data, err := o.readChunk(chunks[index], scratch)
		if err != nil {
			return err
		}
		return w.addChunks(chunks[index:index+1], data)
	})
	if err != nil {
		return err
	}
	return w.flush()
}

// sweep deletes temporary files and the packs that no version or open tree reads from, or
// all but the logs if neither is left. The object must have no user. While anything
// is damaged every pack stays, since a later read may succeed and the copy may be the last.
func (o *object) sweep() error {
	names, err := listDirectory(o.directory)
	if err != nil {
		return err
	}
	livePaths := o.postponePinnedPacks()
	if len(parseVersionNames(names)) == 0 && len(livePaths) == 0 {
		o.updateHealth(func(h *health) { *h = health{} })
		// A version that outlived its packs in a power loss would count as a copy.
		if err := o.store.sync.SyncDirectory(o.directory); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return o.removeAllButLogs()
	}
	liveChunks, isComplete, err := o.groupLiveChunks(names)
	if err != nil {
		return err
	}
	for p := range liveChunks {
		livePaths[p.path] = true
	}
	var deadPaths []string
	for _, name := range names {
		path := filepath.Join(o.directory, name)
		if strings.HasSuffix(name, temporarySuffix) || strings.HasSuffix(name, packSuffix) && isComplete && !livePaths[path] {
			deadPaths = append(deadPaths, path)
		}
	}
	if len(deadPaths) == 0 {
		return nil
	}
	// Released versions must stay deleted, and compacted packs must be durable.
	if err := o.store.sync.SyncDirectory(o.directory); err != nil {
		return err
	}
	for _, path := range deadPaths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}
