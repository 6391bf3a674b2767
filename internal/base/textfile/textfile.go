// Package textfile reads text files as editors and spreadsheets save them.
package textfile

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader returns the text of source as UTF-8, with each CRLF and CR as LF. A
// byte order mark selects UTF-8 or UTF-16 and is removed.
func NewReader(source io.Reader) io.Reader {
	return &lineBreakReader{source: transform.NewReader(source, unicode.BOMOverride(transform.Nop))}
}

type lineBreakReader struct {
	source    io.Reader
	isAfterCR bool
}

func (r *lineBreakReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	length := 0
	for _, character := range buffer[:byteCount] {
		isRestOfBreak := r.isAfterCR && character == '\n'
		r.isAfterCR = character == '\r'
		if r.isAfterCR {
			character = '\n'
		}
		if !isRestOfBreak {
			buffer[length] = character
			length++
		}
	}
	return length, err
}

// IsCompressed reports whether path names a gzip file.
func IsCompressed(path string) bool { return strings.EqualFold(filepath.Ext(path), ".gz") }

// Open opens the file at path, and decompresses it if its name ends in ".gz".
func Open(path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if !IsCompressed(path) {
		return file, nil
	}
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return struct {
		io.Reader
		io.Closer
	}{decompressor, file}, nil
}
