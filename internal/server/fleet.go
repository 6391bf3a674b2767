package server

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

type fleetService struct {
	umbrav1.UnimplementedFleetServiceServer
	*directoryCache
}

func (s *fleetService) GetCell(ctx context.Context, request *umbrav1.GetCellRequest) (*umbrav1.GetCellResponse, error) {
	result, shard, err := s.findCell(ctx, request.Cell)
	if err != nil {
		return nil, err
	}
	cell := convert.SummarizeCell(result.Cells[0], shard, result, true)
	cell.DrainBlockers = convert.ListDrainBlockers(result.Cells[0].Record, result.Tasks, result.Objects, result.Reconciling)
	return &umbrav1.GetCellResponse{Cell: cell}, nil
}

// findCell asks the shard that the cell's name suggests, and then the others.
func (s *directoryCache) findCell(ctx context.Context, name string) (*shardpb.QueryResult, uint32, error) {
	var checker convert.Checker
	checker.CheckName("cell", name)
	if checker.Err() != nil {
		return nil, 0, checker.Err()
	}
	current := s.loadView()
	notFound := status.Errorf(codes.NotFound, "cell %s does not exist", name)
	for offset := range current.ShardCount {
		shard := (current.Platforms[ledger.GuessPlatform(name)] + offset) % current.ShardCount
		result, err := s.shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Cell{Cell: name}})
		if len(listOwnedCells(current, shard, result)) > 0 {
			return result, shard, nil
		}
		if err != nil {
			notFound = err
		}
	}
	if status.Code(notFound) != codes.NotFound {
		return nil, 0, notFound
	}
	latest, err := s.readView(ctx)
	if latest.Revision > current.Revision {
		return s.findCell(ctx, name)
	}
	return nil, 0, cmp.Or(err, notFound)
}

func (s *fleetService) ListCells(ctx context.Context, request *umbrav1.ListCellsRequest) (*umbrav1.ListCellsResponse, error) {
	if request.Platform != "" {
		return s.listCellsOfPlatform(ctx, request)
	}
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	cells, nextPageToken, err := shardclient.MergePages(ctx, s.shards, current.ShardCount, &shardpb.Query{Kind: &shardpb.Query_Cells{}, IncludeJobs: request.IncludeJobs}, request,
		func(shard uint32, page *shardpb.QueryResult) (cells []shardclient.Keyed[*umbrav1.Cell]) {
			for _, summary := range listOwnedCells(current, shard, page) {
				cells = append(cells, shardclient.Keyed[*umbrav1.Cell]{Key: summary.Record.Name, Item: convert.SummarizeCell(summary, shard, page, false)})
			}
			return cells
		})
	response := &umbrav1.ListCellsResponse{NextPageToken: nextPageToken}
	for _, cell := range cells {
		response.Cells = append(response.Cells, cell.Item)
	}
	return response, err
}

func (s *fleetService) listCellsOfPlatform(ctx context.Context, request *umbrav1.ListCellsRequest) (*umbrav1.ListCellsResponse, error) {
	var checker convert.Checker
	checker.CheckName("platform", request.Platform)
	position, pageSize, err := shardclient.ParsePageRequest(request)
	if err := cmp.Or(checker.Err(), err); err != nil {
		return nil, err
	}
	shard, isKnown := s.loadView().Platforms[request.Platform]
	if !isKnown {
		current, err := s.readView(ctx)
		if err != nil {
			return nil, err
		}
		shard = current.Platforms[request.Platform]
	}
	page, err := s.shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Cells{Cells: request.Platform}, IncludeJobs: request.IncludeJobs, PageSize: pageSize, PageToken: position.Tokens[shard]})
	if err != nil {
		return nil, err
	}
	response := &umbrav1.ListCellsResponse{}
	for _, summary := range page.Cells {
		response.Cells = append(response.Cells, convert.SummarizeCell(summary, shard, page, false))
	}
	position.RecordPage(shard, page)
	response.NextPageToken, err = position.Encode(1)
	return response, err
}

func (s *fleetService) DrainCell(ctx context.Context, request *umbrav1.DrainCellRequest) (*umbrav1.DrainCellResponse, error) {
	return &umbrav1.DrainCellResponse{}, s.executeOnCell(ctx, request.Cell, newDrainCommand(ctx, request.Cell, true))
}

func (s *fleetService) RestoreCell(ctx context.Context, request *umbrav1.RestoreCellRequest) (*umbrav1.RestoreCellResponse, error) {
	return &umbrav1.RestoreCellResponse{}, s.executeOnCell(ctx, request.Cell, newDrainCommand(ctx, request.Cell, false))
}

func newDrainCommand(ctx context.Context, cell string, draining bool) *ledgerpb.Command {
	return &ledgerpb.Command{Audit: newOperatorAudit(ctx, cell), Kind: &ledgerpb.Command_Drain{Drain: &ledgerpb.DrainCommand{Cell: cell, Draining: draining}}}
}
