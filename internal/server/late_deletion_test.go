package server

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// The late attempt has a new idempotency key, which to the shard is the same as one that it has forgotten.
func TestDeletionWhoseKeyIsForgottenSparesALaterUpload(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.NewShape(3, 1)), t.Context()
	attempts := make(chan *umbrav1.DeleteArtifactRequest, 1)
	recordAttempt := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if deletion, isDeletion := request.(*umbrav1.DeleteArtifactRequest); isDeletion {
			select {
			case attempts <- proto.CloneOf(deletion):
			default:
			}
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	config := cluster.Config
	recording := require.Value(client.New(config, client.Options{Token: config.SelectToken(clustertest.TenantName), DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(recordAttempt)}}))
	defer recording.Close()
	artifacts := umbrav1.NewArtifactServiceClient(cluster.Tenant)

	for name, expectedCode := range map[string]codes.Code{"deleted": codes.OK, "absent": codes.NotFound} {
		upload := func() { require.Value(cluster.Tenant.UploadArtifact(ctx, "", name, strings.NewReader("data"), 4, nil)) }
		if expectedCode == codes.OK {
			upload()
		}
		requireCode(t, expectedCode, getError(umbrav1.NewArtifactServiceClient(recording).DeleteArtifact(ctx, &umbrav1.DeleteArtifactRequest{Name: name})))
		upload()

		requireCode(t, codes.NotFound, getError(artifacts.DeleteArtifact(ctx, <-attempts)))

		requireCode(t, codes.OK, getError(artifacts.GetArtifact(ctx, &umbrav1.GetArtifactRequest{Name: name})))
	}
}
