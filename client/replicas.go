package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const membershipPollInterval = 200 * time.Millisecond

// SetReplicas sets the servers of a shard, and waits until they are its only voters.
func (c *Client) SetReplicas(ctx context.Context, shard uint32, servers []string) error {
	return c.changeReplicas(ctx, shard, servers, nil)
}

// changeReplicas is SetReplicas, except that lostLearners need not vote.
func (c *Client) changeReplicas(ctx context.Context, shard uint32, servers, lostLearners []string) error {
	if _, err := c.Cluster.SetReplicas(ctx, &umbrav1.SetReplicasRequest{Shard: shard, Servers: servers}); err != nil {
		return err
	}
	return c.waitForCluster(ctx, func(cluster *umbrav1.GetClusterResponse) bool {
		return int(shard) < len(cluster.Shards) && hasVoters(cluster.Shards[shard], servers, lostLearners)
	})
}

// RebalanceSlots divides the slots among the shards in proportion to their
// platforms, and waits until every stored request ID is at its new home.
func (c *Client) RebalanceSlots(ctx context.Context) (*umbrav1.RebalanceSlotsResponse, error) {
	response, err := c.Cluster.RebalanceSlots(ctx, &umbrav1.RebalanceSlotsRequest{})
	if err != nil {
		return nil, err
	}
	return response, c.waitForCluster(ctx, func(cluster *umbrav1.GetClusterResponse) bool {
		return cluster.DirectoryRevision >= response.DirectoryRevision &&
			!slices.ContainsFunc(cluster.Shards, func(shard *umbrav1.ShardStatus) bool { return shard.IncomingSlotCount > 0 })
	})
}

func (c *Client) waitForCluster(ctx context.Context, condition func(*umbrav1.GetClusterResponse) bool) error {
	for {
		cluster, err := c.Cluster.GetCluster(ctx, &umbrav1.GetClusterRequest{})
		if err != nil || condition(cluster) {
			return err
		}
		if err := sleepFor(ctx, membershipPollInterval); err != nil {
			return err
		}
	}
}

func hasVoters(shard *umbrav1.ShardStatus, servers, lostLearners []string) bool {
	return shard.Leader != "" && len(shard.Replicas) == len(servers) && !slices.ContainsFunc(shard.Replicas, func(replica *umbrav1.ReplicaStatus) bool {
		return replica.Learner && !slices.Contains(lostLearners, replica.Server) || !slices.Contains(servers, replica.Server)
	})
}

// listLostLearners returns the learners of shard that do not answer, other than successor. A forced recovery
// leaves each lost server as one, and the replacement of one such server must not wait for the others.
func listLostLearners(cluster *umbrav1.GetClusterResponse, shard *umbrav1.ShardStatus, successor string) (names []string) {
	for _, server := range cluster.Servers {
		isVoter := slices.ContainsFunc(shard.Replicas, func(replica *umbrav1.ReplicaStatus) bool { return replica.Server == server.Name && !replica.Learner })
		if server.Error != "" && server.Name != successor && !isVoter {
			names = append(names, server.Name)
		}
	}
	return names
}

// RemoveServer moves each replica of a server, which may be dead, and then
// removes it. The replicas go to successor. If that is empty, each goes to the
// running server with the fewest replicas that lacks one of that shard. It
// never lowers a shard's number of replicas. An interrupted call can be repeated.
func (c *Client) RemoveServer(ctx context.Context, name, successor string) error {
	for shard := 0; ; shard++ {
		cluster, err := c.Cluster.GetCluster(ctx, &umbrav1.GetClusterRequest{})
		if err != nil {
			return err
		}
		if shard == len(cluster.Shards) {
			break
		}
		servers, err := planReplacement(cluster, cluster.Shards[shard].DesiredReplicas, name, successor)
		if err == nil {
			err = c.changeReplicas(ctx, uint32(shard), servers, listLostLearners(cluster, cluster.Shards[shard], successor))
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	// The removal may have to wait for each node's next check, which takes up to a minute.
	ctx, cancel := context.WithTimeout(ctx, time.Minute+c.retryTimeout)
	defer cancel()
	_, err := c.Cluster.RemoveServer(ctx, &umbrav1.RemoveServerRequest{Server: name})
	return err
}

// planReplacement returns replicas with name replaced.
func planReplacement(cluster *umbrav1.GetClusterResponse, replicas []string, name, successor string) ([]string, error) {
	index := slices.Index(replicas, name)
	if index < 0 {
		return replicas, nil
	}
	replicaCounts := map[string]int{}
	for _, shard := range cluster.Shards {
		for _, server := range shard.DesiredReplicas {
			replicaCounts[server]++
		}
	}
	selected := ""
	for _, server := range cluster.Servers {
		isEligible := server.Error == "" && !slices.Contains(replicas, server.Name) && (successor == "" || server.Name == successor)
		if isEligible && (selected == "" || replicaCounts[server.Name] < replicaCounts[selected]) {
			selected = server.Name
		}
	}
	switch {
	case selected != "":
		return slices.Replace(replicas, index, index+1, selected), nil
	case successor != "":
		return nil, status.Errorf(codes.FailedPrecondition, "the successor %s must be a running server without a replica of this shard", successor)
	default:
		return nil, status.Errorf(codes.FailedPrecondition, "no running server can take the replica on %s; join one, or first set the shard's replicas without it", name)
	}
}
