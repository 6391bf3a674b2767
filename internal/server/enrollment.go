package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"maps"
	"net"
	"regexp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll/enrollpb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

const (
	defaultJoinLifetime = time.Hour
	maxJoinLifetime     = 30 * 24 * time.Hour
	maxHosts            = 32
)

var (
	certificateRoles = map[umbrav1.NodeRole]pki.Role{
		umbrav1.NodeRole_NODE_ROLE_SERVER: pki.RoleServer, umbrav1.NodeRole_NODE_ROLE_AGENT: pki.RoleAgent, umbrav1.NodeRole_NODE_ROLE_HARDWARE: pki.RoleHardware,
	}
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9:._-]{1,253}$`)
)

func (s *clusterService) CreateJoinToken(ctx context.Context, request *umbrav1.CreateJoinTokenRequest) (*umbrav1.CreateJoinTokenResponse, error) {
	if _, err := s.readDirectory(ctx); err != nil {
		if request.Role == umbrav1.NodeRole_NODE_ROLE_SERVER && s.loadView().FindServer(request.Name) != nil {
			err = status.Errorf(status.Code(err), "%s; if the election waits for server %s, `umbra cluster rescue-server` writes its credentials without a quorum",
				status.Convert(err).Message(), request.Name)
		}
		return nil, err
	}
	current := s.loadView()
	var checker convert.Checker
	lifetime := time.Duration(checker.ConvertDuration("lifetime", request.Lifetime, maxJoinLifetime)) * time.Millisecond
	join := describeJoin(&checker, current.Directory, request)
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	claims := auth.NewClaims(auth.RoleJoin, join.Identity.String(), "", s.readLedgerTime(), cmp.Or(lifetime, defaultJoinLifetime))
	claims.ID, claims.Join = deriveTokenID(ctx, claims.Subject), join
	token, err := current.SignToken(claims)
	if err != nil {
		return nil, err
	}
	err = s.shards.UpdateSetting(ctx, 0, getCaller(ctx).newAuditRecord(claims.Subject+", token "+claims.ID), ledger.JoinKeyPrefix+claims.ID, func(value []byte) ([]byte, error) {
		return []byte(cmp.Or(string(value), ledger.UnusedJoinToken)), nil
	})
	return &umbrav1.CreateJoinTokenResponse{Token: token, Id: claims.ID, ExpiresAt: timestamppb.New(claims.ExpiresAt.Time)}, err
}

func describeJoin(checker *convert.Checker, current directory.Directory, request *umbrav1.CreateJoinTokenRequest) *auth.Join {
	join := &auth.Join{
		Identity: pki.Identity{Role: certificateRoles[request.Role], Name: request.Name, Cells: request.Cells},
		Address:  request.Address, Hosts: request.Hosts,
		ServerAddresses: current.ListServerAddresses(), AuthoritiesPEM: current.JoinAuthoritiesPEM(),
	}
	join.Revision = current.GetGeneration(join.Identity)
	if join.Identity.Role == pki.RoleAgent && len(request.Cells) == 0 {
		join.Identity.Cells = []string{request.Name}
	}
	if err := join.Identity.Validate(); err != nil {
		checker.Fail("node", "is invalid: %v", err)
	}
	if join.Identity.Role == pki.RoleServer {
		if err := admitServer(current.Edit(), request.Name, request.Address); err != nil {
			checker.Fail("server", "is invalid: %v", err)
		}
		host, _, _ := net.SplitHostPort(request.Address)
		join.Hosts = append([]string{host}, request.Hosts...)
	} else if request.Address != "" || join.Identity.Role == pki.RoleAgent && len(request.Hosts) > 0 {
		checker.Fail("address", "is only for a server, and hosts are not for an agent")
	}
	checker.CheckCount("hosts", len(join.Hosts), maxHosts)
	for _, host := range join.Hosts {
		if !hostPattern.MatchString(host) {
			checker.Fail("hosts", "has %.100q, expected a DNS name or an IP address", host)
		}
	}
	return join
}

// admitServer adds a server, unless it is there already: it lost its credentials, or repeats its call.
func admitServer(edited directory.Directory, name, address string) error {
	if known := edited.FindServer(name); known != nil && known.Address == address {
		return nil
	}
	return edited.AddServer(name, address)
}

func (s *clusterService) RevokeNode(ctx context.Context, request *umbrav1.RevokeNodeRequest) (*umbrav1.RevokeNodeResponse, error) {
	identity := pki.Identity{Role: certificateRoles[request.Role], Name: request.Name}
	var checker convert.Checker
	if identity.Role != pki.RoleAgent && identity.Role != pki.RoleHardware {
		checker.Fail("role", "must be agent or hardware; RemoveServer revokes a server")
	}
	checker.CheckName("name", request.Name)
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	// A mistyped name, or that of a cell whose agent has another, would leave the node valid.
	renewals := slices.DeleteFunc(s.collectRenewals(ctx), func(renewal *serverpb.Renewal) bool { return renewal.Node != identity.String() })
	if !request.Force && len(renewals) == 0 {
		return nil, status.Errorf(codes.NotFound, "no running server has heard from %s; force the revocation if the name is right", identity)
	}
	for _, renewal := range renewals {
		if err := s.recordAgentCells(ctx, renewal); err != nil {
			return nil, err
		}
	}
	_, err := s.updateDirectory(ctx, newOperatorAudit(ctx, identity.String()), func(edited directory.Directory) error {
		edited.RevokeNode(identity, time.Now())
		return nil
	})
	return &umbrav1.RevokeNodeResponse{}, err
}

type enrollService struct {
	enrollpb.UnimplementedEnrollServiceServer
	*directoryCache
	*ledgerClock
	renewals      *renewalLog
	checkValidity func(*caller) error
}

func (s *enrollService) Join(ctx context.Context, request *enrollpb.JoinRequest) (*enrollpb.Enrollment, error) {
	origin := getCaller(ctx)
	join := origin.claims.Join
	if _, err := pki.ParsePublicKey(request.PublicKey); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "public_key is invalid: %v", err)
	}
	// This fails while a shard is down, and the token must then stay unused.
	if join.Identity.Role == pki.RoleServer && s.loadView().FindServer(join.Identity.Name) == nil {
		if err := s.supersedeLostCopies(ctx); err != nil {
			return nil, err
		}
	}
	var isRepeated bool
	err := s.shards.UpdateSetting(ctx, 0, origin.newAuditRecord(join.Identity.String()), ledger.JoinKeyPrefix+origin.claims.ID, func(value []byte) ([]byte, error) {
		isRepeated = string(value) != ledger.UnusedJoinToken
		if isRepeated && !bytes.Equal(value, request.PublicKey) {
			return nil, status.Errorf(codes.FailedPrecondition, "join token %s was already used, or precedes a restore; create another one", origin.claims.ID)
		}
		return request.PublicKey, nil
	})
	if err != nil {
		return nil, err
	}
	if join.Identity.Role == pki.RoleServer {
		_, err = s.updateDirectory(ctx, nil, func(edited directory.Directory) error {
			if err := checkJoinToken(edited, origin.claims); err != nil {
				return err
			}
			if err := admitServer(edited, join.Identity.Name, join.Address); err != nil {
				return status.Error(codes.FailedPrecondition, err.Error())
			}
			return nil
		})
	} else {
		// The certificate's revision must follow any earlier revocation.
		_, err = s.readDirectory(ctx)
		s.renewals.recordContact(join.Identity)
	}
	if err != nil {
		return nil, err
	}
	current := s.loadView()
	if err := checkJoinToken(current.Directory, origin.claims); err != nil {
		return nil, err
	}
	identity, enrollment := join.Identity, newGrant(current)
	identity.Generation = current.GetGeneration(identity)
	switch identity.Role {
	case pki.RoleServer:
		enrollment.Directory = current.Directory.Directory
		err = s.recordEnrollment(ctx, identity, current.Revision)
	case pki.RoleHardware, pki.RoleAgent:
		err = s.recordEnrollment(ctx, identity, identity.Generation)
	}
	if err != nil {
		return nil, err
	}
	enrollment.CertificatePem, err = current.IssueCertificate(identity, join.Hosts, request.PublicKey)
	return enrollment, err
}

// checkJoinToken fails if the token's node was revoked after the token was created.
func checkJoinToken(current directory.Directory, claims *auth.Claims) error {
	if join := claims.Join; current.RevokedNodes[join.Identity.String()] > join.Revision {
		return status.Errorf(codes.Unauthenticated, "join token %s precedes the revocation of %s or the cluster's upgrade; create another one", claims.ID, join.Identity)
	}
	return nil
}

func newGrant(current *directory.View) *enrollpb.Enrollment {
	return &enrollpb.Enrollment{
		AuthoritiesPem: current.JoinAuthoritiesPEM(), ServerAddresses: current.ListServerAddresses(),
		TokenPublicKey: current.DeriveTokenPublicKey(), RevokedNodes: current.RevokedNodes, RevocationsMac: current.SignRevocations(),
	}
}

// adoptRevocations repeats the revocations that a node knows, and that a restore has lost.
func (s *enrollService) adoptRevocations(ctx context.Context, request *enrollpb.RenewRequest) error {
	if len(s.loadView().ListLostRevocations(request.RevokedNodes, request.RevocationsMac)) == 0 {
		return nil
	}
	_, err := s.updateDirectory(ctx, nil, func(edited directory.Directory) error {
		maps.Copy(edited.RevokedNodes, edited.ListLostRevocations(request.RevokedNodes, request.RevocationsMac))
		return nil
	})
	return err
}

// Renew first reads the directory from shard 0: a stale copy could turn a rotation back, or outlive a revocation.
// A renewed certificate keeps its generation, so it does not outlive a revocation that another node returns later.
func (s *enrollService) Renew(ctx context.Context, request *enrollpb.RenewRequest) (*enrollpb.Enrollment, error) {
	if _, err := s.readDirectory(ctx); err != nil {
		return nil, err
	}
	if err := s.adoptRevocations(ctx, request); err != nil {
		return nil, err
	}
	current, origin, certificate := s.loadView(), getCaller(ctx), getCallerCertificate(ctx)
	if err := s.checkValidity(origin); err != nil {
		return nil, err
	}
	// The connection of a retired authority is closed only once this server has updated its own credentials.
	if err := pki.VerifyCertificate(certificate, current.JoinAuthoritiesPEM()); err != nil {
		return nil, status.Errorf(codes.Unauthenticated, "the certificate of %s is no longer trusted: %v", origin.node, err)
	}
	isSigned, err := current.HasSigned(certificate)
	if err != nil {
		return nil, err
	}
	if origin.role == roleHardware {
		// The node may have joined under an earlier release, or have its credentials from `cluster init`.
		if err := s.recordEnrollment(ctx, *origin.node, origin.node.Generation); err != nil {
			return nil, err
		}
	}
	enrollment := newGrant(current)
	s.renewals.record(*origin.node, current, isSigned && request.AuthoritiesPem == enrollment.AuthoritiesPem)
	if !isSigned || pki.IsRenewalDue(certificate, s.readLedgerTime()) {
		enrollment.CertificatePem, err = current.IssueCertificate(*origin.node, pki.ListHosts(certificate), request.PublicKey)
		if err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "public_key is invalid: %v", err)
		}
	}
	return enrollment, nil
}

// getCallerCertificate returns the certificate of a caller that is a node.
func getCallerCertificate(ctx context.Context) *x509.Certificate {
	origin, _ := peer.FromContext(ctx)
	return origin.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0]
}

// renewOwnCredentials does for this server, from its own directory, what Renew does for other nodes.
func (s *Server) renewOwnCredentials(context.Context) {
	current := s.loadView()
	if err := s.updateOwnBundle(current); err != nil {
		s.logger.Error("credentials not renewed", "error", err)
		return
	}
	s.renewals.record(s.credentials.Identity(), current, true)
}

func (s *Server) updateOwnBundle(current *directory.View) error {
	identity, certificate, bundle := s.credentials.Identity(), s.credentials.Certificate(), s.credentials.Bundle()
	isSigned, err := current.HasSigned(certificate)
	isCurrent := isSigned && !pki.IsRenewalDue(certificate, s.readLedgerTime()) && bundle.AuthoritiesPEM == current.JoinAuthoritiesPEM()
	if err != nil || isCurrent || current.IsRevoked(identity) {
		return err
	}
	bundle, err = current.IssueBundle(identity, pki.ListHosts(certificate))
	if err != nil {
		return err
	}
	return s.credentials.Update(bundle)
}
