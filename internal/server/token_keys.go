package server

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
)

// RotateTokenKey has two steps, so that holders can exchange their tokens in between.
func (s *tokenService) RotateTokenKey(ctx context.Context, request *umbrav1.RotateTokenKeyRequest) (*umbrav1.RotateTokenKeyResponse, error) {
	if request.Step != umbrav1.KeyRotationStep_KEY_ROTATION_STEP_BEGIN && request.Step != umbrav1.KeyRotationStep_KEY_ROTATION_STEP_FINISH {
		return nil, status.Error(codes.InvalidArgument, "step must be begin or finish")
	}
	_, err := s.updateDirectory(ctx, newOperatorAudit(ctx, request.Step.String()), func(edited directory.Directory) error {
		isRotating := len(edited.RetiringTokenKey) > 0
		switch {
		case request.Step == umbrav1.KeyRotationStep_KEY_ROTATION_STEP_BEGIN && isRotating:
			return status.Error(codes.FailedPrecondition, "a rotation has already begun, and no new key was generated; to replace the key that signs now, finish that rotation and begin another")
		case request.Step == umbrav1.KeyRotationStep_KEY_ROTATION_STEP_BEGIN:
			edited.ReplaceTokenKey()
		case isRotating:
			return s.retireTokenKey(ctx, edited, request.Force)
		}
		return nil
	})
	return &umbrav1.RotateTokenKeyResponse{}, err
}

// retireTokenKey removes the retiring key from edited, and the revocations that it makes redundant.
// It fails if the caller's token is of that key or, unless isForced, if any valid, listed token is.
func (s *tokenService) retireTokenKey(ctx context.Context, edited directory.Directory, isForced bool) error {
	if getCaller(ctx).claims.KeyGeneration < edited.TokenKeyGeneration {
		return status.Error(codes.FailedPrecondition, "the token of this call is signed with the retiring key; create an operator token, and finish with that")
	}
	var retiringIDs []string
	for request := (&umbrav1.ListTokensRequest{}); ; {
		page, err := s.ListTokens(ctx, request)
		if err != nil {
			return err
		}
		for _, info := range page.Tokens {
			if info.Retiring {
				retiringIDs = append(retiringIDs, info.Id)
			}
			if info.KeyGeneration < edited.TokenKeyGeneration {
				delete(edited.RevokedTokens, info.Id)
			}
		}
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			break
		}
	}
	if len(retiringIDs) > 0 && !isForced {
		return status.Errorf(codes.FailedPrecondition, "%d valid tokens are signed with the retiring key, among them %s; replace and revoke them, or force the step",
			len(retiringIDs), strings.Join(retiringIDs[:min(len(retiringIDs), 5)], ", "))
	}
	edited.RetiringTokenKey = nil
	return nil
}
