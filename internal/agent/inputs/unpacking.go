package inputs

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// errUnderestimated follows an increase of measuredArchive.unpackedBytes, which the task must reserve before the next attempt.
var errUnderestimated = errors.New("the archive unpacks to more than its measured size")

// measuredArchive is one task's use of an image or a directory input.
type measuredArchive struct {
	// size is the cache entry with the archive's measured size. stored, if not nil, keeps the archive in the cache until it is unpacked.
	size, stored *entry
	// unpackedBytes is what the task reserves to unpack it.
	unpackedBytes int64
}

// fetchArchive returns the path of the input's archive.
func (s *Staging) fetchArchive(ctx context.Context, task *ledgerpb.Task, index int, source *agentpb.InputSource) (archivePath string, err error) {
	archive := &s.archives[index]
	if archive.stored == nil {
		if archive.stored, err = s.acquireStored(ctx, task.Tenant, source); err != nil {
			return "", err
		}
	}
	return filepath.Join(archive.stored.directory, source.Path), nil
}

// measureInput sets the size of the input's measuredArchive.
func (s *Staging) measureInput(ctx context.Context, task *ledgerpb.Task, index int, source *agentpb.InputSource) (err error) {
	input, archive := task.Spec.Inputs[index], &s.archives[index]
	archive.size, err = s.cache.acquire(ctx, fmt.Sprint(computeKey(task.Tenant, source), input.Form), func(e *entry) error {
		archivePath, err := s.fetchArchive(ctx, task, index, source)
		if err != nil {
			return err
		}
		byteCount, err := measureArchive(ctx, archivePath, input.SizeBytes, isImage(input))
		e.unpackedBytes.Store(byteCount)
		return markUnusable(ctx, err)
	})
	if err == nil {
		archive.unpackedBytes = archive.size.unpackedBytes.Load()
	}
	return err
}

// acquireUnpacked returns the cache entry that holds a measured input as a job sees it.
func (s *Staging) acquireUnpacked(ctx context.Context, task *ledgerpb.Task, index int, source *agentpb.InputSource) (*entry, error) {
	input, archive := task.Spec.Inputs[index], &s.archives[index]
	// The key has the size, so that each user of the entry has reserved all of it.
	unpacked, err := s.cache.acquire(ctx, fmt.Sprint(computeKey(task.Tenant, source), input.Form, archive.unpackedBytes), func(e *entry) error {
		archivePath, err := s.fetchArchive(ctx, task, index, source)
		if err == nil {
			err = filetree.Remove(e.directory)
		}
		if err != nil {
			return err
		}
		limit := archive.newLimit(input)
		if isImage(input) {
			err = unpackImage(ctx, archivePath, e.directory, limit)
		} else {
			err = unpackArchive(ctx, archivePath, filepath.Join(e.directory, unpackedName), limit)
		}
		if err != nil {
			return errors.Join(markUnusable(ctx, err), filetree.Remove(e.directory))
		}
		return nil
	})
	if err == nil {
		releaseEntries(archive.stored)
		archive.stored = nil
	}
	return unpacked, err
}

// newLimit returns a limit that ends one attempt with errUnderestimated before it exceeds unpackedBytes.
func (a *measuredArchive) newLimit(input *ledgerpb.Input) unpackLimit {
	var usedBytes int64
	return unpackLimit{computeUnpackedLimit(input.SizeBytes), func(byteCount int64) error {
		if usedBytes += byteCount; usedBytes <= a.unpackedBytes {
			return nil
		}
		a.unpackedBytes = usedBytes + usedBytes/2
		a.size.unpackedBytes.Store(a.unpackedBytes)
		return errUnderestimated
	}}
}
