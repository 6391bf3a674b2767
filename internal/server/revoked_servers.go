package server

import (
	"context"
	"strings"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

func (s *clusterService) ListRevokedServers(context.Context, *umbrav1.ListRevokedServersRequest) (*umbrav1.ListRevokedServersResponse, error) {
	current := s.loadView()
	response := &umbrav1.ListRevokedServersResponse{MinGenerations: map[string]uint64{}, DirectoryRevision: current.Revision}
	for node, generation := range current.RevokedNodes {
		if name, isServer := strings.CutPrefix(node, pki.Identity{Role: pki.RoleServer}.String()); isServer {
			response.MinGenerations[name] = generation
		}
	}
	return response, nil
}
