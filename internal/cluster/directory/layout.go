package directory

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// JoinShardPath returns the directory of a shard's replica in a server's data directory.
func JoinShardPath(dataDirectory string, shard uint32) string {
	return filepath.Join(dataDirectory, fmt.Sprintf("shard-%d", shard))
}

// ValidateAddress checks that address is a host:port that other nodes can dial.
func ValidateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || number == 0 || host == "" {
		return fmt.Errorf("address %.100q must have the form host:port", address)
	}
	if net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("address %q must name a host that other nodes can dial", address)
	}
	return nil
}

// AddServer adds a server to a directory that is being edited.
func (d Directory) AddServer(name, address string) error {
	if err := pki.ValidateName(name); err != nil {
		return fmt.Errorf("server name %w", err)
	}
	if err := ValidateAddress(address); err != nil {
		return fmt.Errorf("server %s: %w", name, err)
	}
	for _, server := range d.Servers {
		if server.Name == name || server.Address == address {
			return fmt.Errorf("server %s at %s repeats the name or address of server %s at %s", name, address, server.Name, server.Address)
		}
	}
	d.Servers = append(d.Servers, &directorypb.Server{Name: name, Address: address})
	slices.SortFunc(d.Servers, func(a, b *directorypb.Server) int { return cmp.Compare(a.Name, b.Name) })
	return nil
}

// SelectReplicas returns the count servers that hold the fewest replicas,
// without those in excluded. The first is the one of them that is first in the
// fewest shards, because the first replica is a shard's preferred leader.
func (d Directory) SelectReplicas(count int, excluded ...string) []string {
	replicaCounts, leaderCounts := map[string]int{}, map[string]int{}
	for _, shard := range d.Shards {
		leaderCounts[shard.Replicas[0]]++
		for _, name := range shard.Replicas {
			replicaCounts[name]++
		}
	}
	var names []string
	for _, server := range d.Servers {
		if !slices.Contains(excluded, server.Name) {
			names = append(names, server.Name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(replicaCounts[a], replicaCounts[b]) })
	names = names[:min(count, len(names))]
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(leaderCounts[a], leaderCounts[b]) })
	return names
}

// CountReadyShards returns the number of shards that serve requests. Only the last shard can be unready.
func (d Directory) CountReadyShards() uint32 {
	if d.Shards[len(d.Shards)-1].FoundingNonce != "" {
		return uint32(len(d.Shards) - 1)
	}
	return uint32(len(d.Shards))
}

// CountPlatforms returns the number of platforms of each ready shard.
func (d Directory) CountPlatforms() []int {
	platformCounts := make([]int, d.CountReadyShards())
	for _, shard := range d.Platforms {
		platformCounts[shard]++
	}
	return platformCounts
}

// AssignPlatforms gives each new one of platforms the ready shard that then has
// the fewest, in a directory that is being edited. A shard keeps checkpoints on
// its own platforms, and needs two to survive the loss of one. So an empty shard
// gets platforms only if two are left for it, or if it is to have the cluster's first.
func (d Directory) AssignPlatforms(platforms []string) {
	seen := map[string]bool{}
	unassignedPlatforms := slices.DeleteFunc(slices.Clone(platforms), func(platform string) bool {
		_, isKnown := d.Platforms[platform]
		isRepeated := seen[platform]
		seen[platform] = true
		return isKnown || isRepeated
	})
	platformCounts, spareCount := d.CountPlatforms(), len(unassignedPlatforms)
	for _, count := range platformCounts {
		if count == 1 {
			spareCount--
		}
	}
	for shard, count := range platformCounts {
		switch {
		case count > 0:
		case spareCount >= 2 || shard == 0 && len(d.Platforms) == 0:
			spareCount -= 2
		default:
			platformCounts[shard] = math.MaxInt
		}
	}
	for _, platform := range unassignedPlatforms {
		shard := slices.Index(platformCounts, slices.Min(platformCounts))
		d.Platforms[platform] = uint32(shard)
		platformCounts[shard]++
	}
}
