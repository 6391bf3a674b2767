package inputs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

var errDamagedEntry = errors.New("the cached input has changed on the cell's disk")

// verifyContent compares a complete entry, which the caller uses, with its checksum. Concurrent calls share one pass.
// An entry that fails gives up its key, so that the next job fetches the input again.
func (e *entry) verifyContent(ctx context.Context, key string) error {
	c := e.cache
	results := c.verifications.DoChan(e.directory, func() (any, error) {
		actual, err := computeTreeChecksum(context.WithoutCancel(ctx), e.directory)
		if err == nil && actual == e.checksum {
			return nil, nil
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.entries[key] == e {
			delete(c.entries, key)
			c.entries[e.directory] = e
		}
		return nil, errors.Join(errDamagedEntry, err)
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// verifyCopiedFiles compares the files with what the fetch wrote, and then clears copiedPaths.
// It follows the computation of the entry's checksum, which therefore describes no damaged file.
func (e *entry) verifyCopiedFiles(ctx context.Context) error {
	root, err := os.OpenRoot(e.directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, copied := range e.copiedPaths {
		file, err := root.Open(name)
		if err != nil {
			return err
		}
		hasher := xxh3.New()
		_, err = io.Copy(hasher, file)
		if err := errors.Join(err, file.Close(), context.Cause(ctx)); err != nil {
			return err
		}
		if hasher.Sum128() != copied.checksum {
			return fmt.Errorf("the input file %q has changed on the cell's disk during its fetch", name)
		}
	}
	e.copiedPaths = nil
	return nil
}

// computeTreeChecksum hashes the names, modes, symlink targets and contents below directory.
func computeTreeChecksum(ctx context.Context, directory string) (xxh3.Uint128, error) {
	hasher, buffer := xxh3.New(), make([]byte, 128<<10)
	err := filetree.Walk(directory, func(file *filetree.Entry, err error) error {
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		fmt.Fprintf(hasher, "%d %q %o %d\n", file.Depth, file.Name, file.Status.Mode, file.Status.Size)
		return file.Call("read", func(parent int) error {
			switch file.Status.Mode & unix.S_IFMT {
			case unix.S_IFLNK:
				byteCount, err := unix.Readlinkat(parent, file.Name, buffer)
				if err == nil {
					_, err = hasher.Write(buffer[:byteCount])
				}
				return err
			case unix.S_IFREG:
				descriptor, err := unix.Openat(parent, file.Name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
				if err != nil {
					return err
				}
				content := os.NewFile(uintptr(descriptor), file.Name)
				defer content.Close()
				_, err = io.CopyBuffer(hasher, io.LimitReader(content, file.Status.Size), buffer)
				return err
			}
			return nil
		})
	})
	return hasher.Sum128(), err
}
