package server

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
)

// executeOnCell runs command on the cell's shard.
func (s *fleetService) executeOnCell(ctx context.Context, cell string, command *ledgerpb.Command) error {
	result, shard, err := s.findCell(ctx, cell)
	if err != nil {
		return err
	}
	if window := command.GetMaintenance().GetWindow(); window != nil && window.End <= result.Time {
		return status.Errorf(codes.InvalidArgument, "window.end is %s, expected a time in the future", time.UnixMilli(window.End).UTC().Format(time.RFC3339))
	}
	_, err = s.shards.Execute(ctx, shard, command)
	return err
}

func (s *fleetService) CordonCell(ctx context.Context, request *umbrav1.CordonCellRequest) (*umbrav1.CordonCellResponse, error) {
	command := &ledgerpb.Command{Audit: newOperatorAudit(ctx, request.Cell), Kind: &ledgerpb.Command_CordonCell{CordonCell: request.Cell}}
	return &umbrav1.CordonCellResponse{}, s.executeOnCell(ctx, request.Cell, command)
}

func (s *fleetService) ScheduleMaintenance(ctx context.Context, request *umbrav1.ScheduleMaintenanceRequest) (*umbrav1.ScheduleMaintenanceResponse, error) {
	var checker convert.Checker
	start, end := request.Window.GetStart(), request.Window.GetEnd()
	window := &ledgerpb.MaintenanceWindow{Start: checker.ConvertTimestamp("window.start", start), End: checker.ConvertTimestamp("window.end", end)}
	if window.Start <= 0 || window.End <= window.Start {
		checker.Fail("window", "needs a start, and an end that is later")
	}
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	audit := newOperatorAudit(ctx, fmt.Sprintf("%s from %s to %s", request.Cell, start.AsTime().Format(time.RFC3339), end.AsTime().Format(time.RFC3339)))
	command := &ledgerpb.Command{Audit: audit, Kind: &ledgerpb.Command_Maintenance{Maintenance: &ledgerpb.MaintenanceCommand{Cell: request.Cell, Window: window}}}
	return &umbrav1.ScheduleMaintenanceResponse{}, s.executeOnCell(ctx, request.Cell, command)
}

func (s *fleetService) CancelMaintenance(ctx context.Context, request *umbrav1.CancelMaintenanceRequest) (*umbrav1.CancelMaintenanceResponse, error) {
	command := &ledgerpb.Command{Audit: newOperatorAudit(ctx, request.Cell), Kind: &ledgerpb.Command_Maintenance{Maintenance: &ledgerpb.MaintenanceCommand{Cell: request.Cell}}}
	return &umbrav1.CancelMaintenanceResponse{}, s.executeOnCell(ctx, request.Cell, command)
}

func (s *fleetService) RetireCell(ctx context.Context, request *umbrav1.RetireCellRequest) (*umbrav1.RetireCellResponse, error) {
	result, shard, err := s.findCell(ctx, request.Cell)
	if status.Code(err) == codes.NotFound {
		// The cell's shard knows whether an earlier attempt of this call has retired it.
		shard = s.loadView().Platforms[ledger.GuessPlatform(request.Cell)]
	} else if err != nil {
		return nil, err
	} else if result.Cells[0].Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED {
		return nil, status.Errorf(codes.FailedPrecondition, "cell %s is connected, and its agent would register it again; drain it and stop the agent first", request.Cell)
	} else if err := checkStagedFiles(result.Cells[0].Record, request.DiscardStagedFiles); err != nil {
		return nil, err
	}
	_, err = s.shards.Execute(ctx, shard, &ledgerpb.Command{Audit: newOperatorAudit(ctx, request.Cell), Kind: &ledgerpb.Command_RetireCell{RetireCell: request.Cell}})
	return &umbrav1.RetireCellResponse{}, err
}

// checkStagedFiles refuses the retirement of a cell that has reported ingested files, or that a planned gap keeps from doing so, unless mayDiscard is set.
// Any other silent cell has been stopped or has failed.
func checkStagedFiles(cell *ledgerpb.Cell, mayDiscard bool) error {
	mayHaveFiles := cell.Agent.GetSpool().GetFileCount() > 0 || cell.NextContactAt != 0
	if staged := convert.DescribeStagedFiles(cell); staged != "" && mayHaveFiles && !mayDiscard {
		return status.Errorf(codes.FailedPrecondition, "cell %s: %s; let its agent connect, or set discard_staged_files if it will never return", cell.Name, staged)
	}
	return nil
}
