package server

import (
	"cmp"
	"context"
	"encoding/base32"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

const (
	// tokenKeyPrefix precedes a token's ID. The value is its TokenInfo.
	tokenKeyPrefix = "token/"
	// tokenIDAlphabet lists the first characters of an ID, each of which is one page of ListTokens.
	tokenIDAlphabet     = "234567abcdefghijklmnopqrstuvwxyz"
	maxTokenLifetime    = 10 * convert.MaxDuration
	maxRevokedTokens    = 100_000
	maxIDsPerRevocation = 10_000
	// maxConcurrentTokenReads lets the reads of one revocation share their round trips.
	maxConcurrentTokenReads = 64
)

var (
	tokenIDPattern = regexp.MustCompile(`^[` + tokenIDAlphabet + `]{16}$`)
	apiRoles       = map[auth.Role]umbrav1.Role{
		auth.RoleTenant: umbrav1.Role_ROLE_TENANT, auth.RoleApprover: umbrav1.Role_ROLE_APPROVER,
		auth.RolePublisher: umbrav1.Role_ROLE_PUBLISHER, auth.RoleOperator: umbrav1.Role_ROLE_OPERATOR, auth.RoleMonitor: umbrav1.Role_ROLE_MONITOR,
	}
)

// tokenService continues in token_keys.go.
type tokenService struct {
	umbrav1.UnimplementedTokenServiceServer
	*directoryCache
	*ledgerClock
}

func describeToken(claims *auth.Claims) *umbrav1.TokenInfo {
	info := &umbrav1.TokenInfo{Id: claims.ID, Role: apiRoles[claims.Role], Name: claims.Subject, Tenant: claims.Tenant, CreatedAt: timestamppb.New(claims.IssuedAt.Time), KeyGeneration: claims.KeyGeneration}
	if claims.ExpiresAt != nil {
		info.ExpiresAt = timestamppb.New(claims.ExpiresAt.Time)
	}
	return info
}

// addStatus sets the fields of info that change after the token is signed.
func (s *tokenService) addStatus(info *umbrav1.TokenInfo) *umbrav1.TokenInfo {
	current := s.loadView()
	isExpired := info.ExpiresAt != nil && !s.readLedgerTime().Before(info.ExpiresAt.AsTime())
	info.Revoked = isTokenRevoked(current, info.Id, info.KeyGeneration)
	info.Retiring = !info.Revoked && !isExpired && info.KeyGeneration < current.TokenKeyGeneration
	return info
}

func (s *tokenService) GetIdentity(ctx context.Context, _ *umbrav1.GetIdentityRequest) (*umbrav1.GetIdentityResponse, error) {
	return &umbrav1.GetIdentityResponse{Info: s.addStatus(describeToken(getCaller(ctx).claims))}, nil
}

func (s *tokenService) CreateToken(ctx context.Context, request *umbrav1.CreateTokenRequest) (*umbrav1.CreateTokenResponse, error) {
	var checker convert.Checker
	var role auth.Role
	for candidate, apiRole := range apiRoles {
		if apiRole == request.Role {
			role = candidate
		}
	}
	switch {
	case role == "":
		checker.Fail("role", "must be tenant, approver, publisher, operator or monitor")
	case role == auth.RoleTenant:
		checker.CheckIdentifier("tenant", request.Tenant)
	case request.Tenant != "":
		checker.Fail("tenant", "is only for the role tenant")
	}
	checker.CheckLength("name", request.Name, convert.MaxIdentifierBytes)
	lifetime := time.Duration(checker.ConvertDuration("lifetime", request.Lifetime, maxTokenLifetime)) * time.Millisecond
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	// A stale copy of the directory could sign with a retired key.
	if _, err := s.readDirectory(ctx); err != nil {
		return nil, err
	}
	claims := auth.NewClaims(role, cmp.Or(request.Name, request.Tenant, string(role)), request.Tenant, s.readLedgerTime(), lifetime)
	claims.ID = deriveTokenID(ctx, fmt.Sprintf("%s %q %q %v", role, claims.Subject, claims.Tenant, lifetime))
	return s.issueToken(ctx, claims)
}

// deriveTokenID returns the same ID for all attempts of the call that creates the described token.
func deriveTokenID(ctx context.Context, description string) string {
	digest := hashCall(ctx, description)
	return base32.NewEncoding(tokenIDAlphabet).EncodeToString(digest[:10])
}

// issueToken records and signs claims. If an earlier attempt has recorded claims.ID, it signs that token again.
func (s *tokenService) issueToken(ctx context.Context, claims *auth.Claims) (*umbrav1.CreateTokenResponse, error) {
	current := s.loadView()
	claims.KeyGeneration = current.TokenKeyGeneration
	info := describeToken(claims)
	audit := getCaller(ctx).newAuditRecord(string(claims.Role) + " " + claims.Subject + ", token " + claims.ID)
	if err := s.shards.UpdateSetting(ctx, 0, audit, tokenKeyPrefix+claims.ID, func(value []byte) ([]byte, error) {
		if len(value) == 0 {
			return proto.Marshal(info)
		}
		return value, proto.Unmarshal(value, info)
	}); err != nil {
		return nil, err
	}
	if info.KeyGeneration != claims.KeyGeneration {
		return nil, status.Errorf(codes.AlreadyExists, "an earlier attempt of this call created token %s with another token key; make a new call", claims.ID)
	}
	claims.IssuedAt.Time = info.CreatedAt.AsTime()
	if claims.ExpiresAt != nil {
		claims.ExpiresAt.Time = info.ExpiresAt.AsTime()
	}
	token, err := current.SignToken(claims)
	return &umbrav1.CreateTokenResponse{Token: token, Info: info}, err
}

func (s *tokenService) ListTokens(ctx context.Context, request *umbrav1.ListTokensRequest) (*umbrav1.ListTokensResponse, error) {
	index := strings.Index(tokenIDAlphabet, request.PageToken)
	if index < 0 {
		return nil, status.Error(codes.InvalidArgument, "page_token is not the next_page_token of an earlier response")
	}
	response := &umbrav1.ListTokensResponse{}
	for ; index < len(tokenIDAlphabet); index++ {
		if len(response.Tokens) >= shardclient.MaxPageSize {
			response.NextPageToken = tokenIDAlphabet[index : index+1]
			break
		}
		settings, err := s.shards.ListSettings(ctx, tokenKeyPrefix+tokenIDAlphabet[index:index+1])
		if err != nil {
			return nil, err
		}
		for _, setting := range settings {
			info := &umbrav1.TokenInfo{}
			if err := proto.Unmarshal(setting.Value, info); err != nil {
				return nil, err
			}
			if request.Tenant == "" || request.Tenant == info.Tenant {
				response.Tokens = append(response.Tokens, s.addStatus(info))
			}
		}
	}
	return response, nil
}

func (s *tokenService) RevokeToken(ctx context.Context, request *umbrav1.RevokeTokenRequest) (*umbrav1.RevokeTokenResponse, error) {
	ids := request.Ids
	if request.Id != "" || len(ids) == 0 {
		ids = append(ids, request.Id)
	}
	var checker convert.Checker
	checker.CheckCount("ids", len(ids), maxIDsPerRevocation)
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	expiries := make([]int64, len(ids))
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentTokenReads)
	for index, id := range ids {
		reads.Go(func() (err error) {
			expiries[index], err = s.readTokenExpiry(readCtx, id, request.Force)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	_, err := s.updateDirectory(ctx, newOperatorAudit(ctx, strings.Join(ids, ",")), func(edited directory.Directory) error {
		// A revocation outlasts its token's expiry by a day, for a server whose clock is behind.
		forgetBefore := s.readLedgerTime().Add(-24 * time.Hour).Unix()
		maps.DeleteFunc(edited.RevokedTokens, func(_ string, expiresAt int64) bool { return expiresAt != 0 && expiresAt < forgetBefore })
		for index, id := range ids {
			edited.RevokedTokens[id] = expiries[index]
		}
		if len(edited.RevokedTokens) > maxRevokedTokens {
			return status.Errorf(codes.FailedPrecondition, "the cluster would have more than %d revoked, unexpired tokens; rotate the token key", maxRevokedTokens)
		}
		return nil
	})
	return &umbrav1.RevokeTokenResponse{}, err
}

// readTokenExpiry returns a token's expiry in Unix seconds, or 0. Unless isForced,
// it refuses an unknown ID, because revoking a mistyped one would leave the token valid.
func (s *tokenService) readTokenExpiry(ctx context.Context, id string, isForced bool) (int64, error) {
	if !tokenIDPattern.MatchString(id) {
		return 0, status.Errorf(codes.InvalidArgument, "id is %.40q, expected the 16 characters of a token's ID", id)
	}
	setting, err := s.shards.ReadSetting(ctx, 0, tokenKeyPrefix+id)
	info := &umbrav1.TokenInfo{}
	if err := cmp.Or(err, proto.Unmarshal(setting.Value, info)); err != nil {
		return 0, err
	}
	if setting.Revision == 0 && !isForced && id != getCaller(ctx).claims.ID {
		if join, err := s.shards.ReadSetting(ctx, 0, ledger.JoinKeyPrefix+id); join.Revision == 0 {
			return 0, cmp.Or(err, status.Errorf(codes.NotFound, "the cluster has not recorded a token %s; force the revocation if it was issued offline", id))
		}
	}
	return info.ExpiresAt.GetSeconds(), nil
}

const (
	// expiredTokenRetention is how long an expired token stays listed. Each is a record in the memory of shard 0's replicas.
	expiredTokenRetention = 30 * 24 * time.Hour
	tokenSweepInterval    = time.Hour
	// joinSweepKey has the time of its own revision. That dates the records of join tokens, which have only a revision.
	joinSweepKey = "join-sweep"
)

func (s *Server) sweepTokens(ctx context.Context) {
	if !s.leadsFirstShard() {
		return
	}
	now := s.readLedgerTime()
	if err := cmp.Or(s.deleteExpiredTokens(ctx, now.Add(-expiredTokenRetention)), s.deleteExpiredJoinTokens(ctx, now)); err != nil {
		s.logger.Info("deletion of expired tokens postponed", "error", err)
	}
}

// deleteExpiredTokens deletes the records of the tokens that expired before limitTime.
func (s *Server) deleteExpiredTokens(ctx context.Context, limitTime time.Time) error {
	return s.deleteTokenRecords(ctx, tokenKeyPrefix, func(setting *ledgerpb.Setting) bool {
		info := &umbrav1.TokenInfo{}
		return proto.Unmarshal(setting.Value, info) == nil && info.ExpiresAt != nil && info.ExpiresAt.AsTime().Before(limitTime)
	})
}

// deleteExpiredJoinTokens deletes the records that precede joinSweepKey, once their tokens have been expired for expiredTokenRetention.
func (s *Server) deleteExpiredJoinTokens(ctx context.Context, now time.Time) error {
	marker, err := s.shards.ReadSetting(ctx, 0, joinSweepKey)
	var markerTime time.Time
	_ = markerTime.UnmarshalText(marker.Value) // A missing marker has the zero time, and no record precedes it.
	if err != nil || now.Sub(markerTime) < maxJoinLifetime+expiredTokenRetention {
		return err
	}
	if err := s.deleteTokenRecords(ctx, ledger.JoinKeyPrefix, func(setting *ledgerpb.Setting) bool { return setting.Revision < marker.Revision }); err != nil {
		return err
	}
	_, err = s.shards.PutSettings(ctx, 0, nil, &ledgerpb.Setting{Key: joinSweepKey, Value: now.UTC().AppendFormat(nil, time.RFC3339), Revision: marker.Revision})
	return err
}

// deleteTokenRecords deletes the settings for which isExpired holds, among those whose keys are keyPrefix and a token's ID.
func (s *Server) deleteTokenRecords(ctx context.Context, keyPrefix string, isExpired func(*ledgerpb.Setting) bool) error {
	for _, firstCharacter := range tokenIDAlphabet {
		settings, err := s.shards.ListSettings(ctx, keyPrefix+string(firstCharacter))
		if err != nil {
			return err
		}
		var deletions []*ledgerpb.Setting
		for _, setting := range settings {
			if isExpired(setting) {
				deletions = append(deletions, &ledgerpb.Setting{Key: setting.Key, Revision: setting.Revision})
			}
		}
		for chunk := range slices.Chunk(deletions, shardclient.MaxPageSize) {
			if _, err := s.shards.PutSettings(ctx, 0, nil, chunk...); err != nil {
				return err
			}
		}
	}
	return nil
}
