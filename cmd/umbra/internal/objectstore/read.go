package objectstore

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/httpstream"
)

// maxNameBytes is the longest name of a file on a cell.
const maxNameBytes = 255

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
// It continues after a broken or stalled connection, and fails if the object has been replaced.
func (o *Object) ReadAt(buffer []byte, offset int64) (count int, err error) {
	expectedCount := int(max(0, min(int64(len(buffer)), o.SizeBytes-offset)))
	for count < expectedCount {
		if err := httpstream.Retry(o.ctx, httpstream.IsInterrupted, func() error {
			readCount, err := o.readFrom(buffer[count:expectedCount], offset+int64(count))
			count += readCount
			return err
		}); err != nil {
			return count, o.location.wrapError(err)
		}
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// readFrom reads at least one byte at offset, or fails.
func (o *Object) readFrom(buffer []byte, offset int64) (int, error) {
	if o.body == nil || o.offset != offset {
		if err := o.requestFrom(offset); err != nil {
			return 0, err
		}
	}
	count, err := io.ReadFull(o.body, buffer)
	if o.offset += int64(count); err != nil {
		o.Close()
	}
	if count > 0 {
		return count, nil
	}
	return 0, err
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
		err = httpstream.SkipToOffset(body, header.Get("Content-Range"), info.Size, offset, o.SizeBytes)
	}
	if err != nil {
		o.Close()
	}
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
	objects, err := l.listFiles(ctx)
	if err != nil {
		return err
	}
	archive := tar.NewWriter(writer)
	for _, info := range objects {
		if err := l.archiveObject(ctx, archive, strings.TrimPrefix(info.Key, l.Key), info); err != nil {
			return err
		}
	}
	return errors.Join(ctx.Err(), archive.Close())
}

// listObjects returns every object below l. An interrupted listing begins again, since the library exposes no page token.
func (l Location) listObjects(ctx context.Context) (objects []minio.ObjectInfo, err error) {
	err = httpstream.Retry(ctx, httpstream.IsInterrupted, func() error {
		objects = nil
		for info := range l.client.ListObjectsIter(ctx, l.Bucket, minio.ListObjectsOptions{Prefix: l.Key, Recursive: true}) {
			if info.Err != nil {
				return info.Err
			}
			objects = append(objects, info)
		}
		return nil
	})
	return objects, err
}

// listFiles returns the objects below l, and fails unless a file system can hold them. It omits an empty object
// whose key is that of a directory without the slash, since some clients mark a directory so.
func (l Location) listFiles(ctx context.Context) ([]minio.ObjectInfo, error) {
	listing, err := l.listObjects(ctx)
	if err != nil {
		return nil, l.wrapError(err)
	}
	objects, isDirectory := listing[:0], map[string]bool{}
	for _, info := range listing {
		name := strings.TrimPrefix(info.Key, l.Key)
		if name == "" {
			continue
		}
		filePath, hasSlash := strings.CutSuffix(name, "/")
		isInvalidElement := func(element string) bool { return len(element) > maxNameBytes || strings.ContainsRune(element, 0) }
		if !fs.ValidPath(filePath) || filePath == "." || hasSlash && info.Size > 0 || slices.ContainsFunc(strings.Split(filePath, "/"), isInvalidElement) {
			return nil, l.Join(name).wrapError(fmt.Errorf("%q cannot be the path of a file", name))
		}
		for parent := path.Dir(name); parent != "."; parent = path.Dir(parent) {
			isDirectory[l.Key+parent] = true
		}
		objects = append(objects, info)
	}
	if len(objects) == 0 {
		return nil, cmp.Or(ctx.Err(), l.wrapError(fmt.Errorf("no object has this prefix: %w", fs.ErrNotExist)))
	}
	if index := slices.IndexFunc(objects, func(info minio.ObjectInfo) bool { return isDirectory[info.Key] && info.Size > 0 }); index >= 0 {
		return nil, l.wrapError(fmt.Errorf("the object %q has content and other objects below it, so it cannot be the path of a file", objects[index].Key))
	}
	return slices.DeleteFunc(objects, func(info minio.ObjectInfo) bool { return isDirectory[info.Key] }), nil
}

func (l Location) archiveObject(ctx context.Context, archive *tar.Writer, name string, info minio.ObjectInfo) error {
	object := &Object{SizeBytes: info.Size, ctx: ctx, location: l.Join(name), etag: info.ETag}
	defer object.Close()
	header := &tar.Header{Name: name, Size: info.Size, Mode: 0o644, ModTime: info.LastModified}
	if strings.HasSuffix(name, "/") {
		header.Typeflag, header.Mode = tar.TypeDir, 0o755
	}
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	_, err := io.Copy(archive, io.NewSectionReader(object, 0, info.Size))
	return err
}
