package inputs

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	gzipMagic          = "\x1f\x8b"
	zstdMagic          = "\x28\xb5\x2f\xfd"
	zstdSkippableMagic = 0x184d2a50
	// maxZstdWindowBytes is also the default limit of the zstd command.
	maxZstdWindowBytes = 128 << 20
)

// decompressStream returns the content of stored, which may be compressed with gzip or Zstandard.
func decompressStream(stored io.Reader) (io.ReadCloser, error) {
	source := bufio.NewReaderSize(stored, 1<<16)
	switch {
	case hasPrefix(source, gzipMagic):
		member, err := gzip.NewReader(source)
		return gzipMembers{member, source}, err
	case hasPrefix(source, zstdMagic), hasSkippableFrame(source):
		decoder, err := zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(source), nil
}

func hasPrefix(source *bufio.Reader, prefix string) bool {
	start, _ := source.Peek(len(prefix)) // After an error, the digest or the missing end marker fails the archive.
	return string(start) == prefix
}

// hasSkippableFrame reports whether source starts with one of the 16 magic numbers of RFC 8878, 3.1.2, as each output of pzstd does.
func hasSkippableFrame(source *bufio.Reader) bool {
	start, err := source.Peek(4)
	return err == nil && binary.LittleEndian.Uint32(start)&^0xf == zstdSkippableMagic
}

// gzipMembers reads consecutive gzip members, and ignores the padding that bsdtar, for one, adds after them.
type gzipMembers struct {
	*gzip.Reader
	source *bufio.Reader
}

func (m gzipMembers) Read(data []byte) (int, error) {
	m.Multistream(false)
	byteCount, err := m.Reader.Read(data)
	if errors.Is(err, io.EOF) && hasPrefix(m.source, gzipMagic) {
		err = m.Reset(m.source)
	}
	return byteCount, err
}
