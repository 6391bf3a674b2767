package httpstream

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// SkipToOffset discards the part of body that precedes offset, in content of sizeBytes. A server or a proxy may ignore a range, and send the whole content.
// contentRange and contentLength are those of the response. A size of -1 is unknown.
func SkipToOffset(body io.Reader, contentRange string, contentLength, offset, sizeBytes int64) error {
	start, actualBytes := int64(0), contentLength
	if contentRange != "" {
		// RFC 9110 allows "*" for a size that the server does not know.
		if _, err := fmt.Sscanf(strings.Replace(contentRange, "/*", "/-1", 1), "bytes %d-%d/%d", &start, new(int64), &actualBytes); err != nil {
			return fmt.Errorf("the response has Content-Range %q: %w", contentRange, err)
		}
	}
	if start > offset || min(actualBytes, sizeBytes) >= 0 && actualBytes != sizeBytes {
		return fmt.Errorf("the response begins at byte %d of %d, expected byte %d of %d", start, actualBytes, offset, sizeBytes)
	}
	_, err := io.CopyN(io.Discard, body, offset-start)
	return err
}

// ResumingTransport repeats a request without a body that stalls. It continues the body of a GET whose connection fails, with a request for the rest.
type ResumingTransport struct {
	Base http.RoundTripper
	// Authenticate returns the transport for that request, which has no Authorization of its own: the first may have expired.
	Authenticate func() (http.RoundTripper, error)
}

// RoundTrip implements http.RoundTripper.
func (t ResumingTransport) RoundTrip(request *http.Request) (response *http.Response, err error) {
	err = Retry(request.Context(), func(err error) bool { return request.Body == nil && isStalled(err) }, func() (err error) {
		response, err = t.Base.RoundTrip(request) //nolint:bodyclose // The caller closes it.
		return err
	})
	if err == nil && request.Method == http.MethodGet && response.StatusCode == http.StatusOK && !response.Uncompressed {
		response.Body = &resumingBody{ReadCloser: response.Body, transport: t, request: request, etag: response.Header.Get("ETag"), sizeBytes: response.ContentLength}
	}
	return response, err
}

type resumingBody struct {
	io.ReadCloser
	transport         ResumingTransport
	request           *http.Request
	etag              string
	offset, sizeBytes int64
}

func (b *resumingBody) Read(buffer []byte) (count int, _ error) {
	var readErr error
	err := Retry(b.request.Context(), func(error) bool { return true }, func() error {
		if readErr != nil {
			if err := b.requestRest(); errors.Is(err, io.EOF) {
				return io.ErrUnexpectedEOF
			} else if err != nil {
				return err
			}
		}
		if count, readErr = b.ReadCloser.Read(buffer); count > 0 || errors.Is(readErr, io.EOF) {
			return nil // The next read gets any other error again.
		}
		return readErr
	})
	switch b.offset += int64(count); {
	case err != nil:
		return 0, fmt.Errorf("read from %s after %d bytes: %w", b.request.URL.Host, b.offset, err)
	case errors.Is(readErr, io.EOF):
		return count, io.EOF
	}
	return count, nil
}

// requestRest replaces the body by one that continues at its offset.
func (b *resumingBody) requestRest() error {
	transport, err := b.transport.Authenticate()
	if err != nil {
		return err
	}
	request := b.request.Clone(b.request.Context())
	request.Header.Del("Authorization")
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", b.offset))
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	switch etag := response.Header.Get("ETag"); {
	case response.StatusCode != http.StatusOK && response.StatusCode != http.StatusPartialContent:
		err = fmt.Errorf("the request for the rest got the status %d", response.StatusCode)
	case etag != "" && b.etag != "" && etag != b.etag:
		err = errors.New("the content was replaced while it was being read")
	default:
		err = SkipToOffset(response.Body, response.Header.Get("Content-Range"), response.ContentLength, b.offset, b.sizeBytes)
	}
	if err != nil {
		response.Body.Close()
		return err
	}
	b.Close()
	b.ReadCloser = response.Body
	return nil
}
