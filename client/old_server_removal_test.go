package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// oldClusterService is the last server of 0.1.0, after its replicas have moved.
type oldClusterService struct {
	umbrav1.UnimplementedClusterServiceServer
	isRemoved atomic.Bool
}

func (*oldClusterService) GetCluster(context.Context, *umbrav1.GetClusterRequest) (*umbrav1.GetClusterResponse, error) {
	return &umbrav1.GetClusterResponse{Servers: []*umbrav1.ServerStatus{{Name: "old"}, {Name: "new"}}}, nil
}

func (s *oldClusterService) RemoveServer(context.Context, *umbrav1.RemoveServerRequest) (*umbrav1.RemoveServerResponse, error) {
	s.isRemoved.Store(true)
	return &umbrav1.RemoveServerResponse{}, nil
}

func TestServerOfTheFirstReleaseDoesNotRemoveItself(t *testing.T) {
	service := &oldClusterService{}
	t.Log(connectTo(t, &fakeServer{cluster: service}).RemoveServer(t.Context(), "old", "new"))
	var err error
	if service.isRemoved.Load() {
		err = errors.New("the last server of 0.1.0 executed RemoveServer, expected a server that waits for the nodes")
	}
	require.ExpectedFailure(t, "replacing-old-servers-strands-agents", err)
}
