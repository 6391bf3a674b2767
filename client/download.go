package client

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// errStaleContent means that bytes which were on disk before the download are
// wrong. The file has been reset, and must be requested from offset 0.
var errStaleContent = errors.New("the content on disk does not match the digest")

// fileDownload writes one file, which gets its name only once it matches its
// digest.
type fileDownload struct {
	root              *os.Root
	name, partialName string
	sizeBytes         int64

	// offset is the number of bytes that are on disk. They are at name if
	// isAtFinalName is true, and otherwise at partialName.
	offset        int64
	isAtFinalName bool
	// isResumed is true if any of them were there before this download.
	isResumed bool
}

// openFileDownload continues a partial file, or else takes a file of the right size as a candidate for the content.
func openFileDownload(lock *downloadLock, name string, sizeBytes int64, identity ...any) (*fileDownload, error) {
	root := lock.root
	d := &fileDownload{root: root, name: name, partialName: lock.choosePartialName(identity...), sizeBytes: sizeBytes}
	if partial, err := root.Stat(d.partialName); err == nil {
		if partial.Size() > sizeBytes {
			return d, d.reset()
		}
		d.offset, d.isResumed = partial.Size(), true
	} else if final, err := root.Lstat(name); err == nil && final.Mode().IsRegular() && final.Size() == sizeBytes {
		d.offset, d.isResumed = sizeBytes, true
		d.isAtFinalName = true
	}
	return d, nil
}

// formatPartialName returns the name of the unfinished download of the content
// that identity stands for.
func formatPartialName(identity ...any) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%#v", identity))
	return fmt.Sprintf(".umbra-%x.partial", digest[:16])
}

// reset discards the partial file. A file at the final name stays until a verified one replaces it.
func (d *fileDownload) reset() error {
	d.offset, d.isResumed = 0, false
	d.isAtFinalName = false
	if err := d.root.Remove(d.partialName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *fileDownload) appendData(data []byte) error {
	if d.offset+int64(len(data)) > d.sizeBytes {
		return fmt.Errorf("the server sent more than the %d bytes of %q", d.sizeBytes, d.name)
	}
	if d.isAtFinalName {
		return nil
	}
	file, err := d.root.OpenFile(d.partialName, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	writtenCount, err := file.WriteAt(data, d.offset)
	d.offset += int64(writtenCount)
	return errors.Join(err, file.Close())
}

// finish reads the file back, and renames it if it has expectedSHA256. Otherwise it resets the download.
func (d *fileDownload) finish(expectedSHA256 string) error {
	actualSHA256, err := d.hashContent()
	switch {
	case err != nil:
		return err
	case actualSHA256 == expectedSHA256:
		return d.publish()
	}
	wasResumed := d.isResumed
	if err := d.reset(); err != nil {
		return err
	}
	if wasResumed {
		return errStaleContent
	}
	return status.Errorf(codes.DataLoss, "the download of %q has sha256 %s, expected %s", d.name, actualSHA256, expectedSHA256)
}

func (d *fileDownload) hashContent() (string, error) {
	name, flags := d.partialName, os.O_RDONLY|os.O_CREATE // An empty file has no piece.
	if d.isAtFinalName {
		name, flags = d.name, os.O_RDONLY
	}
	file, err := d.root.OpenFile(name, flags, 0o666)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return computeSHA256(file)
}

// publish needs no fsync: a later download verifies whatever a power loss has left.
func (d *fileDownload) publish() error {
	if d.isAtFinalName {
		return nil
	}
	if err := d.root.MkdirAll(path.Dir(d.name), 0o777); err != nil {
		return err
	}
	return d.root.Rename(d.partialName, d.name)
}

func computeSHA256(content io.Reader) (string, error) {
	hasher := sha256.New()
	_, err := io.Copy(hasher, content)
	return hex.EncodeToString(hasher.Sum(nil)), err
}
