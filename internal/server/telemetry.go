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
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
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
	publisher := getCaller(ctx).getPublisherName()
	for _, publication := range publications {
		publication.Telemetry.Publisher = publisher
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
	if err := s.checkPlatformIsNew(ctx, platforms[0]); err != nil {
		return &umbrav1.PublishTelemetryResponse{}, selectPublicationError(knownErr, err)
	}
	current, err := s.locatePlatforms(ctx, slices.Compact(platforms))
	if err == nil {
		_, err = s.publishToKnownPlatforms(ctx, current, unassigned)
	}
	return &umbrav1.PublishTelemetryResponse{}, selectPublicationError(knownErr, err)
}

// getPublisherName returns the name to which the caller's cells are bound. A new token or certificate with the same name keeps them.
func (c *caller) getPublisherName() string {
	switch {
	case c.node != nil:
		return c.node.String()
	case c.role == roleOperator:
		return telemetry.OperatorPublisher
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
	errs := make([]error, current.ShardCount)
	_ = shardclient.ForEachShard(current.ShardCount, func(shard uint32) error { // errs holds the errors.
		errs[shard] = s.publishToShard(ctx, current, shard, byShard[shard])
		if status.Code(errs[shard]) == codes.PermissionDenied {
			s.publisherWarnings.Do(func() { s.logger.Warn("publication refused", "error", errs[shard]) })
		}
		return nil
	})
	return unknown, selectPublicationError(errs...)
}

// publishToShard commits the publications of the cells that owner has. It then creates
// the others, unless another shard refuses one as its own cell on another platform.
func (s *telemetryService) publishToShard(ctx context.Context, current *directory.View, owner uint32, publications []*ledgerpb.Publication) error {
	remaining, knownErr := s.executePublications(ctx, owner, publications, current.ShardCount > 1)
	if len(remaining) == 0 {
		return knownErr
	}
	err := shardclient.ForEachShard(current.ShardCount, func(shard uint32) (err error) {
		if shard != owner {
			_, err = s.executePublications(ctx, shard, remaining, true)
		}
		return err
	})
	if err == nil {
		_, err = s.executePublications(ctx, owner, remaining, false)
	}
	return selectPublicationError(knownErr, err)
}

// executePublications returns the publications of each command that has skipped a new cell.
func (s *telemetryService) executePublications(ctx context.Context, shard uint32, publications []*ledgerpb.Publication, skipsNewCells bool) (remaining []*ledgerpb.Publication, err error) {
	if len(publications) == 0 {
		return nil, nil
	}
	var commands []*ledgerpb.Command
	for chunk := range slices.Chunk(publications, publicationsPerCommand) {
		commands = append(commands, &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: &ledgerpb.PublishCommand{Publications: chunk, SkipsNewCells: skipsNewCells}}})
	}
	results, err := s.shards.ExecuteBatch(ctx, shard, commands)
	for index, result := range results {
		err = selectPublicationError(err, shardclient.ConvertRefusal(result))
		if result.GetHasNewCells() {
			remaining = append(remaining, commands[index].GetPublish().Publications...)
		}
	}
	return remaining, err
}

// selectPublicationError returns the first of errs after which a publisher must send its request again, or else the first refusal.
func selectPublicationError(errs ...error) error {
	finalCodes := []codes.Code{codes.OK, codes.PermissionDenied, codes.InvalidArgument, codes.FailedPrecondition}
	if index := slices.IndexFunc(errs, func(err error) bool { return !slices.Contains(finalCodes, status.Code(err)) }); index >= 0 {
		return errs[index]
	}
	return cmp.Or(errs...)
}
