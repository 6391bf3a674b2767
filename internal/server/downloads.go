package server

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// These handlers serve the streams of OutputService as plain HTTP bodies, under the same access rules and limits.

const maxLogTailBytes = 1 << 20

var httpStatuses = map[codes.Code]int{
	codes.InvalidArgument: http.StatusBadRequest, codes.FailedPrecondition: http.StatusBadRequest,
	codes.Unauthenticated: http.StatusUnauthorized, codes.PermissionDenied: http.StatusForbidden,
	codes.NotFound: http.StatusNotFound, codes.DataLoss: http.StatusGone,
	codes.ResourceExhausted: http.StatusTooManyRequests, codes.Unavailable: http.StatusServiceUnavailable,
}

// download is one response body. It is a grpc.ServerStream whose messages go to onMessage.
type download struct {
	grpc.ServerStream
	writer     http.ResponseWriter
	ctx        context.Context
	onMessage  func(message any) error
	hasWritten bool
}

func (d *download) Context() context.Context  { return d.ctx }
func (d *download) SendMsg(message any) error { return d.onMessage(message) }

func (d *download) write(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	d.hasWritten = true
	_, err := d.writer.Write(data)
	return cmp.Or(err, http.NewResponseController(d.writer).Flush())
}

// newDownloadHandler runs serve as a call of the streaming method.
func (s *Server) newDownloadHandler(method, contentType string, serve func(*download, grpc.ServerStream, url.Values) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", contentType)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		body := &download{writer: writer, ctx: metadata.NewIncomingContext(request.Context(), metadata.Pairs("authorization", request.Header.Get("Authorization")))}
		err := s.interceptStream(nil, body, &grpc.StreamServerInfo{FullMethod: method}, func(_ any, stream grpc.ServerStream) error {
			query, err := url.ParseQuery(request.URL.RawQuery)
			if err != nil {
				return status.Errorf(codes.InvalidArgument, "the query is malformed: %v", err)
			}
			return serve(body, stream, query)
		})
		if err != nil && body.hasWritten {
			panic(http.ErrAbortHandler) // The client must not take a part for the whole.
		} else if err != nil {
			http.Error(writer, status.Convert(err).Message(), cmp.Or(httpStatuses[status.Code(err)], http.StatusInternalServerError))
		}
	})
}

// checkParameters refuses a parameter that would be ignored: one that is not among names, or is repeated.
func checkParameters(query url.Values, names ...string) error {
	for name, values := range query {
		if !slices.Contains(names, name) || len(values) > 1 {
			return status.Errorf(codes.InvalidArgument, "the parameter %.40q is unknown or repeated, expected %s", name, strings.Join(names, ", "))
		}
	}
	return nil
}

func parseByteCount(query url.Values, name string, limit int64) (int64, error) {
	count, err := strconv.ParseInt(cmp.Or(query.Get(name), "0"), 10, 64)
	if err != nil || count < 0 || count > limit {
		return 0, status.Errorf(codes.InvalidArgument, "%s is %.40q, expected 0 to %d", name, query.Get(name), limit)
	}
	return count, nil
}

func (s *outputService) downloadLogs(body *download, stream grpc.ServerStream, query url.Values) error {
	selected, isKnown := map[string]umbrav1.LogStream{
		"": umbrav1.LogStream_LOG_STREAM_UNSPECIFIED, "stdout": umbrav1.LogStream_LOG_STREAM_STDOUT, "stderr": umbrav1.LogStream_LOG_STREAM_STDERR,
	}[query.Get("stream")]
	follows, followErr := strconv.ParseBool(cmp.Or(query.Get("follow"), "false"))
	tailBytes, err := parseByteCount(query, "tail", maxLogTailBytes)
	hasTail := query.Get("tail") != ""
	switch err := cmp.Or(checkParameters(query, "tenant", "request_id", "stream", "follow", "tail"), err); {
	case err != nil:
		return err
	case !isKnown:
		return status.Errorf(codes.InvalidArgument, "stream is %.40q, expected stdout or stderr", query.Get("stream"))
	case followErr != nil || follows && hasTail:
		return status.Error(codes.InvalidArgument, "follow must be true or false, and excludes tail")
	}
	var tail []byte
	body.onMessage = func(message any) error {
		response := message.(*umbrav1.ReadLogsResponse)
		var text []byte
		switch {
		case response.Loss != "":
			text = fmt.Appendf(nil, "[umbra: %s]\n", response.Loss)
		case cmp.Or(selected, response.Stream) != response.Stream:
		case response.DroppedBytes > 0:
			text = fmt.Appendf(nil, "[umbra: %d bytes are no longer kept]\n%s", response.DroppedBytes, response.Data)
		default:
			text = response.Data
		}
		if !hasTail {
			return body.write(text)
		}
		tail = append(tail, text...)
		tail = tail[max(0, len(tail)-int(tailBytes)):]
		return nil
	}
	err = s.ReadLogs(&umbrav1.ReadLogsRequest{Tenant: query.Get("tenant"), RequestId: query.Get("request_id"), Follow: follows},
		&grpc.GenericServerStream[umbrav1.ReadLogsRequest, umbrav1.ReadLogsResponse]{ServerStream: stream})
	if err != nil {
		return err
	}
	return body.write(tail)
}

func (s *outputService) downloadOutput(body *download, stream grpc.ServerStream, query url.Values) error {
	offset, err := parseByteCount(query, "offset", 1<<62)
	if err := cmp.Or(checkParameters(query, "tenant", "request_id", "name", "offset"), err); err != nil {
		return err
	}
	body.onMessage = func(message any) error { return body.write(message.(*umbrav1.ReadOutputsResponse).Data) }
	return s.ReadOutputs(
		&umbrav1.ReadOutputsRequest{Tenant: query.Get("tenant"), RequestId: query.Get("request_id"), Ranges: []*umbrav1.OutputRange{{Name: query.Get("name"), Offset: offset}}},
		&grpc.GenericServerStream[umbrav1.ReadOutputsRequest, umbrav1.ReadOutputsResponse]{ServerStream: stream})
}
