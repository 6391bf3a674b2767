package objectstore

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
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

func TestArchiveHasNoFileAboveAnother(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<ListBucketResult><Contents><Key>day/tiles</Key></Contents><Contents><Key>day/tiles/0</Key></Contents></ListBucketResult>")
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_REGION", "local")
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "tester-secret")
	prefix := require.Value(Open("s3://data/day/"))
	var archive bytes.Buffer

	err := prefix.WriteArchive(t.Context(), &archive)

	// An error that names the key is correct too.
	if err != nil && !strings.Contains(err.Error(), "tiles") {
		t.Fatal(err)
	}
	var violation error
	if err == nil {
		if header := require.Value(tar.NewReader(&archive).Next()); header.Name == "tiles" && header.Typeflag != tar.TypeDir {
			violation = errors.New(`the archive has the file "tiles", expected a directory for "tiles/0"`)
		}
	}
	require.ExpectedFailure(t, "s3-marker-breaks-artifact", violation)
}
