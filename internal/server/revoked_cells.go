package server

import (
	"context"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

// revokedCellsKeyPrefix precedes the role and name of an agent. The value is the cells of all its certificates, separated by spaces.
const revokedCellsKeyPrefix = "revoked-cells/"

// recordAgentCells stores the cells that renewal names, which its node's revocation will need. An agent that is named after its only cell needs no record.
func (s *directoryCache) recordAgentCells(ctx context.Context, renewal *serverpb.Renewal) error {
	return s.shards.UpdateSetting(ctx, 0, nil, revokedCellsKeyPrefix+renewal.Node, func(value []byte) ([]byte, error) {
		cells := slices.Concat(strings.Fields(string(value)), renewal.Cells)
		if len(value) == 0 && len(cells) == 1 && renewal.Node == (pki.Identity{Role: pki.RoleAgent, Name: cells[0]}).String() {
			return nil, nil
		}
		return []byte(strings.Join(slices.Compact(slices.Sorted(slices.Values(cells))), " ")), nil
	})
}

// recordNewAgents stores the cells of the agents that this server has heard from since its last call. It leaves the rest to the next call after a failure.
func (s *Server) recordNewAgents(ctx context.Context) {
	for _, renewal := range s.renewals.listUnrecorded() {
		if s.recordAgentCells(ctx, renewal) != nil {
			return
		}
		s.renewals.markRecorded(renewal)
	}
}

// listRevokedCells returns the cells of the agents that are revoked. An agent whose cells are not on record is taken to have the name of its cell.
// An agent that has taken over such a cell has joined, and is awaited under its own name.
func (s *directoryCache) listRevokedCells(ctx context.Context, current directory.Directory, nodes *nodeInventory) (cells []string, err error) {
	settings, err := s.shards.ListSettings(ctx, revokedCellsKeyPrefix)
	if err != nil {
		return nil, err
	}
	cellsByNode := map[string][]string{}
	for node := range nodes.enrolledRevisions {
		if name, isAgent := strings.CutPrefix(node, string(pki.RoleAgent)+"/"); isAgent {
			cellsByNode[node] = []string{name}
		}
	}
	for _, setting := range settings {
		cellsByNode[strings.TrimPrefix(setting.Key, revokedCellsKeyPrefix)] = strings.Fields(string(setting.Value))
	}
	for node, nodeCells := range cellsByNode {
		if nodes.isRevoked(current, node) {
			cells = append(cells, nodeCells...)
		}
	}
	return cells, nil
}
