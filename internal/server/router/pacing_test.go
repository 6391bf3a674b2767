package router

import (
	"context"
	"io"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// singleRequestStream ends after request.
type singleRequestStream struct {
	shardpb.PeerService_ForwardServer
	request *shardpb.ForwardRequest
}

func (*singleRequestStream) Context() context.Context { return context.Background() }

func (*singleRequestStream) Send(*shardpb.ForwardResponse) error { return nil }

func (s *singleRequestStream) Recv() (*shardpb.ForwardRequest, error) {
	request := s.request
	if s.request = nil; request == nil {
		return nil, io.EOF
	}
	return request, nil
}

func TestEachForwardedCallIsPaced(t *testing.T) {
	pacedCount := 0
	router := New(Config{ListReplicas: func(uint32) []string { return nil }, PaceCall: func() { pacedCount++ }})
	defer router.Close()
	calls := []*shardpb.Call{{Id: 1}, {Id: 2}, {Id: 3}}

	err := (&peerService{router: router}).Forward(&singleRequestStream{request: &shardpb.ForwardRequest{Calls: calls}})

	if pacedCount != len(calls) {
		t.Errorf("pacedCount = %d with the error %v, expected %d", pacedCount, err, len(calls))
	}
}
