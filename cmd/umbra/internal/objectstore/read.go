package objectstore

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/minio/minio-go/v7"
)

// Object reads one version of an object. It is not safe for concurrent use.
type Object struct {
	SizeBytes int64

	ctx      context.Context
	location Location
	etag     string
	// body, if not nil, continues at offset.
	body   io.ReadCloser
	offset int64
}

// OpenObject returns the present version of the object at l.
func (l Location) OpenObject(ctx context.Context) (*Object, error) {
	info, err := l.client.StatObject(ctx, l.Bucket, l.Key, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fmt.Errorf("%w: end a prefix with a slash to import the objects below it", fs.ErrNotExist)
	}
	return &Object{SizeBytes: info.Size, ctx: ctx, location: l, etag: info.ETag}, l.wrapError(err)
}

// ReadAt serves consecutive reads from one response, where the library's sends a request for each.
// It continues after a broken connection, and fails if the object has been replaced.
func (o *Object) ReadAt(buffer []byte, offset int64) (count int, err error) {
	expectedCount := int(max(0, min(int64(len(buffer)), o.SizeBytes-offset)))
	for count < expectedCount {
		isNewResponse := o.body == nil || o.offset != offset+int64(count)
		if isNewResponse {
			if err := o.requestFrom(offset + int64(count)); err != nil {
				return count, o.location.wrapError(err)
			}
		}
		readCount, err := io.ReadFull(o.body, buffer[count:expectedCount])
		count, o.offset = count+readCount, o.offset+int64(readCount)
		if err != nil {
			o.Close()
			if isNewResponse && readCount == 0 {
				return count, o.location.wrapError(err)
			}
		}
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (o *Object) requestFrom(offset int64) (err error) {
	o.Close()
	var options minio.GetObjectOptions
	if err := errors.Join(options.SetMatchETag(o.etag), options.SetRange(offset, o.SizeBytes-1)); err != nil {
		return err
	}
	body, info, header, err := minio.Core{Client: o.location.client}.GetObject(o.ctx, o.location.Bucket, o.location.Key, options)
	o.body, o.offset = body, offset
	switch {
	case minio.ToErrorResponse(err).Code == minio.PreconditionFailed, err == nil && info.ETag != "" && o.etag != "" && info.ETag != o.etag:
		err = errors.New("the object was replaced while it was being read")
	case err == nil:
		err = o.skipToOffset(header.Get("Content-Range"), info.Size)
	}
	if err != nil {
		o.Close()
	}
	return err
}

// skipToOffset discards the part of a new response that precedes o.offset. A server or a proxy may ignore the range, and send the whole object.
func (o *Object) skipToOffset(contentRange string, contentLength int64) error {
	start, sizeBytes := int64(0), contentLength
	if contentRange != "" {
		// RFC 9110 allows "*" for a size that the server does not know.
		if _, err := fmt.Sscanf(strings.Replace(contentRange, "/*", "/-1", 1), "bytes %d-%d/%d", &start, new(int64), &sizeBytes); err != nil {
			return fmt.Errorf("the response has Content-Range %q: %w", contentRange, err)
		}
	}
	if start > o.offset || sizeBytes >= 0 && sizeBytes != o.SizeBytes {
		return fmt.Errorf("the response begins at byte %d of %d, expected byte %d of %d", start, sizeBytes, o.offset, o.SizeBytes)
	}
	_, err := io.CopyN(io.Discard, o.body, o.offset-start)
	return err
}

// Close ends the response in progress. The object stays readable.
func (o *Object) Close() {
	if o.body != nil {
		o.body.Close()
		o.body = nil
	}
}

// WriteArchive writes a tar archive of the objects below l, a prefix. The same objects give the same bytes.
func (l Location) WriteArchive(ctx context.Context, writer io.Writer) error {
	archive, objectCount := tar.NewWriter(writer), 0
	for info := range l.client.ListObjectsIter(ctx, l.Bucket, minio.ListObjectsOptions{Prefix: l.Key, Recursive: true}) {
		if info.Err != nil {
			return l.wrapError(info.Err)
		}
		if name := strings.TrimPrefix(info.Key, l.Key); name != "" {
			objectCount++
			if err := l.archiveObject(ctx, archive, name, info); err != nil {
				return err
			}
		}
	}
	if objectCount == 0 {
		return cmp.Or(ctx.Err(), l.wrapError(fmt.Errorf("no object has this prefix: %w", fs.ErrNotExist)))
	}
	return errors.Join(ctx.Err(), archive.Close())
}

func (l Location) archiveObject(ctx context.Context, archive *tar.Writer, name string, info minio.ObjectInfo) error {
	object := &Object{SizeBytes: info.Size, ctx: ctx, location: l.Join(name), etag: info.ETag}
	defer object.Close()
	path, isDirectory := strings.CutSuffix(name, "/")
	if !fs.ValidPath(path) || path == "." || isDirectory && info.Size > 0 {
		return object.location.wrapError(fmt.Errorf("%q cannot be the path of a file", name))
	}
	header := &tar.Header{Name: name, Size: info.Size, Mode: 0o644, ModTime: info.LastModified}
	if isDirectory {
		header.Typeflag, header.Mode = tar.TypeDir, 0o755
	}
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	_, err := io.Copy(archive, io.NewSectionReader(object, 0, info.Size))
	return err
}
