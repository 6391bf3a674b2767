package inputs

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
)

// An archive unpacks to at most maxExpansion times its size, plus minUnpackedBytes.
const (
	maxExpansion     = 20
	minUnpackedBytes = 256 << 20
	maxEntryCount    = 1_000_000
	// maxPathBytes is the longest path that a system call accepts.
	maxPathBytes = syscall.PathMax - 1
)

// ErrUnusable marks an input that no cell could stage, such as a malformed archive.
var ErrUnusable = errors.New("the input is unusable")

// markUnusable attributes err, which may be nil, to the input unless the cell has caused it.
func markUnusable(ctx context.Context, err error) error {
	cellErrors := []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}
	if err == nil || ctx.Err() != nil || slices.ContainsFunc(cellErrors, func(target error) bool { return errors.Is(err, target) }) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnusable, err)
}

// unpackLimit bounds what is extracted from one archive.
type unpackLimit struct {
	maxBytes int64
	// chargeBytes is called with the storage of each entry before that is written, and may refuse it.
	chargeBytes func(byteCount int64) error
}

func computeUnpackedLimit(archiveBytes int64) int64 {
	return maxExpansion*archiveBytes + minUnpackedBytes
}

// unpackArchive extracts a tar file into a new directory.
func unpackArchive(ctx context.Context, archivePath, directory string, limit unpackLimit) error {
	file, err := os.Open(archivePath)
	if err != nil {
		return err
	}
	defer file.Close()
	archive, err := decompressStream(file)
	if err != nil {
		return err
	}
	defer archive.Close()
	return extractTar(ctx, archive, directory, limit)
}

// extractTar extracts one tar stream into a new directory.
func extractTar(ctx context.Context, stream io.Reader, directory string, limit unpackLimit) error {
	root, err := createRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	x := &extractor{root: root, limit: limit, requiresEndMarker: true}
	return x.readEntries(ctx, stream, x.extractEntry)
}

// extractor writes nothing outside root. Whatever the owners and modes of the entries,
// a job can read every file. Devices and pipes are omitted.
type extractor struct {
	root  *os.Root
	limit unpackLimit
	// requiresEndMarker is false for layers, which have a digest, and which some builders end without one.
	requiresEndMarker bool
	// usedBytes, readBytes and entryCount are the totals of all streams.
	usedBytes  int64
	readBytes  int64
	entryCount int
}

// readEntries passes each entry of a tar stream to apply, in order and with a clean name.
func (x *extractor) readEntries(ctx context.Context, stream io.Reader, apply func(header *tar.Header, content io.Reader) error) error {
	limited := &limitedStream{ctx: ctx, extractor: x, source: bufio.NewReaderSize(stream, 1<<16)}
	archive := tar.NewReader(limited)
	for entryNumber := 1; ctx.Err() == nil; entryNumber++ {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			// Next also returns io.EOF if the stream ends before a header, or within padding.
			if x.requiresEndMarker && limited.isExhausted {
				return fmt.Errorf("the tar archive is truncated after %d entries", entryNumber-1)
			}
			// Checksums are compared at the end of the stream.
			_, err = io.Copy(io.Discard, limited)
			return err
		} else if err != nil {
			return fmt.Errorf("read entry %d of the tar archive: %w", entryNumber, err)
		}
		if header.Typeflag == tar.TypeXGlobalHeader {
			continue
		}
		header.Name = cleanEntryName(header.Name)
		if pathBytes := max(len(header.Name), len(header.Linkname)); pathBytes > maxPathBytes {
			return fmt.Errorf("entry %d of the tar archive has a path of %d bytes, and the limit is %d", entryNumber, pathBytes, maxPathBytes)
		}
		if err := x.chargeEntry(header.Size); err != nil {
			return err
		}
		if err := apply(header, archive); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// limitedStream bounds what no entry is charged for: extended headers, and the bytes after an archive's end.
type limitedStream struct {
	ctx context.Context
	*extractor
	source io.Reader
	// isExhausted is set once a read has found no more bytes.
	isExhausted bool
}

func (s *limitedStream) Read(data []byte) (int, error) {
	cpulimit.Process.Wait(len(data))
	// A plain header and its padding are smaller than blockBytes.
	if s.readBytes > 2*s.limit.maxBytes+int64(s.entryCount)*blockBytes {
		return 0, fmt.Errorf("it unpacks to more than %d bytes", s.limit.maxBytes)
	}
	byteCount, err := s.source.Read(data)
	s.readBytes += int64(byteCount)
	s.isExhausted = s.isExhausted || byteCount < len(data) && errors.Is(err, io.EOF)
	return byteCount, cmp.Or(err, context.Cause(s.ctx))
}

func (x *extractor) chargeEntry(contentBytes int64) error {
	contentBytes = max(0, contentBytes) // A header without content may state any size.
	if contentBytes > x.limit.maxBytes-x.usedBytes || x.entryCount == maxEntryCount {
		return fmt.Errorf("it unpacks to more than %d bytes or %d entries", x.limit.maxBytes, maxEntryCount)
	}
	x.usedBytes += contentBytes
	x.entryCount++
	return x.limit.chargeBytes(max(1, (contentBytes+blockBytes-1)/blockBytes) * blockBytes)
}

// cleanEntryName makes name relative. It keeps a leading "..", which os.Root refuses.
func cleanEntryName(name string) string { return path.Clean(strings.TrimLeft(name, "/")) }

// extractEntry replaces whatever has the entry's name, unless both are directories. It never
// writes to an existing file, whose other hard links keep their content.
func (x *extractor) extractEntry(header *tar.Header, content io.Reader) error {
	existing, missing := splitMissing(x.root, path.Dir(header.Name))
	for range missing {
		if err := x.chargeEntry(blockBytes); err != nil {
			return err
		}
	}
	if err := createChain(x.root, existing, missing); err != nil {
		return err
	}
	if err := x.createEntry(header, content); !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := x.root.RemoveAll(header.Name); err != nil {
		return err
	}
	return x.createEntry(header, content)
}

// createEntry returns [fs.ErrExist], without reading content, if something must be replaced.
func (x *extractor) createEntry(header *tar.Header, content io.Reader) error {
	switch header.Typeflag {
	case tar.TypeDir:
		if info, err := x.root.Lstat(header.Name); err == nil && !info.IsDir() {
			return fs.ErrExist
		}
		return createDirectories(x.root, header.Name)
	case tar.TypeReg, tar.TypeGNUSparse, tar.TypeCont:
		return extractFile(x.root, header, content)
	case tar.TypeSymlink:
		return x.root.Symlink(header.Linkname, header.Name)
	case tar.TypeLink:
		// GNU tar records a file that it is given twice as a link to itself.
		if target := cleanEntryName(header.Linkname); target != header.Name {
			return x.root.Link(target, header.Name)
		}
	case tar.TypeChar, tar.TypeBlock, tar.TypeFifo:
		return x.root.RemoveAll(header.Name)
	}
	return nil
}

func extractFile(root *os.Root, header *tar.Header, content io.Reader) error {
	mode := os.FileMode(0o644)
	if header.Mode&0o111 != 0 {
		mode = 0o755
	}
	file, err := createFile(root, header.Name, os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	// Python, for one, trusts its bytecode only while the source keeps its time.
	return errors.Join(err, file.Close(), root.Chtimes(header.Name, header.ModTime, header.ModTime))
}
