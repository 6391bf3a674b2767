package server

import (
	"context"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/convert"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// listCellsByShard is ListCells without the merge by name, which the dashboard
// does not need. It leaves the cells' shard unset.
func (s *Server) listCellsByShard(ctx context.Context, request *umbrav1.ListCellsRequest) (response *umbrav1.ListCellsResponse, err error) {
	response = &umbrav1.ListCellsResponse{}
	response.NextPageToken, err = s.concatenatePages(ctx, &shardpb.Query{Kind: &shardpb.Query_Cells{}}, request, func(page *shardpb.QueryResult) int {
		for _, summary := range page.Cells {
			response.Cells = append(response.Cells, convert.SummarizeCell(summary, 0, page.Time, false))
		}
		return len(page.Cells)
	})
	return response, err
}
