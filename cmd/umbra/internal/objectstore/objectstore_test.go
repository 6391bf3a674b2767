package objectstore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/storagetest"
)

// putContent stores content with the digest of claimed, and reports whether it has transferred it.
func putContent(t *testing.T, location Location, content, claimed []byte) (isTransferred bool, err error) {
	err = location.Put(t.Context(), int64(len(content)), func(offset int64, writer io.Writer) (string, error) {
		if offset == 0 {
			isTransferred = true
		}
		_, err := writer.Write(content[offset:])
		return fmt.Sprintf("%x", sha256.Sum256(claimed)), err
	})
	return isTransferred, err
}

func TestObjects(t *testing.T) {
	storagetest.StartObjectStore(t, "data")
	bucket, err := Open("s3://data")
	require.NoError(t, err)
	content := bytes.Repeat([]byte("0123456789"), 2<<20)

	t.Run("damaged content does not appear", func(t *testing.T) {
		for _, sizeBytes := range []int{10, len(content)} {
			if _, err := putContent(t, bucket.Join("damaged"), content[:sizeBytes], nil); err == nil || !strings.Contains(err.Error(), "sha256") {
				t.Errorf("error = %v, expected a mismatch of digests", err)
			}
			if _, err := bucket.Join("damaged").OpenObject(t.Context()); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("error = %v, expected no object", err)
			}
		}
	})
	t.Run("only changed content is sent", func(t *testing.T) {
		for index, step := range []struct {
			content  string
			expected bool
		}{{"one", true}, {"one", false}, {"two", true}} {
			if actual, err := putContent(t, bucket.Join("small"), []byte(step.content), []byte(step.content)); err != nil || actual != step.expected {
				t.Errorf("put %d: transferred = %t, error = %v, expected %t", index, actual, err, step.expected)
			}
		}
	})
	t.Run("a read continues after a broken connection, unless the object was replaced", func(t *testing.T) {
		location, buffer := bucket.Join("large"), make([]byte, 4)
		_, err := putContent(t, location, content, content)
		require.NoError(t, err)
		object, err := location.OpenObject(t.Context())
		require.NoError(t, err)
		defer object.Close()
		for offset := int64(0); offset < 12; offset += 4 {
			if _, err := object.ReadAt(buffer, offset); err != nil || !bytes.Equal(buffer, content[offset:offset+4]) {
				t.Fatalf("read at offset %d = %q, error = %v", offset, buffer, err)
			}
			object.body.Close()
		}
		_, err = putContent(t, location, content[1:], content[1:])
		require.NoError(t, err)
		if _, err := object.ReadAt(buffer, 12); err == nil || !strings.Contains(err.Error(), "replaced") {
			t.Errorf("error = %v, expected it to name the replacement", err)
		}
	})
}
