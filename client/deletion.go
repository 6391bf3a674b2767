package client

import (
	"context"
	"math"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// absentGeneration is the generation of no artifact.
const absentGeneration = math.MaxUint64

// bindDeletion returns a copy of request that names the artifact's present generation. An abandoned attempt can arrive
// after the shard has forgotten its idempotency key, and must not delete a later upload then.
func (c *Client) bindDeletion(ctx context.Context, request *umbrav1.DeleteArtifactRequest, options []grpc.CallOption) (*umbrav1.DeleteArtifactRequest, error) {
	lookup := &umbrav1.GetArtifactRequest{Tenant: request.Tenant, Name: request.Name}
	response, err := umbrav1.NewArtifactServiceClient(c).GetArtifact(ctx, lookup, slices.DeleteFunc(slices.Clone(options), isOutputOption)...)
	bound := proto.CloneOf(request)
	if status.Code(err) == codes.NotFound {
		// The deletion is still sent, since an earlier call with the caller's idempotency key may have succeeded.
		bound.Generation = absentGeneration
		return bound, nil
	}
	bound.Generation = response.GetArtifact().GetGeneration()
	return bound, err
}
