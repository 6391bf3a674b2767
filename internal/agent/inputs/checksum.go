package inputs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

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

// readTree returns the checksum of the content below directory, and describes the pass that has computed it.
func readTree(ctx context.Context, directory string) (checksum xxh3.Uint128, pass verification) {
	pass.startedAt = time.Now()
	inodeHasher := xxh3.New()
	checksum, pass.err = computeTreeChecksum(ctx, directory, inodeHasher)
	pass.inodeChecksum, pass.duration = inodeHasher.Sum128(), time.Since(pass.startedAt)
	return checksum, pass
}

// computeInodeChecksum hashes what every write through the file system changes below directory.
func computeInodeChecksum(ctx context.Context, directory string) (xxh3.Uint128, error) {
	hasher := xxh3.New()
	err := filetree.Walk(directory, func(file *filetree.Entry, err error) error {
		hashInode(hasher, file)
		return errors.Join(err, context.Cause(ctx))
	})
	return hasher.Sum128(), err
}

func hashInode(hasher *xxh3.Hasher, file *filetree.Entry) {
	fmt.Fprintln(hasher, file.Status.Ino, file.Status.Size, file.Status.Ctim.Nano())
}

const readBufferBytes = 128 << 10

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// computeTreeChecksum hashes the names, modes, symlink targets and contents below directory. It adds each inode to inodeHasher before it reads the content.
func computeTreeChecksum(ctx context.Context, directory string, inodeHasher *xxh3.Hasher) (xxh3.Uint128, error) {
	hasher, pooled := xxh3.New(), readBuffers.Get().(*[readBufferBytes]byte)
	defer readBuffers.Put(pooled)
	buffer := pooled[:]
	err := filetree.Walk(directory, func(file *filetree.Entry, err error) error {
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		hashInode(inodeHasher, file)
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
