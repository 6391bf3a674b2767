package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

// maxReplicas bounds the voters of a shard.
const maxReplicas = 7

// clusterService continues in platforms.go, routes.go, enrollment.go and rotation.go.
type clusterService struct {
	umbrav1.UnimplementedClusterServiceServer
	*localReplicas
	*ledgerClock
	policies  policyClient
	platforms *platformAssigner
}

func (s *clusterService) GetCluster(ctx context.Context, _ *umbrav1.GetClusterRequest) (*umbrav1.GetClusterResponse, error) {
	return s.collectStatus(ctx), nil
}

func (s *directoryCache) listStatuses(ctx context.Context, request *serverpb.GetStatusRequest) []serverAnswer[*serverpb.GetStatusResponse] {
	return callEveryServer(ctx, s, func(ctx context.Context, control serverpb.ControlServiceClient) (*serverpb.GetStatusResponse, error) {
		return control.GetStatus(ctx, request)
	})
}

// collectStatus merges the views of the servers that answer.
func (s *directoryCache) collectStatus(ctx context.Context) *umbrav1.GetClusterResponse {
	answers := s.listStatuses(ctx, &serverpb.GetStatusRequest{})
	current := s.loadView()
	cluster := &umbrav1.GetClusterResponse{DirectoryRevision: current.Revision, AuthoritiesPem: current.JoinAuthoritiesPEM(), Rotation: findRotationStep(current.Directory)}
	for shardID := range current.Shards {
		cluster.Shards = append(cluster.Shards, &umbrav1.ShardStatus{Shard: uint32(shardID)})
	}
	generations := map[uint32]uint64{}
	for _, answer := range answers {
		server := cmp.Or(answer.response.GetServer(), &umbrav1.ServerStatus{Error: status.Convert(answer.err).Message()})
		server.Name, server.Address = answer.name, answer.address
		cluster.Servers = append(cluster.Servers, server)
		for _, reported := range answer.response.GetShards() {
			generation := answer.response.Generations[reported.Shard]
			if int(reported.Shard) < len(cluster.Shards) && cmp.Or(cmp.Compare(generation, generations[reported.Shard]), compareShardViews(reported, cluster.Shards[reported.Shard])) > 0 {
				cluster.Shards[reported.Shard], generations[reported.Shard] = reported, generation
			}
		}
	}
	for shardID, shardStatus := range cluster.Shards {
		desired := current.Shards[shardID].Replicas
		shardStatus.DesiredReplicas = desired
		shardStatus.Converged = shardStatus.Leader != "" && len(shardStatus.Replicas) == len(desired) &&
			!slices.ContainsFunc(shardStatus.Replicas, func(replica *umbrav1.ReplicaStatus) bool {
				return replica.Learner || replica.Standing != consensus.RecoveryActive.String() || !slices.Contains(desired, replica.Server)
			})
	}
	for index, home := range current.Slots {
		cluster.Shards[home].SlotCount++
		if current.GetSlotHomes(index).IsMoving() {
			cluster.Shards[home].IncomingSlotCount++
		}
	}
	for _, platform := range slices.Sorted(maps.Keys(current.Platforms)) {
		owner := cluster.Shards[current.Platforms[platform]]
		owner.Platforms = append(owner.Platforms, platform)
	}
	return cluster
}

// compareShardViews orders replicas' views of one generation of a shard by how current they are.
func compareShardViews(a, b *umbrav1.ShardStatus) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Leader, b.Leader), cmp.Compare(a.CommitIndex, b.CommitIndex))
}

func requireServer(current directory.Directory, name string) error {
	if current.FindServer(name) == nil {
		return status.Errorf(codes.NotFound, "server %.70q is not in the cluster", name)
	}
	return nil
}

func requireShard(current directory.Directory, shardID uint32) error {
	if int(shardID) >= len(current.Shards) {
		return status.Errorf(codes.NotFound, "shard is %d, and the cluster has the shards 0 to %d", shardID, len(current.Shards)-1)
	}
	return nil
}

func (s *clusterService) CheckRestart(ctx context.Context, request *umbrav1.CheckRestartRequest) (*umbrav1.CheckRestartResponse, error) {
	current := s.loadView()
	if err := requireServer(current.Directory, request.Server); err != nil {
		return nil, err
	}
	var checked []uint32
	for _, answer := range callEveryServer(ctx, s.directoryCache, func(ctx context.Context, control serverpb.ControlServiceClient) (*serverpb.CheckRestartResponse, error) {
		return control.CheckRestart(ctx, request)
	}) {
		if status.Code(answer.err) == codes.FailedPrecondition {
			return nil, answer.err
		}
		checked = append(checked, answer.response.GetCheckedShards()...)
	}
	for shardID, layout := range current.Shards {
		if slices.Contains(layout.Replicas, request.Server) && !slices.Contains(checked, uint32(shardID)) {
			return nil, status.Errorf(codes.FailedPrecondition, "shard %d has no leader that answers", shardID)
		}
	}
	return &umbrav1.CheckRestartResponse{}, nil
}

func (s *clusterService) TransferLeadership(ctx context.Context, request *umbrav1.TransferLeadershipRequest) (*umbrav1.TransferLeadershipResponse, error) {
	if err := requireShard(s.loadView().Directory, request.Shard); err != nil {
		return nil, err
	}
	if request.Server != "" && !slices.Contains(s.listReplicas(request.Shard), request.Server) {
		return nil, status.Errorf(codes.FailedPrecondition, "server %.70q has no replica of shard %d", request.Server, request.Shard)
	}
	leader, err := s.findLeader(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	audit := newOperatorAudit(ctx, fmt.Sprintf("shard %d", request.Shard))
	if isRepeated, err := s.isCallRecorded(ctx, audit); isRepeated || err != nil {
		return &umbrav1.TransferLeadershipResponse{Leader: leader}, err
	}
	transfer, err := callServer(s.directoryCache, leader, func(control serverpb.ControlServiceClient) (*umbrav1.TransferLeadershipResponse, error) {
		return control.TransferLeadership(ctx, request)
	})
	if err != nil {
		return nil, err
	}
	// The new leader becomes the preferred one, or the reconciler would undo the transfer.
	audit.Target += " to " + transfer.Leader
	_, err = s.updateDirectory(ctx, audit, func(edited directory.Directory) error {
		replicas := edited.Shards[request.Shard].Replicas
		if index := slices.Index(replicas, transfer.Leader); index >= 0 {
			replicas[0], replicas[index] = replicas[index], replicas[0]
		}
		return nil
	})
	return transfer, err
}

// findLeader waits, for up to shardclient.QuorumTimeout, until a server reports that it leads the shard.
func (s *localReplicas) findLeader(ctx context.Context, shardID uint32) (string, error) {
	if replica := s.router.Replica(shardID); replica != nil && replica.Group().Leader() != "" {
		return replica.Group().Leader(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, shardclient.QuorumTimeout)
	defer cancel()
	for {
		if leader := s.collectStatus(ctx).Shards[shardID].Leader; leader != "" {
			return leader, nil
		}
		if !wait.Sleep(ctx, reconcileInterval) {
			return "", status.Errorf(codes.Unavailable, "shard %d has no leader", shardID)
		}
	}
}

func (s *clusterService) SetReplicas(ctx context.Context, request *umbrav1.SetReplicasRequest) (*umbrav1.SetReplicasResponse, error) {
	if err := s.checkReplicasAnswer(ctx, request.Shard, request.Servers); err != nil {
		return nil, err
	}
	audit := newOperatorAudit(ctx, fmt.Sprintf("shard %d on %s", request.Shard, strings.Join(request.Servers, ",")))
	_, err := s.updateDirectory(ctx, audit, func(edited directory.Directory) error {
		if err := cmp.Or(requireShard(edited, request.Shard), checkReplicas(edited, request.Servers)); err != nil {
			return err
		}
		edited.Shards[request.Shard].Replicas = request.Servers
		return nil
	})
	return &umbrav1.SetReplicasResponse{}, err
}

func checkReplicas(current directory.Directory, servers []string) error {
	if len(servers) == 0 || len(servers) > maxReplicas {
		return status.Errorf(codes.InvalidArgument, "servers has %d entries, expected 1 to %d", len(servers), maxReplicas)
	}
	for index, name := range servers {
		if err := requireServer(current, name); err != nil {
			return err
		}
		if slices.Contains(servers[:index], name) {
			return status.Errorf(codes.InvalidArgument, "servers names %s twice", name)
		}
	}
	return nil
}

func (s *clusterService) RemoveServer(ctx context.Context, request *umbrav1.RemoveServerRequest) (*umbrav1.RemoveServerResponse, error) {
	return &umbrav1.RemoveServerResponse{}, s.removeServer(ctx, newOperatorAudit(ctx, request.Server), request.Server)
}

func (s *clusterService) removeServer(ctx context.Context, audit *ledgerpb.AuditRecord, name string) error {
	// A server that the directory lacks cannot be dialed, so it must have left every group first.
	for _, shardStatus := range s.collectStatus(ctx).Shards {
		if shardStatus.Leader == "" {
			return status.Errorf(codes.Unavailable, "shard %d has no leader", shardStatus.Shard)
		}
		if slices.ContainsFunc(shardStatus.Replicas, func(replica *umbrav1.ReplicaStatus) bool { return replica.Server == name }) {
			return status.Errorf(codes.FailedPrecondition, "server %s is a member of shard %d; move its replicas first", name, shardStatus.Shard)
		}
	}
	node := pki.Identity{Role: pki.RoleServer, Name: name}
	_, err := s.updateDirectory(ctx, audit, func(edited directory.Directory) error {
		if err := requireServer(edited, name); err != nil {
			if edited.RevokedNodes[node.String()] != 0 {
				return nil
			}
			return err
		}
		if shardID := slices.IndexFunc(edited.Shards, func(layout *directorypb.Shard) bool { return slices.Contains(layout.Replicas, name) }); shardID >= 0 {
			return status.Errorf(codes.FailedPrecondition, "server %s is a desired replica of shard %d; move its replicas first", name, shardID)
		}
		edited.Servers = slices.DeleteFunc(edited.Servers, func(server *directorypb.Server) bool { return server.Name == name })
		edited.RevokeNode(node, time.Now())
		return s.checkNodesKnowServers(ctx, edited)
	})
	return err
}

// AddShard has three steps, and a repeated call resumes after the last completed
// one. The first replica stages a log with itself as the only voter. The
// directory then names that log, and the reconcilers grow the group. When it has
// converged, the directory opens the shard to platforms.
func (s *clusterService) AddShard(ctx context.Context, request *umbrav1.AddShardRequest) (*umbrav1.AddShardResponse, error) {
	if _, err := s.readDirectory(ctx); err != nil {
		return nil, err
	}
	audit := newOperatorAudit(ctx, fmt.Sprintf("shard %d", request.Shard))
	if int(request.Shard) >= len(s.loadView().Shards) {
		if err := s.foundShard(ctx, request); err != nil {
			return nil, err
		}
	}
	waitCtx, cancel := context.WithTimeout(ctx, shardclient.QuorumTimeout)
	defer cancel()
	for request.Shard >= s.loadView().ShardCount && !s.collectStatus(waitCtx).Shards[request.Shard].Converged {
		if !wait.Sleep(waitCtx, reconcileInterval) {
			return nil, status.Errorf(codes.Unavailable, "the replicas of shard %d have not all joined yet; repeat the call", request.Shard)
		}
	}
	// The shard gets the policy and its shares of the quotas before it gets a task.
	if _, err := s.policies.requestPolicyChange(ctx, &serverpb.ChangePolicyRequest{}); err != nil {
		return nil, err
	}
	current, err := s.updateDirectory(ctx, audit, func(edited directory.Directory) error {
		edited.Shards[request.Shard].FoundingNonce = ""
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &umbrav1.AddShardResponse{Servers: current.Shards[request.Shard].Replicas}, nil
}

// selectDefaultReplicas returns as many servers as shard 0 has. A recovery or a restore can lose a server's removal and keep
// its revocation, so a server that was revoked is the last choice, unless its answer shows that it has joined again.
func (s *clusterService) selectDefaultReplicas(ctx context.Context, current directory.Directory) []string {
	var revoked []string
	for _, answer := range s.listStatuses(ctx, &serverpb.GetStatusRequest{}) {
		if answer.err != nil && current.RevokedNodes[pki.Identity{Role: pki.RoleServer, Name: answer.name}.String()] != 0 {
			revoked = append(revoked, answer.name)
		}
	}
	replicaCount := len(current.Shards[0].Replicas)
	selected := current.SelectReplicas(replicaCount, revoked...)
	return append(selected, current.SelectReplicas(replicaCount-len(selected), selected...)...)
}

func (s *clusterService) foundShard(ctx context.Context, request *umbrav1.AddShardRequest) error {
	current := s.loadView()
	if request.Shard != current.ShardCount || request.Shard >= directory.MaxShards {
		return status.Errorf(codes.FailedPrecondition, "shard is %d; the next shard is %d, and the limit is %d shards", request.Shard, current.ShardCount, directory.MaxShards)
	}
	layout := &directorypb.Shard{Replicas: request.Servers, FoundingNonce: rand.Text()}
	if len(layout.Replicas) == 0 {
		layout.Replicas = s.selectDefaultReplicas(ctx, current.Directory)
	}
	if err := checkReplicas(current.Directory, layout.Replicas); err != nil {
		return err
	}
	if _, err := callServer(s.directoryCache, layout.Replicas[0], func(control serverpb.ControlServiceClient) (*serverpb.StageShardResponse, error) {
		return control.StageShard(ctx, &serverpb.StageShardRequest{Shard: request.Shard, Nonce: layout.FoundingNonce})
	}); err != nil {
		return err
	}
	_, err := s.updateDirectory(ctx, nil, func(edited directory.Directory) error {
		if len(edited.Shards) == int(request.Shard) {
			edited.Shards = append(edited.Shards, layout)
		}
		return nil
	})
	return err
}
