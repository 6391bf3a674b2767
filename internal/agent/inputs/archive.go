package inputs

import (
	"archive/tar"
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
)

// An archive unpacks to at most maxExpansion times its size, plus minUnpackedBytes.
const (
	maxExpansion     = 20
	minUnpackedBytes = 256 << 20
	maxEntryCount    = 1_000_000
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

func computeUnpackedLimit(archiveBytes int64) int64 {
	return maxExpansion*archiveBytes + minUnpackedBytes
}

// openArchive returns the tar stream of a file, which may be compressed with gzip.
func openArchive(archivePath string) (io.ReadCloser, error) {
	file, err := os.Open(archivePath)
	if err != nil {
		return nil, err
	}
	decompressed, err := gzip.NewReader(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return file, nil
	}
	return struct {
		io.Reader
		io.Closer
	}{decompressed, file}, nil
}

// unpackArchive extracts a tar file into a new directory.
func unpackArchive(ctx context.Context, archivePath, directory string, maxBytes int64) error {
	archive, err := openArchive(archivePath)
	if err != nil {
		return err
	}
	defer archive.Close()
	return extractTar(ctx, bufio.NewReaderSize(archive, 1<<16), directory, maxBytes)
}

// extractTar writes nothing outside directory. Whatever the archive's owners and modes, a
// job can read every file. Devices and pipes are omitted.
func extractTar(ctx context.Context, stream io.Reader, directory string, maxBytes int64) error {
	root, err := createRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	// Links come last: a hard link may precede its target, and no file is then written through a symlink.
	var links []*tar.Header
	archive, remainingBytes := tar.NewReader(stream), maxBytes
	for entryCount := 1; ctx.Err() == nil; entryCount++ {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return createLinks(root, links)
		} else if err != nil {
			return fmt.Errorf("read entry %d of the tar archive: %w", entryCount, err)
		}
		header.Name = cleanEntryName(header.Name)
		cost := max(blockBytes, header.Size, int64(len(header.Name)+len(header.Linkname)))
		if cost > remainingBytes || entryCount > maxEntryCount {
			return fmt.Errorf("it unpacks to more than %d bytes or %d entries", maxBytes, maxEntryCount)
		}
		remainingBytes -= cost
		switch header.Typeflag {
		case tar.TypeDir:
			err = createDirectories(root, header.Name)
		case tar.TypeReg, tar.TypeGNUSparse:
			err = extractFile(root, header, archive)
		case tar.TypeLink, tar.TypeSymlink:
			links = append(links, header)
			err = createDirectories(root, path.Dir(header.Name))
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// cleanEntryName makes name relative. It keeps a leading "..", which os.Root refuses.
func cleanEntryName(name string) string { return path.Clean(strings.TrimLeft(name, "/")) }

func extractFile(root *os.Root, header *tar.Header, content io.Reader) error {
	mode := os.FileMode(0o644)
	if header.Mode&0o111 != 0 {
		mode = 0o755
	}
	file, err := createFile(root, header.Name, os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	// Python, for one, trusts its bytecode only while the source keeps its time.
	return errors.Join(err, file.Close(), root.Chtimes(header.Name, header.ModTime, header.ModTime))
}

func createLinks(root *os.Root, links []*tar.Header) error {
	for _, link := range links {
		create, target := root.Symlink, link.Linkname
		if link.Typeflag == tar.TypeLink {
			create, target = root.Link, cleanEntryName(target)
		}
		if err := create(target, link.Name); err != nil {
			return err
		}
	}
	return nil
}
