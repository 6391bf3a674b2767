package inputs

import (
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"

	oci "github.com/google/go-containerregistry/pkg/v1"
)

// verifyDigest returns a reader of source that ends with an error, in place of [io.EOF],
// unless the content has the digest expected. It accepts any content if expected is zero.
func verifyDigest(source io.Reader, expected oci.Hash) io.Reader {
	if expected == (oci.Hash{}) {
		return source
	}
	hasher, err := oci.Hasher(expected.Algorithm)
	return &digestReader{source, hasher, expected, err}
}

type digestReader struct {
	source   io.Reader
	hasher   hash.Hash
	expected oci.Hash
	err      error
}

func (r *digestReader) Read(data []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	byteCount, err := r.source.Read(data)
	r.hasher.Write(data[:byteCount])
	if errors.Is(err, io.EOF) {
		if actual := hex.EncodeToString(r.hasher.Sum(nil)); actual != r.expected.Hex {
			err = fmt.Errorf("the content has the digest %s:%s, expected %s", r.expected.Algorithm, actual, r.expected)
		}
	}
	r.err = err
	return byteCount, err
}
