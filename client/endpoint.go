package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
)

const (
	// LeaderTrailer is the response trailer in which a server that is not the
	// leader of a one-shard cluster gives the leader's host:port.
	LeaderTrailer = "umbra-leader"
	// ForwardedTrailer is the same in a cluster of several shards, for the leader
	// of the request's home shard. It means that TaskService/GetRoutes is worth a call.
	ForwardedTrailer = "umbra-forwarded"
	// quarantinePeriod is the time for which a failed endpoint is a last choice.
	quarantinePeriod = 5 * time.Second
	// maxPublicationLatency leaves a publication that a silent server holds time to commit through another.
	maxPublicationLatency = time.Second
	// trialInterval spaces the attempts that find out whether an outage has ended.
	trialInterval = 50 * time.Millisecond
	// With creditsPerAnswer above 1, a backlog of calls drains at a rate that grows exponentially.
	creditsPerAnswer = 2
	maxResendCredits = 256
	maxMessageBytes  = 64 << 20
	windowBytes      = 4 << 20
	targetPrefix     = "passthrough:///"
)

// endpoint is one server. Its times are offsets from endpointPool.epoch.
type endpoint struct {
	address    string
	connection *grpc.ClientConn
	answeredAt atomic.Int64
	failedAt   atomic.Int64
}

// endpointPool keeps a connection to every server, so that a failover needs no
// handshake, and sends the calls that have no route to one of them until it fails.
type endpointPool struct {
	endpoints []*endpoint
	preferred atomic.Pointer[endpoint]
	// routes is nil until a server has hinted at several shards, or a SubmitStream has opened.
	routes atomic.Pointer[routeTable]
	// lastStallAt is the last time at which a call had to resend after stallTimeout.
	lastStallAt       atomic.Int64
	lastTrialAt       atomic.Int64
	lastShardAnswerAt atomic.Int64
	stalledCallCount  atomic.Int64
	// latency is a moving average over the answered calls, in nanoseconds.
	latency       atomic.Int64
	resendCredits chan struct{}
	// publicationLatency follows the fastest recent publications, and so the round trip of a publisher's ground link.
	publicationLatency atomic.Int64
	// epoch lies one quarantinePeriod in the past, so a zero time is long ago.
	epoch time.Time
	// stopRefresh ends the refresh of the revocation lists.
	stopRefresh context.CancelFunc
}

// NewDialOptions returns the options that every connection to a server uses: a
// short reconnect delay, keepalives, and fixed flow-control windows, which
// spare the pings that estimate the bandwidth.
func NewDialOptions(tlsConfig *tls.Config) []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithInitialWindowSize(windowBytes),
		grpc.WithInitialConnWindowSize(4 * windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
		grpc.WithIdleTimeout(0),
	}
}

func newEndpointPool(addresses []string, tlsConfig *tls.Config, extraOptions []grpc.DialOption) (*endpointPool, error) {
	pool := &endpointPool{epoch: time.Now().Add(-quarantinePeriod)}
	pool.resendCredits = make(chan struct{}, maxResendCredits)
	pool.addResendCredits(maxResendCredits)
	pool.latency.Store(int64(maxSilenceTimeout / 4))
	options := append(NewDialOptions(tlsConfig), extraOptions...)
	releases := newReleaseChecker(len(addresses))
	options = append(options, grpc.WithChainUnaryInterceptor(releases.interceptCall), grpc.WithChainStreamInterceptor(releases.interceptStream))
	ctx, cancel := context.WithCancel(context.Background())
	pool.stopRefresh = cancel
	// Only another server can report a revocation.
	var revocations *revocationChecker
	if len(addresses) > 1 {
		revocations = newRevocationChecker()
		options = append(options, grpc.WithPerRPCCredentials(revocations))
	}
	for _, address := range addresses {
		connection, err := grpc.NewClient(targetPrefix+address, options...)
		if err != nil {
			return nil, errors.Join(err, pool.close())
		}
		connection.Connect()
		pool.endpoints = append(pool.endpoints, &endpoint{address: address, connection: connection})
	}
	if revocations != nil {
		go revocations.refreshLists(ctx, pool.endpoints)
	}
	pool.preferred.Store(pool.endpoints[rand.IntN(len(pool.endpoints))])
	return pool, nil
}

func (p *endpointPool) close() error {
	p.stopRefresh()
	var errs []error
	for _, server := range p.endpoints {
		errs = append(errs, server.connection.Close())
	}
	return errors.Join(errs...)
}

func (p *endpointPool) readClock() int64 { return int64(time.Since(p.epoch)) }

// recordLatency notes the answer to the call that began at startTime. It may lose a concurrent sample.
func (p *endpointPool) recordLatency(startTime int64) {
	latency, sample := p.latency.Load(), min(p.readClock()-startTime, int64(maxSilenceTimeout))
	p.latency.Store(latency + (sample-latency)/8)
}

// recordPublicationLatency is recordLatency for publicationLatency.
func (p *endpointPool) recordPublicationLatency(startTime int64) {
	latency, sample := p.publicationLatency.Load(), min(p.readClock()-startTime, int64(maxPublicationLatency))
	p.publicationLatency.Store(min(sample, latency+(sample-latency)/4))
}

func (p *endpointPool) computeSilenceTimeout() time.Duration {
	return min(minSilenceTimeout+4*time.Duration(p.latency.Load()), maxSilenceTimeout)
}

func (p *endpointPool) isStalledSince(startTime int64) bool {
	return p.readClock()-startTime >= int64(stallTimeout)
}

// checkCongestion notes a resend of the call that began at startTime, and reports whether any recent one was of a stalled call.
func (p *endpointPool) checkCongestion(startTime int64) bool {
	if p.isStalledSince(startTime) {
		p.lastStallAt.Store(p.readClock())
	}
	return !p.isStalledSince(p.lastStallAt.Load()) || p.isStalledSince(p.getLastAnswerTime())
}

func (p *endpointPool) getLastAnswerTime() (answeredAt int64) {
	for _, server := range p.endpoints {
		answeredAt = max(answeredAt, server.answeredAt.Load())
	}
	return answeredAt
}

func (p *endpointPool) addResendCredits(count int) {
	for range count {
		select {
		case p.resendCredits <- struct{}{}:
		default:
		}
	}
}

// admitTrial reports whether trialInterval has passed since it last returned true.
func (p *endpointPool) admitTrial() bool {
	now, last := p.readClock(), p.lastTrialAt.Load()
	return now-last >= int64(trialInterval) && p.lastTrialAt.CompareAndSwap(last, now)
}

// selectEndpoint returns the preferred endpoint, or if that is in excluded the
// other one that failed longest ago. It returns nil if all are excluded.
func (p *endpointPool) selectEndpoint(excluded []*endpoint) *endpoint {
	if preferred := p.preferred.Load(); !slices.Contains(excluded, preferred) {
		return preferred
	}
	var selected *endpoint
	// A random start spreads the clients of a failed server over the others.
	start := rand.IntN(len(p.endpoints))
	for offset := range p.endpoints {
		candidate := p.endpoints[(start+offset)%len(p.endpoints)]
		if !slices.Contains(excluded, candidate) && (selected == nil || candidate.failedAt.Load() < selected.failedAt.Load()) {
			selected = candidate
		}
	}
	return selected
}

// recordFailure prefers another endpoint, unless another call has already replaced failed.
func (p *endpointPool) recordFailure(failed *endpoint) {
	failed.failedAt.Store(p.readClock())
	if next := p.selectEndpoint([]*endpoint{failed}); next != nil {
		p.preferred.CompareAndSwap(failed, next)
	}
}

// recordAnswer follows the leader hint in trailer, unless that leader recently failed this client.
func (p *endpointPool) recordAnswer(answering *endpoint, trailer metadata.MD) {
	now := p.readClock()
	answering.answeredAt.Store(now)
	// A leader that was only slow must get its calls back, since forwarding them doubles their cost.
	answering.failedAt.Store(0)
	p.addResendCredits(creditsPerAnswer)
	for _, server := range p.endpoints {
		if slices.Contains(trailer[LeaderTrailer], server.address) && now-server.failedAt.Load() >= int64(quarantinePeriod) {
			p.preferred.Store(server)
		}
	}
}
