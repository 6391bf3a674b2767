package server

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	// enrollmentKeyPrefix precedes the role and name of a node.
	// The value is the revision of the directory at a server's last join, or the generation of another node's certificate.
	enrollmentKeyPrefix = "node/"
	cellNodePrefix      = "cell/"
)

// recordEnrollment notes durably that node has a certificate of generation, unless a later one is on record.
func (s *directoryCache) recordEnrollment(ctx context.Context, node pki.Identity, generation uint64) error {
	return s.shards.UpdateSetting(ctx, 0, nil, enrollmentKeyPrefix+node.String(), func(value []byte) ([]byte, error) {
		recorded, _ := strconv.ParseUint(string(value), 10, 64) // A missing setting is generation 0.
		return strconv.AppendUint(nil, max(recorded, generation), 10), nil
	})
}

// nodeInventory tells which nodes a change to the directory could lock out. A node's name is
// its pki.Identity.String, except that an agent is represented by its cells, each after cellNodePrefix.
type nodeInventory struct {
	// mayCellRun has each cell that has had an agent. It is false once the cell is fenced, or is both silent and drained.
	mayCellRun map[string]bool
	// hardwareValidUntil has each hardware node that is not revoked, with the latest expiry of its telemetry or 0.
	hardwareValidUntil map[string]int64
	enrolledRevisions  map[string]uint64
	// checkedRevisions holds the last revision of the directory with which a node's credentials agreed.
	checkedRevisions map[string]uint64
}

func (s *directoryCache) collectNodes(ctx context.Context, current directory.Directory) (*nodeInventory, error) {
	enrollments, err := s.shards.ListSettings(ctx, enrollmentKeyPrefix)
	if err != nil {
		return nil, err
	}
	nodes := &nodeInventory{map[string]bool{}, map[string]int64{}, map[string]uint64{}, map[string]uint64{}}
	for _, name := range current.ProvisionedNodes {
		nodes.enrolledRevisions[name], nodes.hardwareValidUntil[name] = 0, 0
	}
	for _, enrollment := range enrollments {
		name := strings.TrimPrefix(enrollment.Key, enrollmentKeyPrefix)
		nodes.enrolledRevisions[name], nodes.hardwareValidUntil[name] = parseRevisionMarker(enrollment), 0
	}
	for _, renewal := range s.collectRenewals(ctx) {
		nodes.checkedRevisions[renewal.Node], nodes.hardwareValidUntil[renewal.Node] = max(nodes.checkedRevisions[renewal.Node], renewal.CurrentAtRevision), 0
		for _, cell := range renewal.Cells {
			nodes.checkedRevisions[cellNodePrefix+cell] = max(nodes.checkedRevisions[cellNodePrefix+cell], renewal.CurrentAtRevision)
		}
	}
	for shard := range current.CountReadyShards() {
		if err := s.shards.QueryEveryPage(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Cells{}}, nodes.addCells); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(nodes.hardwareValidUntil, func(name string, _ int64) bool {
		return !strings.HasPrefix(name, string(pki.RoleHardware)+"/") || nodes.isRevoked(current, name)
	})
	return nodes, nil
}

func (n *nodeInventory) isRevoked(current directory.Directory, name string) bool {
	return n.enrolledRevisions[name] < current.RevokedNodes[name]
}

// listJoinedAgents returns the pki.Identity.String of each agent that has credentials and is not revoked, whether or not it has started.
func (n *nodeInventory) listJoinedAgents(current directory.Directory) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(n.enrolledRevisions)), func(name string) bool {
		return !strings.HasPrefix(name, string(pki.RoleAgent)+"/") || n.isRevoked(current, name)
	})
}

// addAuditedJoins adds the nodes whose join an earlier release has recorded only in the audit log. That
// also has a refused join with a token from before a revocation, so such a node must be revoked once more.
func (n *nodeInventory) addAuditedJoins(page *shardpb.QueryResult) {
	const afterEveryRevocation = math.MaxUint64
	for _, entry := range page.Audit {
		switch name, action := entry.Record.GetTarget(), entry.Record.GetAction(); {
		case action == "Join" && n.enrolledRevisions[name] == 0:
			n.enrolledRevisions[name] = afterEveryRevocation
		case action == "RevokeNode" && n.enrolledRevisions[name] == afterEveryRevocation:
			n.enrolledRevisions[name] = 0
		}
	}
}

func (n *nodeInventory) addCells(page *shardpb.QueryResult) {
	for _, cell := range page.Cells {
		if cell.Record.Agent != nil {
			n.mayCellRun[cellNodePrefix+cell.Record.Name] = cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED ||
				cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE && !cell.Record.Draining
		}
		if telemetry := cell.Record.Telemetry; telemetry != nil {
			n.hardwareValidUntil[telemetry.Publisher] = max(n.hardwareValidUntil[telemetry.Publisher], telemetry.ValidUntil)
		}
	}
}

// requireRevision fails with code unless each of names has checked its credentials at revision or later. The message says that they have not done action.
func (n *nodeInventory) requireRevision(names []string, revision uint64, code codes.Code, action string) error {
	lagging := slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return n.checkedRevisions[name] >= revision })
	if len(lagging) == 0 {
		return nil
	}
	return status.Errorf(code, "%d nodes have not %s, among them %s; nodes check once a minute", len(lagging), action, strings.Join(lagging[:min(len(lagging), 5)], ", "))
}

// checkNodesKnowServers fails unless each cell that may run, and each hardware node with valid telemetry, has the addresses of more of
// current's answering servers than a shard can lose. A node learns further addresses only from a server that it knows.
func (s *clusterService) checkNodesKnowServers(ctx context.Context, current directory.Directory) error {
	nodes, err := s.collectNodes(ctx, current)
	if err != nil {
		return err
	}
	var joinRevisions []uint64
	for _, answer := range s.listStatuses(ctx, &serverpb.GetStatusRequest{}) {
		if answer.err == nil && current.FindServer(answer.name) != nil {
			joinRevisions = append(joinRevisions, nodes.enrolledRevisions[pki.Identity{Role: pki.RoleServer, Name: answer.name}.String()])
		}
	}
	requiredCount, requiredRevision := 1, uint64(math.MaxUint64)
	for _, layout := range current.Shards {
		requiredCount = max(requiredCount, (len(layout.Replicas)+1)/2)
	}
	if slices.Sort(joinRevisions); len(joinRevisions) > 0 {
		requiredRevision = joinRevisions[min(requiredCount, len(joinRevisions))-1]
	}
	var running []string
	for name, mayRun := range nodes.mayCellRun {
		if mayRun {
			running = append(running, name)
		}
	}
	for name, validUntil := range nodes.hardwareValidUntil {
		if validUntil > s.readLedgerTime().UnixMilli() {
			running = append(running, name)
		}
	}
	return nodes.requireRevision(running, requiredRevision, codes.Unavailable, fmt.Sprintf("yet learned the addresses of %d of the servers that would remain", requiredCount))
}
