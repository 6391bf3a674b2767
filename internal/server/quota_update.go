package server

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

func (s *tenantService) UpdateQuota(ctx context.Context, request *umbrav1.UpdateQuotaRequest) (*umbrav1.UpdateQuotaResponse, error) {
	var checker convert.Checker
	target := "default"
	if !request.GetDefaultQuota() {
		checker.CheckIdentifier("tenant", request.GetTenant())
		target = strconv.Quote(request.GetTenant())
	}
	named, err := convert.MergeQuota(nil, request)
	if err := cmp.Or(checker.Err(), err); err != nil {
		return nil, err
	}
	audit := newOperatorAudit(ctx, target)
	audit.Target += fmt.Sprintf(" %v %s", request.UpdateMask.Paths, protojson.MarshalOptions{}.Format(convert.ToAPIQuota(named)))
	return callPolicyLeader(ctx, s.policyClient, func(ctx context.Context, control serverpb.ControlServiceClient) (*umbrav1.UpdateQuotaResponse, error) {
		return control.UpdateQuota(ctx, &serverpb.UpdateQuotaRequest{Audit: audit, Update: request})
	})
}

func (s *controlService) UpdateQuota(ctx context.Context, request *serverpb.UpdateQuotaRequest) (*umbrav1.UpdateQuotaResponse, error) {
	mergeUpdate := func(stored *ledgerpb.Quota) (*ledgerpb.Quota, error) {
		return convert.MergeQuota(stored, request.Update)
	}
	return &umbrav1.UpdateQuotaResponse{}, s.escrow.RunChange(func() error {
		if request.Update.GetDefaultQuota() {
			return s.escrow.ChangeDefaultQuota(ctx, request.Audit, mergeUpdate)
		}
		return s.escrow.ChangeQuota(ctx, request.Audit, request.Update.GetTenant(), mergeUpdate)
	})
}
