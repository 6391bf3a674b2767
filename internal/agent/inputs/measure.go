package inputs

import (
	"archive/tar"
	"bufio"
	"context"
	"io"
	"os"
	"path"

	"github.com/zeebo/xxh3"
)

// measureArchive is MeasureContent for a file.
func measureArchive(ctx context.Context, archivePath string, archiveBytes int64, hasLayers bool) (int64, error) {
	file, err := os.Open(archivePath)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	totalBytes, _, err := MeasureContent(ctx, file, archiveBytes, hasLayers)
	return totalBytes, err
}

// MeasureContent returns the storage that unpacking an archive takes at its peak, and writes nothing. It counts every
// file of an image that is a tar archive as one layer, and follows no symlink, so an unusual archive may need more.
// architecture is set for an image that has exactly one.
func MeasureContent(ctx context.Context, archive io.Reader, archiveBytes int64, hasLayers bool) (totalBytes int64, architecture string, err error) {
	architectures := architectureSet{}
	limit := unpackLimit{computeUnpackedLimit(archiveBytes), func(byteCount int64) error {
		totalBytes += byteCount
		return nil
	}}
	outer, layers := &extractor{limit: limit, requiresEndMarker: true}, &extractor{limit: limit}
	err = outer.measureStream(ctx, archive, func(content io.Reader) {
		if !hasLayers {
			return
		}
		if buffered := bufio.NewReader(content); !architectures.addDocument(buffered) {
			_ = layers.measureStream(ctx, buffered, func(io.Reader) {}) // The file may be no layer. Unpacking reports a malformed one.
		}
	})
	return totalBytes, architectures.getOnlyArchitecture(), err
}

// measureStream charges the entries of a tar stream and the directories that they imply, and passes each file with content to visitFile.
func (x *extractor) measureStream(ctx context.Context, stored io.Reader, visitFile func(content io.Reader)) error {
	stream, err := decompressStream(stored)
	if err != nil {
		return err
	}
	defer stream.Close()
	isDirectory := map[uint64]bool{xxh3.HashString("."): true}
	return x.readEntries(ctx, stream, func(header *tar.Header, content io.Reader) error {
		for name := path.Dir(header.Name); !isDirectory[xxh3.HashString(name)]; name = path.Dir(name) {
			isDirectory[xxh3.HashString(name)] = true
			if err := x.chargeEntry(blockBytes); err != nil {
				return err
			}
		}
		if header.Typeflag == tar.TypeDir {
			isDirectory[xxh3.HashString(header.Name)] = true
		} else if header.Size > 0 {
			visitFile(content)
		}
		return nil
	})
}
