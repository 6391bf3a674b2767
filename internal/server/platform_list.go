package server

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	maxPlatformPageSize        = 64
	maxConcurrentPlatformReads = 8
)

type platformService struct {
	umbrav1.UnimplementedPlatformServiceServer
	*directoryCache
}

func (s *platformService) ListPlatforms(ctx context.Context, request *umbrav1.ListPlatformsRequest) (*umbrav1.ListPlatformsResponse, error) {
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	response := &umbrav1.ListPlatformsResponse{}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(current.Platforms)), func(name string) bool { return name < request.PageToken })
	if pageSize := min(cmp.Or(max(0, int(request.PageSize)), maxPlatformPageSize), maxPlatformPageSize); len(names) > pageSize {
		names, response.NextPageToken = names[:pageSize], names[pageSize]
	}
	response.Platforms = make([]*umbrav1.Platform, len(names))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentPlatformReads)
	for index, name := range names {
		reads.Go(func() (err error) {
			response.Platforms[index], err = s.describePlatform(ctx, name, current.Platforms[name])
			return err
		})
	}
	return response, reads.Wait()
}

func (s *platformService) describePlatform(ctx context.Context, name string, shard uint32) (*umbrav1.Platform, error) {
	var cells []*ledgerpb.Cell
	for page := (&shardpb.QueryResult{}); ; {
		var err error
		if page, err = s.shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Cells{Cells: name}, PageSize: 256, PageToken: page.NextPageToken}); err != nil {
			return nil, err
		}
		for _, summary := range page.Cells {
			cells = append(cells, summary.Record)
		}
		if len(page.NextPageToken) == 0 {
			return convert.ToAPIPlatform(name, cells, page), nil
		}
	}
}
