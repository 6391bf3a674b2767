package server

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

// publicationsPerCommand bounds the time for which one command holds a shard's planner.
// The first cells of a cut then commit while the rest are planned.
const publicationsPerCommand = 32

type telemetryService struct {
	umbrav1.UnimplementedTelemetryServiceServer
	*platformAssigner
	publisherWarnings rate.Sometimes
}

// PublishTelemetry commits on every shard that answers, so a shard without a quorum delays no other's cut.
func (s *telemetryService) PublishTelemetry(ctx context.Context, request *umbrav1.PublishTelemetryRequest) (*umbrav1.PublishTelemetryResponse, error) {
	publications, err := convert.ToPublications(request)
	if err != nil {
		return nil, err
	}
	// A replica of release 0.1.0 would refuse the handover to another publisher.
	if publisher := getCaller(ctx).getPublisherName(); s.isUpgraded() {
		for _, publication := range publications {
			publication.Telemetry.Publisher = publisher
		}
	}
	// A new platform needs shard 0, for which the known ones must not wait.
	unassigned, knownErr := s.publishToKnownPlatforms(ctx, s.loadView(), publications)
	if len(unassigned) == 0 {
		return &umbrav1.PublishTelemetryResponse{}, knownErr
	}
	platforms := make([]string, len(unassigned))
	for index, publication := range unassigned {
		platforms[index] = publication.Platform
	}
	current, err := s.locatePlatforms(ctx, slices.Compact(platforms))
	if err == nil {
		_, err = s.publishToKnownPlatforms(ctx, current, unassigned)
	}
	return &umbrav1.PublishTelemetryResponse{}, cmp.Or(knownErr, err)
}

// getPublisherName returns the name to which the caller's cells are bound. A new token or certificate with the same name keeps them.
func (c *caller) getPublisherName() string {
	switch {
	case c.node != nil:
		return c.node.String()
	case c.role == roleOperator:
		return planner.OperatorPublisher
	}
	return "publisher/" + c.claims.Subject
}

// publishToKnownPlatforms returns the publications whose platform has no shard in current.
func (s *telemetryService) publishToKnownPlatforms(ctx context.Context, current *directory.View, publications []*ledgerpb.Publication) (unknown []*ledgerpb.Publication, err error) {
	byShard := make([][]*ledgerpb.Publication, current.ShardCount)
	for _, publication := range publications {
		if shard, isKnown := current.Platforms[publication.Platform]; isKnown {
			byShard[shard] = append(byShard[shard], publication)
		} else {
			unknown = append(unknown, publication)
		}
	}
	return unknown, shardclient.ForEachShard(current.ShardCount, func(shard uint32) error {
		var commands []*ledgerpb.Command
		for chunk := range slices.Chunk(byShard[shard], publicationsPerCommand) {
			commands = append(commands, &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: &ledgerpb.PublishCommand{Publications: chunk}}})
		}
		err := s.shards.ExecuteAll(ctx, shard, commands)
		if status.Code(err) == codes.PermissionDenied {
			s.publisherWarnings.Do(func() { s.logger.Warn("publication refused", "error", err) })
		}
		return err
	})
}
