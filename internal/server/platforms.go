package server

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// platformRequest asks assignPlatforms for the shards of platforms.
type platformRequest struct {
	platforms []string
	done      chan error
}

// platformAssigner gives new platforms their shards.
type platformAssigner struct {
	*directoryCache
	// requests queues the platforms that wait for a shard.
	requests chan platformRequest
}

// locatePlatforms returns a view in which each of platforms has a shard. A
// platform gets one at its first contact.
func (s *platformAssigner) locatePlatforms(ctx context.Context, platforms []string) (*directory.View, error) {
	current := s.loadView()
	if !slices.ContainsFunc(platforms, func(platform string) bool { _, isKnown := current.Platforms[platform]; return !isKnown }) {
		return current, nil
	}
	request := platformRequest{platforms, make(chan error, 1)}
	for requests := s.requests; ; {
		select {
		case requests <- request:
			requests = nil
		case err := <-request.done:
			return s.loadView(), err
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

const (
	// addedPlatformsKeyPrefix precedes the role and name of an agent. The value is the platforms that it has added, separated by spaces.
	addedPlatformsKeyPrefix = "added-platforms/"
	// sparePlatformCount is how many platforms an agent may add beyond one for each of its cells, as after a mistyped --platform.
	sparePlatformCount = 8
)

// chargeNewPlatform counts platform against agent unless it has a shard, so that no agent can fill the directory. A retired platform no longer counts.
func (s *platformAssigner) chargeNewPlatform(ctx context.Context, agent pki.Identity, platform string) error {
	current := s.loadView()
	if _, isKnown := current.Platforms[platform]; isKnown {
		return nil
	}
	return s.shards.UpdateSetting(ctx, 0, nil, addedPlatformsKeyPrefix+agent.String(), func(value []byte) ([]byte, error) {
		added := slices.DeleteFunc(strings.Fields(string(value)), func(name string) bool {
			_, isKnown := current.Platforms[name]
			return name == platform || !isKnown && current.GetAssignmentTime(name) != 0
		})
		if len(added) >= len(agent.Cells)+sparePlatformCount {
			return nil, status.Errorf(codes.FailedPrecondition, "%s has added %d platforms, which is the limit for its %d cells; add platform %s with `umbra cluster add-platform`",
				agent, len(added), len(agent.Cells), platform)
		}
		return []byte(strings.Join(append(added, platform), " ")), nil
	})
}

// assignPlatforms serves all the waiting platformRequests with one change to
// the directory, so that a fleet's first start costs a few commits.
func (s *platformAssigner) assignPlatforms(ctx context.Context) {
	for {
		var requests []platformRequest
		select {
		case request := <-s.requests:
			requests = append(requests, request)
		case <-ctx.Done():
			return
		}
		for isDrained := false; !isDrained; {
			select {
			case request := <-s.requests:
				requests = append(requests, request)
			default:
				isDrained = true
			}
		}
		var platforms []string
		for _, request := range requests {
			platforms = append(platforms, request.platforms...)
		}
		err := s.commitDirectory(ctx, nil, func(edited directory.Directory) error {
			edited.AssignPlatforms(platforms)
			return nil
		})
		for _, request := range requests {
			request.done <- err
		}
		if err == nil {
			s.pushDirectory(ctx)
		}
	}
}

// addPlatform assigns platform to shard, or if that is nil to the shard with the fewest platforms.
func addPlatform(edited directory.Directory, platform string, shard *uint32) error {
	assigned, isKnown := edited.Platforms[platform]
	switch {
	case isKnown && shard != nil && *shard != assigned:
		return status.Errorf(codes.AlreadyExists, "platform %s belongs to shard %d; drain and retire it before adding it to another", platform, assigned)
	case isKnown:
	case shard == nil:
		edited.AssignPlatforms([]string{platform})
	case *shard >= edited.CountReadyShards():
		return status.Errorf(codes.InvalidArgument, "shard is %d, and the cluster has %d shards", *shard, edited.CountReadyShards())
	default:
		edited.Platforms[platform] = *shard
	}
	return nil
}

func (s *clusterService) AddPlatform(ctx context.Context, request *umbrav1.AddPlatformRequest) (*umbrav1.AddPlatformResponse, error) {
	var checker convert.Checker
	checker.CheckName("platform", request.Platform)
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	current, err := s.updateDirectory(ctx, newOperatorAudit(ctx, request.Platform), func(edited directory.Directory) error {
		return addPlatform(edited, request.Platform, request.Shard)
	})
	if err != nil {
		return nil, err
	}
	return &umbrav1.AddPlatformResponse{Shard: current.Platforms[request.Platform]}, nil
}

func (s *clusterService) DrainPlatform(ctx context.Context, request *umbrav1.DrainPlatformRequest) (*umbrav1.DrainPlatformResponse, error) {
	shard, cells, err := s.listPlatformCells(ctx, request.Platform)
	if err != nil {
		return nil, err
	}
	response := &umbrav1.DrainPlatformResponse{}
	var commands []*ledgerpb.Command
	for _, cell := range cells {
		command := newDrainCommand(ctx, cell.Record.Name, !request.Restore)
		if request.Restore {
			command.Audit.Action = "RestorePlatform"
		}
		commands, response.Cells = append(commands, command), append(response.Cells, cell.Record.Name)
	}
	return response, s.shards.ExecuteAll(ctx, shard, commands)
}

func (s *clusterService) RetirePlatform(ctx context.Context, request *umbrav1.RetirePlatformRequest) (*umbrav1.RetirePlatformResponse, error) {
	shard, cells, err := s.listPlatformCells(ctx, request.Platform)
	if err != nil {
		return nil, err
	}
	var commands []*ledgerpb.Command
	for _, cell := range cells {
		name := cell.Record.Name
		// A connected agent would register the cell again at once, undrained.
		if cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED {
			return nil, status.Errorf(codes.FailedPrecondition, "cell %s is connected, with %d jobs and %d copies; drain the platform and stop its agents first", name, cell.JobCount, cell.ObjectCount)
		}
		if err := checkStagedFiles(cell.Record, request.DiscardStagedFiles); err != nil {
			return nil, err
		}
		commands = append(commands, &ledgerpb.Command{Audit: newOperatorAudit(ctx, "cell "+name), Kind: &ledgerpb.Command_RetireCell{RetireCell: name}})
	}
	if err := s.shards.ExecuteAll(ctx, shard, commands); err != nil {
		return nil, err
	}
	_, err = s.updateDirectory(ctx, newOperatorAudit(ctx, request.Platform), func(edited directory.Directory) error {
		delete(edited.Platforms, request.Platform)
		// During a restore, no earlier registration may revert the move that follows.
		edited.SetAssignmentTime(request.Platform, s.readLedgerTime().UnixMilli())
		return nil
	})
	return &umbrav1.RetirePlatformResponse{}, err
}

func (s *directoryCache) listPlatformCells(ctx context.Context, platform string) (shard uint32, cells []*shardpb.CellSummary, err error) {
	var checker convert.Checker
	checker.CheckName("platform", platform)
	if checker.Err() != nil {
		return 0, nil, checker.Err()
	}
	if _, err := s.readDirectory(ctx); err != nil {
		return 0, nil, err
	}
	shard, isKnown := s.loadView().Platforms[platform]
	if !isKnown {
		return 0, nil, status.Errorf(codes.NotFound, "platform %s does not exist", platform)
	}
	err = s.shards.QueryEveryPage(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Cells{Cells: platform}}, func(page *shardpb.QueryResult) {
		cells = append(cells, page.Cells...)
	})
	return shard, cells, err
}
