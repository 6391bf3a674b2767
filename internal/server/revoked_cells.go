package server

import (
	"context"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

// revokedCellsKeyPrefix precedes the role and name of an agent that has been revoked. The value is the names of its cells, separated by spaces.
const revokedCellsKeyPrefix = "revoked-cells/"

// recordRevokedCells stores the cells that renewals, those of node, name. Only a running server knows them.
func (s *directoryCache) recordRevokedCells(ctx context.Context, node pki.Identity, renewals []*serverpb.Renewal) error {
	var cells []string
	for _, renewal := range renewals {
		cells = append(cells, renewal.Cells...)
	}
	if len(cells) == 0 {
		return nil
	}
	value := []byte(strings.Join(slices.Compact(slices.Sorted(slices.Values(cells))), " "))
	return s.shards.UpdateSetting(ctx, 0, nil, revokedCellsKeyPrefix+node.String(), func([]byte) ([]byte, error) { return value, nil })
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
