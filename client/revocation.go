package client

import (
	"context"
	"crypto/x509/pkix"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	revocationRefreshInterval = 10 * time.Second
	// revocationTimeout bounds the wait for one server's list, and so the delay of the first call when a majority is silent.
	revocationTimeout = time.Second
	// minorityTimeout is how long the first call waits for the other servers once a majority has answered.
	minorityTimeout = 100 * time.Millisecond
)

// DirectoryRevisionHeader is the request header with the highest revision of the directory that the client's servers report.
// A server that was rolled back to when it was a shard's only replica refuses the call, which it would otherwise decide alone.
const DirectoryRevisionHeader = "umbra-directory-revision"

// directoryReport is one server's ListRevokedServersResponse.DirectoryRevision.
type directoryReport struct {
	reporter serverIdentity
	revision uint64
}

// serverIdentity is what a server's certificate asserts.
type serverIdentity struct {
	name       string
	generation uint64
}

func readServerIdentity(info credentials.AuthInfo) serverIdentity {
	var subject pkix.Name
	if tlsInfo, isTLS := info.(credentials.TLSInfo); isTLS && len(tlsInfo.State.PeerCertificates) > 0 {
		subject = tlsInfo.State.PeerCertificates[0].Subject
	}
	generation, _ := strconv.ParseUint(subject.SerialNumber, 10, 64) // Absent is generation 0.
	return serverIdentity{subject.CommonName, generation}
}

// revocationLists holds each server's ListRevokedServersResponse.MinGenerations. It is immutable.
type revocationLists map[serverIdentity]map[string]uint64

// listReporters returns the names of the servers that list server as revoked, each with its identity.
func (l revocationLists) listReporters(server serverIdentity) map[string]serverIdentity {
	reporters := map[string]serverIdentity{}
	for reporter, minGenerations := range l {
		if server.generation < minGenerations[server.name] {
			reporters[reporter.name] = reporter
		}
	}
	return reporters
}

// isRevoked believes one report, since the other servers may be down or behind.
// A revoked server may list the valid ones in turn, so a report is void if more
// servers list its reporter than its subject.
func (l revocationLists) isRevoked(server serverIdentity) bool {
	reporters := l.listReporters(server)
	for _, reporter := range reporters {
		if len(l.listReporters(reporter)) <= len(reporters) {
			return true
		}
	}
	return false
}

// revocationChecker fails every call to a revoked server before its token or
// request is sent. It implements credentials.PerRPCCredentials, the only hook
// that gRPC calls between the choice of a connection and a call's headers.
type revocationChecker struct {
	// ready is closed once the first lists have arrived or timed out.
	ready chan struct{}
	mutex sync.Mutex
	// lists omits the empty ones, and is nil if all are.
	lists atomic.Pointer[revocationLists]
	// reports has revision 0 for a server that did not answer its last request, since a forced recovery may have discarded its directory.
	reports map[*endpoint]directoryReport
	// headers has DirectoryRevisionHeader. Its map is immutable.
	headers atomic.Pointer[map[string]string]
}

func newRevocationChecker() *revocationChecker {
	checker := &revocationChecker{ready: make(chan struct{}), reports: map[*endpoint]directoryReport{}}
	checker.headers.Store(new(map[string]string))
	return checker
}

func (r *revocationChecker) RequireTransportSecurity() bool { return false }

func (r *revocationChecker) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	request, _ := credentials.RequestInfoFromContext(ctx)
	if request.Method == umbrav1.ClusterService_ListRevokedServers_FullMethodName {
		return nil, nil
	}
	if err := r.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	if lists := r.lists.Load(); lists != nil {
		if server := readServerIdentity(request.AuthInfo); lists.isRevoked(server) {
			return nil, status.Errorf(codes.Unavailable, "the certificate of server/%s is revoked", server.name)
		}
	}
	return *r.headers.Load(), nil
}

func (r *revocationChecker) waitUntilReady(ctx context.Context) error {
	select {
	case <-r.ready: // Unlike the select below, this takes no lock that all calls share.
		return nil
	default:
	}
	select {
	case <-r.ready:
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// refreshLists asks every endpoint for its list, repeatedly, until ctx ends. It asks again sooner if no majority answered.
func (r *revocationChecker) refreshLists(ctx context.Context, endpoints []*endpoint) {
	markReady := sync.OnceFunc(func() { close(r.ready) })
	majorityCount := int64(len(endpoints)/2 + 1)
	for {
		var answerCount atomic.Int64
		var calls sync.WaitGroup
		for _, server := range endpoints {
			calls.Go(func() {
				if r.fetchList(ctx, server) && answerCount.Add(1) == majorityCount {
					time.AfterFunc(minorityTimeout, markReady)
				}
			})
		}
		calls.Wait()
		markReady()
		delay := revocationRefreshInterval
		if answerCount.Load() < majorityCount {
			delay = revocationTimeout
		}
		if !wait.Sleep(ctx, delay) {
			return
		}
	}
}

// fetchList reports whether the server answered.
func (r *revocationChecker) fetchList(ctx context.Context, server *endpoint) bool {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	var answering peer.Peer
	response, err := umbrav1.NewClusterServiceClient(server.connection).ListRevokedServers(ctx, &umbrav1.ListRevokedServersRequest{}, grpc.Peer(&answering))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(response.GetMinGenerations()) > 0 {
		lists := revocationLists{}
		if previous := r.lists.Load(); previous != nil {
			maps.Copy(lists, *previous)
		}
		lists[readServerIdentity(answering.AuthInfo)] = response.MinGenerations
		r.lists.Store(&lists)
	}
	r.reports[server] = directoryReport{readServerIdentity(answering.AuthInfo), response.GetDirectoryRevision()}
	r.updateHeaders()
	return err == nil
}

// updateHeaders requires mutex.
func (r *revocationChecker) updateHeaders() {
	var revision uint64
	lists := r.lists.Load()
	for _, report := range r.reports {
		if lists == nil || !lists.isRevoked(report.reporter) {
			revision = max(revision, report.revision)
		}
	}
	r.headers.Store(&map[string]string{DirectoryRevisionHeader: strconv.FormatUint(revision, 10)})
}
