package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
)

// Scrub reads every version of an object from the disk, and returns [ErrCorrupt]
// if any is damaged. The store then treats the damaged chunks as missing, so that
// receiving or capturing the version again repairs it.
func (s *Store) Scrub(ctx context.Context, id ObjectID) error {
	versions, err := s.listVersions(id)
	if err != nil {
		return err
	}
	return s.ScrubVersions(ctx, id, versions...)
}

// ScrubVersions is Scrub for the given versions only.
func (s *Store) ScrubVersions(ctx context.Context, id ObjectID, versions ...Version) error {
	o, err := s.openObject(id)
	if err != nil {
		return err
	}
	defer o.close()
	if err := o.evictFiles(); err != nil {
		return err
	}
	var records []*record
	var recordErr error
	for _, version := range versions {
		stored, err := s.readRecord(id, version)
		if err == nil {
			records = append(records, stored)
		} else if !errors.Is(err, ErrNotFound) { // released meanwhile
			recordErr = errors.Join(recordErr, err)
		}
	}
	chunks := listChunks(records...)
	var corruptCount atomic.Int64
	var ioErr atomic.Pointer[error]
	err = forEachParallel(ctx, len(chunks), func(index int, scratch *buffer) error {
		_, err := o.readChunk(chunks[index], scratch)
		if errors.Is(err, ErrCorrupt) {
			corruptCount.Add(1)
			return nil
		}
		if errors.Is(err, syscall.EIO) { // The others are read too, so that all count as corrupt at the same time.
			ioErr.Store(&err)
			return nil
		}
		return err
	})
	if err == nil && corruptCount.Load() > 0 {
		err = fmt.Errorf("object %d: %d of %d chunks are damaged or missing: %w", id, corruptCount.Load(), len(chunks), ErrCorrupt)
	}
	if err == nil && ioErr.Load() != nil {
		err = *ioErr.Load()
	}
	return errors.Join(recordErr, err)
}

// evictFiles drops the object's files from the page cache.
func (o *object) evictFiles() error {
	root, err := os.OpenRoot(o.directory)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("object %d: %w", o.id, ErrNotFound)
	}
	if err != nil {
		return err
	}
	defer root.Close()
	names, err := listDirectory(o.directory)
	for _, name := range names {
		if file, openErr := root.Open(name); openErr == nil { // else the read reports it
			err = errors.Join(err, evictFromCache(file), file.Close())
		}
	}
	return err
}
