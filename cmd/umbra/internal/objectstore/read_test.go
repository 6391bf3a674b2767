package objectstore

import (
	"archive/tar"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestReadChecksTheResponseThatContinuesIt(t *testing.T) {
	const content = "first half, second half"
	// Each case is the answer to the request for the rest, after the connection has closed at byte 12.
	for name, test := range map[string]struct{ contentRange, etag, body, expectedError string }{
		"requested range": {contentRange: "bytes 12-22/23", body: content[12:]},
		"whole object":    {body: content},
		"earlier range":   {contentRange: "bytes 6-22/23", body: content[6:]},
		"unknown size":    {contentRange: "bytes 12-22/*", body: content[12:]},
		"later range":     {contentRange: "bytes 19-22/23", body: content[19:], expectedError: "begins at byte 19"},
		"unlabelled rest": {body: content[12:], expectedError: "of 11"},
		"other version":   {etag: `"2"`, body: strings.ToUpper(content), expectedError: "replaced"},
	} {
		t.Run(name, func(t *testing.T) {
			var downloadCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				header := writer.Header()
				header.Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				if request.Method == http.MethodHead || downloadCount.Add(1) == 1 {
					header.Set("ETag", `"1"`)
					header.Set("Content-Length", fmt.Sprint(len(content)))
					fmt.Fprint(writer, content[:12])
					return
				}
				header.Set("ETag", cmp.Or(test.etag, `"1"`))
				if test.contentRange != "" {
					header.Set("Content-Range", test.contentRange)
					writer.WriteHeader(http.StatusPartialContent)
				}
				fmt.Fprint(writer, test.body)
			}))
			defer server.Close()
			t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
			t.Setenv("AWS_REGION", "local")
			object := require.Value(require.Value(Open("s3://data/scene")).OpenObject(t.Context()))
			defer object.Close()

			actual, err := io.ReadAll(io.NewSectionReader(object, 0, object.SizeBytes))

			if test.expectedError == "" && (err != nil || string(actual) != content) || test.expectedError != "" && !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("content = %q, error = %v, expected %q or the error %q", actual, err, content, test.expectedError)
			}
		})
	}
}

func TestArchiveHasOnlyPathsThatACellCanCreate(t *testing.T) {
	// Each listing has keys, each of which may end in "=" and a size.
	for listing, expected := range map[string]string{
		"tiles tiles-1 tiles/a/0":           "[tiles-1 tiles/a/0]",
		"tiles tiles/":                      "[tiles/]",
		"tiles=1 tiles/0":                   `"day/tiles" has content`,
		"tiles/" + strings.Repeat("x", 256): "cannot be the path of a file",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, "<ListBucketResult>")
			for entry := range strings.FieldsSeq(listing) {
				key, size, _ := strings.Cut(entry, "=")
				fmt.Fprintf(writer, "<Contents><Key>day/%s</Key><Size>%s</Size></Contents>", key, cmp.Or(size, "0"))
			}
			fmt.Fprint(writer, "</ListBucketResult>")
		}))
		defer server.Close()
		t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
		t.Setenv("AWS_REGION", "local")
		t.Setenv("AWS_ACCESS_KEY_ID", "tester")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "tester-secret")
		var archive bytes.Buffer

		err := require.Value(Open("s3://data/day/")).WriteArchive(t.Context(), &archive)

		var names []string
		for reader := tar.NewReader(&archive); err == nil; {
			var header *tar.Header
			if header, err = reader.Next(); err == nil {
				names = append(names, header.Name)
			}
		}
		if actual := fmt.Sprint(names, err); !strings.Contains(actual, expected) {
			t.Errorf("%s: names and error = %s, expected %s", listing, actual, expected)
		}
	}
}

func TestArchiveSurvivesConnectionsThatCloseAfterTheHeaders(t *testing.T) {
	const listing = "<ListBucketResult><Contents><Key>day/scene</Key><Size>7</Size><ETag>1</ETag></Contents></ListBucketResult>"
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content := listing
		if strings.HasSuffix(request.URL.Path, "scene") {
			content = "content"
		}
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		writer.Header().Set("Content-Length", fmt.Sprint(len(content)))
		if requestCount.Add(1)%2 == 0 {
			fmt.Fprint(writer, content)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_REGION", "local")
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "tester-secret")
	var archive bytes.Buffer

	require.NoError(t, require.Value(Open("s3://data/day/")).WriteArchive(t.Context(), &archive))

	reader := tar.NewReader(&archive)
	if header, content := require.Value(reader.Next()), string(require.Value(io.ReadAll(reader))); header.Name != "scene" || content != "content" || requestCount.Load() != 4 {
		t.Errorf("%q has %q after %d requests, expected the object after 4", header.Name, content, requestCount.Load())
	}
}
