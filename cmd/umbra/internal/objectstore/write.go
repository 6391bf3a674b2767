package objectstore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"mime"
	"path"

	"github.com/minio/minio-go/v7"
)

// digestKey is the user metadata that has an object's SHA-256 digest, in hexadecimal.
const digestKey = "Sha256"

// ContentFunc writes content from offset on, and returns the SHA-256 digest of all of it in hexadecimal.
type ContentFunc func(offset int64, writer io.Writer) (digest string, err error)

// Put stores content of sizeBytes at l, unless the object there has its digest already. The object appears only if the content matches that.
func (l Location) Put(ctx context.Context, sizeBytes int64, writeContent ContentFunc) error {
	if err := l.putSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.putSlots.Release(1)
	expectedSHA256, err := writeContent(sizeBytes, io.Discard)
	if err != nil {
		return err
	}
	if info, err := l.client.StatObject(ctx, l.Bucket, l.Key, minio.StatObjectOptions{}); err == nil && info.Size == sizeBytes && info.UserMetadata[digestKey] == expectedSHA256 {
		return nil
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		_, err := writeContent(0, writer)
		writer.CloseWithError(err)
	}()
	content := &verifiedReader{reader, sha256.New(), sizeBytes, expectedSHA256}
	_, err = l.client.PutObject(ctx, l.Bucket, l.Key, content, sizeBytes, minio.PutObjectOptions{
		UserMetadata: map[string]string{digestKey: expectedSHA256}, ContentType: mime.TypeByExtension(path.Ext(l.Key)),
		SendContentMd5: true, // The library then buffers each part, and so can send it again.
	})
	return l.wrapError(err)
}

// verifiedReader withholds the last bytes of content that does not match expectedSHA256.
type verifiedReader struct {
	source         io.Reader
	hasher         hash.Hash
	remainingBytes int64
	expectedSHA256 string
}

func (r *verifiedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.hasher.Write(buffer[:count])
	if r.remainingBytes -= int64(count); r.remainingBytes <= 0 {
		if actual := hex.EncodeToString(r.hasher.Sum(nil)); actual != r.expectedSHA256 {
			return 0, fmt.Errorf("the content has sha256 %s, expected %s", actual, r.expectedSHA256)
		}
	}
	return count, err
}
