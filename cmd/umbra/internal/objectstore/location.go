// Package objectstore reads and writes objects in S3-compatible storage.
package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/semaphore"

	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/httpstream"
)

// Scheme begins the URL of a Location.
const Scheme = "s3://"

// maxConcurrentPuts bounds the memory of uploads, each of which buffers one part.
const maxConcurrentPuts = 8

// Location is an object, or the objects below a prefix.
type Location struct {
	client      *minio.Client
	putSlots    *semaphore.Weighted
	Bucket, Key string
}

// Open returns the location that s3://BUCKET/KEY names. As in other tools, KEY is not percent-decoded.
// The endpoint, the region and the credentials come from the variables and the credentials file of the AWS command line.
func Open(rawURL string) (Location, error) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(rawURL, Scheme), "/")
	if bucket == "" {
		return Location{}, fmt.Errorf("%q names no bucket, expected s3://BUCKET/KEY", rawURL)
	}
	rawEndpoint := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(rawEndpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return Location{}, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", rawEndpoint)
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return Location{}, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: httpstream.NewStallTransport(transport),
		Creds:     credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure:    endpoint.Scheme == "https",
		Region:    cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	return Location{client, semaphore.NewWeighted(maxConcurrentPuts), bucket, key}, err
}

func (l Location) String() string { return Scheme + l.Bucket + "/" + l.Key }

// IsPrefix reports whether the location is a bucket, or ends in a slash.
func (l Location) IsPrefix() bool { return l.Key == "" || strings.HasSuffix(l.Key, "/") }

// Join returns the location of name below l.
func (l Location) Join(name string) Location {
	if !l.IsPrefix() {
		l.Key += "/"
	}
	l.Key += name
	return l
}

// Error is a failure at a location.
type Error struct {
	location Location
	cause    error
}

func (e *Error) Error() string { return fmt.Sprintf("%s: %v", e.location, e.cause) }
func (e *Error) Unwrap() error { return e.cause }

// GetStatusCode returns the HTTP status of the failure, or 0 if the store has not refused a request.
func (e *Error) GetStatusCode() int {
	if errors.Is(e.cause, fs.ErrNotExist) {
		return http.StatusNotFound
	}
	response, _ := errors.AsType[minio.ErrorResponse](e.cause)
	return response.StatusCode
}

// wrapError adds the location to err, which may be nil.
func (l Location) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return &Error{l, err}
}
