package server

import (
	"context"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// renewalLog remembers each node's last renewal check. It is not stored: a
// restart only delays a rotation until the nodes' next checks. The zero value is valid.
type renewalLog struct {
	mutex  sync.Mutex
	byNode map[string]*serverpb.Renewal
	// unrecorded has the entries with cells that shard 0 may lack.
	unrecorded map[*serverpb.Renewal]bool
}

// record notes a check. isCurrent means that the node's credentials agree with current.
func (l *renewalLog) record(node pki.Identity, current *directory.View, isCurrent bool) {
	renewal := &serverpb.Renewal{Node: node.String(), Cells: node.Cells}
	if isCurrent {
		renewal.CurrentAtRevision = current.Revision
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.storeRenewal(renewal)
}

// recordContact notes that node exists, unless it has already made a check.
func (l *renewalLog) recordContact(node pki.Identity) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if name := node.String(); l.byNode[name] == nil {
		l.storeRenewal(&serverpb.Renewal{Node: name, Cells: node.Cells})
	}
}

// storeRenewal requires the mutex.
func (l *renewalLog) storeRenewal(renewal *serverpb.Renewal) {
	if l.byNode == nil {
		l.byNode, l.unrecorded = map[string]*serverpb.Renewal{}, map[*serverpb.Renewal]bool{}
	}
	if !slices.Equal(l.byNode[renewal.Node].GetCells(), renewal.Cells) {
		l.unrecorded[renewal] = true
	}
	l.byNode[renewal.Node] = renewal
}

func (l *renewalLog) listUnrecorded() []*serverpb.Renewal {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.unrecorded))
}

func (l *renewalLog) markRecorded(renewal *serverpb.Renewal) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.unrecorded, renewal)
}

func (l *renewalLog) list() []*serverpb.Renewal {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Values(l.byNode))
}

// collectRenewals joins the logs of the servers that answer.
func (s *directoryCache) collectRenewals(ctx context.Context) (renewals []*serverpb.Renewal) {
	for _, answer := range s.listStatuses(ctx, &serverpb.GetStatusRequest{IncludeRenewals: true}) {
		renewals = append(renewals, answer.response.GetRenewals()...)
	}
	return renewals
}

// findRotationStep returns the last completed step of a rotation in progress.
func findRotationStep(current directory.Directory) umbrav1.RotationStep {
	switch {
	case len(current.Authorities) == 1:
		return umbrav1.RotationStep_ROTATION_STEP_UNSPECIFIED
	case current.SigningAuthority == 0:
		return umbrav1.RotationStep_ROTATION_STEP_TRUST
	default:
		return umbrav1.RotationStep_ROTATION_STEP_SIGN
	}
}

// RotateAuthority refuses a step that would lock out a node that has not completed the one before.
func (s *clusterService) RotateAuthority(ctx context.Context, request *umbrav1.RotateAuthorityRequest) (*umbrav1.RotateAuthorityResponse, error) {
	step := request.Step
	if step < umbrav1.RotationStep_ROTATION_STEP_TRUST || step > umbrav1.RotationStep_ROTATION_STEP_FINISH {
		return nil, status.Error(codes.InvalidArgument, "step must be trust, sign or finish")
	}
	current, err := s.updateDirectory(ctx, newOperatorAudit(ctx, step.String()), func(edited directory.Directory) error {
		completed := findRotationStep(edited)
		if step == umbrav1.RotationStep_ROTATION_STEP_TRUST && completed != umbrav1.RotationStep_ROTATION_STEP_UNSPECIFIED {
			return status.Errorf(codes.FailedPrecondition, "a rotation has already begun, and no new authority was generated; its next step is %s, "+
				"and `umbra cluster status --json` has its authorities; if those are exposed, finish it and begin another", completed+1)
		}
		if completed == step%umbrav1.RotationStep_ROTATION_STEP_FINISH {
			return nil
		}
		if completed != step-1 {
			return status.Errorf(codes.FailedPrecondition, "step is %s, and the next step is %s", step, completed+1)
		}
		if step != umbrav1.RotationStep_ROTATION_STEP_TRUST && !request.Force {
			if err := s.checkNodesAreCurrent(ctx, edited); err != nil {
				return err
			}
		}
		return applyRotationStep(edited, step)
	})
	if err != nil {
		return nil, err
	}
	return &umbrav1.RotateAuthorityResponse{AuthoritiesPem: current.JoinAuthoritiesPEM()}, nil
}

func applyRotationStep(edited directory.Directory, step umbrav1.RotationStep) error {
	edited.AuthorityRevision = edited.Revision
	switch step {
	case umbrav1.RotationStep_ROTATION_STEP_TRUST:
		authority, err := directory.GenerateAuthority()
		edited.Authorities = append(edited.Authorities, authority)
		return err
	case umbrav1.RotationStep_ROTATION_STEP_SIGN:
		edited.SigningAuthority = 1
	default:
		edited.Authorities, edited.SigningAuthority = edited.Authorities[1:], 0
	}
	return nil
}

// checkNodesAreCurrent fails unless every server, and every cell's agent,
// hardware node or joined agent that is not revoked, has followed the last change of authorities.
func (s *directoryCache) checkNodesAreCurrent(ctx context.Context, current directory.Directory) error {
	nodes, err := s.collectNodes(ctx, current)
	if err != nil {
		return err
	}
	if err := s.shards.QueryEveryPage(ctx, 0, &shardpb.Query{Kind: &shardpb.Query_Audit{}}, nodes.addAuditedJoins); err != nil {
		return err
	}
	revokedCells, err := s.listRevokedCells(ctx, current, nodes)
	if err != nil {
		return err
	}
	for _, cell := range revokedCells {
		delete(nodes.mayCellRun, cellNodePrefix+cell)
	}
	required := slices.Concat(slices.Collect(maps.Keys(nodes.mayCellRun)), slices.Collect(maps.Keys(nodes.hardwareValidUntil)), nodes.listJoinedAgents(current))
	for _, server := range current.Servers {
		required = append(required, pki.Identity{Role: pki.RoleServer, Name: server.Name}.String())
	}
	return nodes.requireRevision(required, current.AuthorityRevision, codes.FailedPrecondition, "completed the previous step")
}
