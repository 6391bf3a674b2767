package server

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/router"
)

// roleSet is a set of kinds of caller.
type roleSet uint16

const (
	roleAnonymous roleSet = 1 << iota
	roleTenant
	roleApprover
	rolePublisher
	roleOperator
	roleMonitor
	roleJoin
	roleServer
	roleAgent
	roleHardware

	taskWriters = roleTenant | roleOperator
	taskReaders = roleTenant | roleApprover | roleOperator
	everyone    = ^roleSet(0)
)

// allowedRoles lists who may call each method. A key that ends in "/" covers a
// service's other methods. Nobody may call a method that the table omits.
var allowedRoles = map[string]roleSet{
	"/umbra.v1.TaskService/SubmitTask":          taskWriters,
	"/umbra.v1.TaskService/SubmitTasks":         taskWriters,
	"/umbra.v1.TaskService/SubmitTaskBatch":     taskWriters,
	"/umbra.v1.TaskService/PlanTask":            taskWriters,
	"/umbra.v1.TaskService/CancelTask":          taskWriters,
	"/umbra.v1.TaskService/SubmitTaskArray":     taskWriters,
	"/umbra.v1.TaskService/LockTaskArrays":      taskWriters,
	"/umbra.v1.TaskService/CancelTasks":         taskWriters,
	"/umbra.v1.TaskService/UpdateTask":          taskWriters,
	"/umbra.v1.TaskService/RequeueTask":         taskWriters,
	"/umbra.v1.TaskService/GetTask":             taskReaders,
	"/umbra.v1.TaskService/ExplainTask":         taskReaders,
	"/umbra.v1.TaskService/ListDecisions":       taskReaders,
	"/umbra.v1.TaskService/ListTasks":           taskReaders,
	"/umbra.v1.TaskService/WatchTasks":          taskReaders,
	"/umbra.v1.TaskService/GetRoutes":           taskReaders,
	"/umbra.v1.TaskService/ApproveTask":         roleApprover | roleOperator,
	"/umbra.v1.PlatformService/":                taskReaders,
	"/umbra.v1.ArtifactService/":                taskWriters,
	"/umbra.v1.ScheduleService/":                taskWriters,
	"/umbra.v1.WebhookService/":                 taskWriters,
	"/umbra.v1.OutputService/":                  taskWriters,
	"/umbra.v1.TenantService/GetTenant":         taskWriters,
	"/umbra.v1.TenantService/GetRunDefaults":    taskWriters,
	"/umbra.v1.TenantService/UpdateRunDefaults": taskWriters,
	"/umbra.v1.TenantService/":                  roleOperator,
	"/umbra.v1.TokenService/GetIdentity":        taskReaders | rolePublisher | roleMonitor,
	"/umbra.v1.TokenService/":                   roleOperator,
	"/umbra.v1.FleetService/":                   roleOperator,
	"/umbra.v1.PolicyService/":                  roleOperator,
	"/umbra.v1.ClusterService/":                 roleOperator,
	"/umbra.v1.BackupService/":                  roleOperator,
	"/umbra.v1.TelemetryService/":               rolePublisher | roleOperator | roleHardware,

	"/umbra.enroll.EnrollService/Join":  roleJoin,
	"/umbra.enroll.EnrollService/Renew": roleAgent | roleHardware,
	"/umbra.agent.AgentService/":        roleAgent,
	"/umbra.agent.InputService/":        roleAgent,
	"/umbra.shard.PeerService/":         roleServer,
	"/umbra.backup.SnapshotService/":    roleServer,
	"/umbra.server.ControlService/":     roleServer,

	"/umbra.v1.ClusterService/ListRevokedServers": everyone,
	"/grpc.health.v1.Health/":                     everyone,
	"/grpc.reflection.v1.ServerReflection/":       everyone,
	"/grpc.reflection.v1alpha.ServerReflection/":  everyone,
}

var (
	tokenRoles = map[auth.Role]roleSet{
		auth.RoleTenant: roleTenant, auth.RoleApprover: roleApprover, auth.RolePublisher: rolePublisher,
		auth.RoleOperator: roleOperator, auth.RoleMonitor: roleMonitor, auth.RoleJoin: roleJoin,
	}
	nodeRoles = map[pki.Role]roleSet{pki.RoleServer: roleServer, pki.RoleAgent: roleAgent, pki.RoleHardware: roleHardware}
)

// caller is the authenticated origin of a call: a token's holder, a node, or neither.
type caller struct {
	role   roleSet
	method string
	claims *auth.Claims
	node   *pki.Identity
	// relay is the server that relays the session of node, or nil.
	relay *pki.Identity
}

type callerKey struct{}

// getCaller returns the caller of a handler.
func getCaller(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// authorizeCall authenticates the call of ctx, and checks it against allowedRoles.
func (s *Server) authorizeCall(ctx context.Context, method string) (*caller, error) {
	allowed, isListed := allowedRoles[method]
	if !isListed {
		allowed = allowedRoles[method[:strings.LastIndexByte(method, '/')+1]]
	}
	origin := &caller{role: roleAnonymous, method: method}
	if allowed == everyone {
		return origin, nil
	}
	if headers := metadata.ValueFromIncomingContext(ctx, "authorization"); len(headers) > 0 {
		claims, err := s.verifyBearer(ctx, headers[0])
		if err != nil {
			return nil, err
		}
		origin.role, origin.claims = tokenRoles[claims.Role], claims
	} else if identity, isNode := pki.GetCallerIdentity(ctx); isNode {
		origin.role, origin.node = nodeRoles[identity.Role], &identity
	} else {
		return nil, errNoToken
	}
	if err := s.checkValidity(origin); err != nil {
		return nil, err
	}
	if err := s.resolveDelegation(ctx, origin); err != nil {
		return nil, err
	}
	if origin.role&allowed == 0 {
		return nil, status.Errorf(codes.PermissionDenied, "the role %s may not call %s", origin.describeRole(), method[1:])
	}
	if err := s.checkCallerDirectory(ctx); err != nil {
		return nil, err
	}
	return origin, nil
}

var errNoToken = status.Error(codes.Unauthenticated, "the request needs the header 'Authorization: Bearer TOKEN'")

// verifyBearer checks the signature and the expiry of the token in an Authorization header.
func (s *Server) verifyBearer(ctx context.Context, header string) (*auth.Claims, error) {
	token, ok := auth.ExtractBearerToken(header)
	if !ok {
		return nil, errNoToken
	}
	claims, err := s.verifier.VerifyToken(token, s.readLedgerTime())
	if err != nil && s.namesLaterKey(token) {
		if err := s.readLaterKey(ctx); err != nil {
			return nil, err
		}
		claims, err = s.verifier.VerifyToken(token, s.readLedgerTime())
	}
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	return claims, nil
}

// checkValidity fails once the caller's token or certificate is revoked, or its token has expired.
func (s *Server) checkValidity(origin *caller) error {
	if origin.node != nil && s.loadView().IsRevoked(*origin.node) {
		return status.Errorf(codes.Unauthenticated, "the certificate of %s is revoked", origin.node)
	}
	if origin.relay != nil {
		return s.checkValidity(&caller{role: roleServer, node: origin.relay})
	}
	if claims := origin.claims; claims != nil {
		if current := s.loadView(); isTokenRevoked(current, claims.ID, claims.KeyGeneration) || current.PredatesRestore(claims) {
			return status.Errorf(codes.Unauthenticated, "token %s is revoked", claims.ID)
		}
		if claims.ExpiresAt != nil && !s.readLedgerTime().Before(claims.ExpiresAt.Time) {
			return status.Errorf(codes.Unauthenticated, "token %s has expired", claims.ID)
		}
	}
	return nil
}

func isTokenRevoked(v *directory.View, id string, keyGeneration uint32) bool {
	_, isListed := v.RevokedTokens[id]
	return isListed || !v.AcceptsTokenKey(keyGeneration)
}

func (c *caller) describeRole() string {
	if c.node != nil {
		return string(c.node.Role)
	}
	return string(c.claims.Role)
}

// restrictTenant returns the tenant that a request selects: a tenant's own, or
// the one that another role names in field. Empty means every tenant.
func (c *caller) restrictTenant(field, named string) (string, error) {
	if c.role != roleTenant {
		var checker convert.Checker
		checker.CheckLength(field, named, convert.MaxIdentifierBytes)
		return named, checker.Err()
	}
	if named != "" && named != c.claims.Tenant {
		return "", status.Errorf(codes.PermissionDenied, "the token is for the tenant %q, and %s names %.256q", c.claims.Tenant, field, named)
	}
	return c.claims.Tenant, nil
}

// resolveTenant is restrictTenant for a request that needs one tenant.
func (c *caller) resolveTenant(named string) (string, error) {
	tenant, err := c.restrictTenant("tenant", named)
	if err == nil && tenant == "" {
		err = status.Errorf(codes.InvalidArgument, "tenant is required with a token of the role %s", c.describeRole())
	}
	return tenant, err
}

// resolveTaskKey validates the tenant and request_id fields of a request.
func (c *caller) resolveTaskKey(namedTenant, requestID string) (*ledgerpb.TaskKey, error) {
	tenant, err := c.resolveTenant(namedTenant)
	if err != nil {
		return nil, err
	}
	var checker convert.Checker
	checker.CheckIdentifier("request_id", requestID)
	return &ledgerpb.TaskKey{Tenant: tenant, RequestId: requestID}, checker.Err()
}

// authorizeAgent lets an agent act only for the cells in its certificate.
func (s *Server) authorizeAgent(ctx context.Context, cell, platform string, previousShard *router.PreviousShard) (uint32, error) {
	if node := getCaller(ctx).node; cell != "" && !node.HasCell(cell) {
		return 0, status.Errorf(codes.PermissionDenied, "the certificate of %s does not name the cell %.70q", node, cell)
	}
	s.renewals.recordContact(*getCaller(ctx).node)
	var checker convert.Checker
	checker.CheckName("platform", platform)
	if checker.Err() != nil {
		return 0, checker.Err()
	}
	if err := s.platforms.chargeNewPlatform(ctx, *getCaller(ctx).node, platform); err != nil {
		return 0, err
	}
	if previousShard != nil {
		if err := s.platforms.restorePlatform(ctx, platform, *previousShard); err != nil {
			return 0, err
		}
		if cell != "" {
			if err := s.platforms.checkPlatformHasNotMoved(ctx, platform, *previousShard); err != nil {
				return 0, err
			}
		}
	} else if _, isKnown := s.loadView().Platforms[platform]; !isKnown {
		if err := s.platforms.checkPlatformIsNew(ctx, platform); err != nil {
			return 0, err
		}
	}
	current, err := s.platforms.locatePlatforms(ctx, []string{platform})
	if err != nil {
		return 0, err
	}
	if previousShard != nil {
		err = s.platforms.checkPlatformWasReleased(ctx, platform, previousShard.Ledger)
	}
	return current.Platforms[platform], err
}
