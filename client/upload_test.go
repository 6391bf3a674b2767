package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// slowArtifactServer is behind a link on which a part of over 100 kB times out.
type slowArtifactServer struct {
	umbrav1.UnimplementedArtifactServiceServer
	created *umbrav1.CreateArtifactRequest
}

func (s *slowArtifactServer) CreateArtifact(_ context.Context, request *umbrav1.CreateArtifactRequest) (*umbrav1.CreateArtifactResponse, error) {
	s.created = request
	return &umbrav1.CreateArtifactResponse{Artifact: &umbrav1.Artifact{}}, nil
}

func (s *slowArtifactServer) UploadArtifact(_ context.Context, request *umbrav1.UploadArtifactRequest) (*umbrav1.UploadArtifactResponse, error) {
	if len(request.Data) > 100_000 {
		return nil, status.Error(codes.Unavailable, "keepalive timeout")
	}
	end := request.Offset + int64(len(request.Data))
	return &umbrav1.UploadArtifactResponse{NextOffset: end, Artifact: &umbrav1.Artifact{Sha256: s.created.Sha256, Complete: end == s.created.SizeBytes}}, nil
}

func TestUploadShrinksItsPartsOnASlowLink(t *testing.T) {
	listener, server := require.Value(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	umbrav1.RegisterArtifactServiceServer(server, &slowArtifactServer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	c := require.Value(New(&Config{Endpoints: []string{listener.Addr().String()}},
		Options{TLS: &tls.Config{}, DialOptions: []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}}))
	defer c.Close()

	_, err := c.UploadArtifact(t.Context(), "", "a", bytes.NewReader(make([]byte, 300_000)), 300_000, nil)

	require.NoError(t, err)
}

// countingReader is endless content.
type countingReader struct{ readCount int }

func (r *countingReader) ReadAt(data []byte, _ int64) (int, error) {
	r.readCount++
	return len(data), nil
}

func TestUploadStopsHashingWhenItsContextEnds(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), -time.Second)
	defer cancel()
	content := &countingReader{}
	if _, err := connectTo(t, &fakeServer{}).UploadArtifact(ctx, "", "a", content, 10<<20, nil); err == nil || content.readCount > 1 {
		t.Errorf("error = %v after %d reads, expected that of the context after 1", err, content.readCount)
	}
}
