package client

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const (
	// The first silence timeout of a quick call is minSilenceTimeout, which ends before an election does, plus four
	// times the recent latency. maxSilenceTimeout bounds it, and is several round trips between continents.
	minSilenceTimeout = 100 * time.Millisecond
	maxSilenceTimeout = 400 * time.Millisecond
	// bulkSilenceTimeout applies to calls whose answer may be large.
	bulkSilenceTimeout = 2 * time.Second
	// administrationSilenceTimeout applies to calls that wait for other servers or for cells.
	administrationSilenceTimeout = 10 * time.Second
	// maxImmediateAttempts bounds the load that one unavailable shard puts on the servers of the others.
	maxImmediateAttempts = 3
	// Only maxStalledCalls calls keep retrying for longer than stallTimeout, which covers a failover.
	// Each holds a goroutine, so more would let one shard's outage slow a process's calls to the others.
	// The bound does not apply while no shard answers, since it would then protect nothing.
	maxStalledCalls = 4096
	stallTimeout    = 2 * time.Second
	// slowLinkBytesPerSecond sets the extra time that a large request gets.
	slowLinkBytesPerSecond = 256 << 10
)

// unaryCall makes the attempts of one call, at most one at a time on each server.
//
// A broken connection or a missing quorum moves the call to the next server at
// once. Once a few servers have failed, or after overload, it waits for a random
// time below an exponential bound.
//
// A server is silent if it has answered no call of this client for the silence
// timeout. One that answers other calls is only busy, and resending would add to
// its load. A silent server may be slow rather than gone, so its attempt stays
// alive while another server gets the call too, and the first answer wins.
//
// Resending must not keep a slow cluster overloaded. While any call, or the whole
// client, has had no answer for stallTimeout, an attempt needs either a credit,
// which answers earn, or the turn of a trial.
type unaryCall struct {
	client *Client
	pool   *endpointPool
	// shard is the request's home, or noShard.
	shard uint32
	// route, if not nil, takes the first attempt.
	route    *route
	method   string
	request  any
	response proto.Message
	// responseType is read before an attempt can write to response.
	responseType protoreflect.MessageType
	options      []grpc.CallOption

	busyServers []*endpoint
	finished    chan *attempt
	// awaited is the server of the newest attempt. It is nil while timer counts down to a retry.
	awaited        *endpoint
	timer          *time.Timer
	silenceTimeout time.Duration
	delays         backoffSequence
	failureCount   int
	lastErr        error
	startedAt      int64
	// refused is the last failed attempt that its server answered, unless that server has been unreachable since.
	refused *attempt
	// credits is pool.resendCredits while the next attempt waits for one, and otherwise nil.
	credits <-chan struct{}
	// wasAnyShardAnswering is as of startedAt.
	wasAnyShardAnswering bool
	// isStalled is true if the call is part of pool.stalledCallCount.
	isStalled bool
}

// attempt is one call to one server.
type attempt struct {
	server   *endpoint
	response proto.Message
	trailer  metadata.MD
	err      error
}

// Invoke implements grpc.ClientConnInterface, with the failover of unaryCall.
// Options that receive headers or trailers see only attempts that overlap no earlier one.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	ctx, cancelTimeout := c.applyRetryTimeout(ctx)
	defer cancelTimeout()
	if deletion, _ := request.(*umbrav1.DeleteArtifactRequest); deletion != nil && deletion.Generation == 0 {
		var err error
		if request, err = c.bindDeletion(ctx, deletion, options); err != nil {
			return err
		}
	}
	ctx, cancelAttempts := context.WithCancel(addIdempotencyKey(ctx, method))
	shard := c.findRequestShard(request)
	call := &unaryCall{
		client: c, pool: c.pool, shard: shard, route: c.pool.findRoute(shard), method: method, request: request, response: response.(proto.Message),
		responseType:         response.(proto.Message).ProtoReflect().Type(),
		options:              append([]grpc.CallOption{c.token}, options...),
		startedAt:            c.pool.readClock(),
		wasAnyShardAnswering: shard != noShard && c.pool.isAnyShardAnswering(),
		finished:             make(chan *attempt),
		silenceTimeout:       selectSilenceTimeout(method, request, c.pool.computeSilenceTimeout()),
	}
	isPublication := method == umbrav1.TelemetryService_PublishTelemetry_FullMethodName
	if isPublication {
		call.silenceTimeout += 2 * time.Duration(c.pool.publicationLatency.Load())
	}
	call.timer = time.NewTimer(call.silenceTimeout)
	defer call.timer.Stop()
	answer, err := call.awaitAnswer(ctx)
	cancelAttempts()
	if call.isStalled {
		c.pool.stalledCallCount.Add(-1)
	}
	if err == nil {
		c.pool.recordLatency(call.startedAt)
	}
	if err == nil && isPublication {
		c.pool.recordPublicationLatency(call.startedAt)
	}
	if err == nil && call.shard != noShard {
		c.pool.lastShardAnswerAt.Store(c.pool.readClock())
	}
	// The caller may reuse request and response once no attempt holds them.
	for range call.busyServers {
		<-call.finished
	}
	if err == nil && answer != call.response {
		proto.Reset(call.response)
		proto.Merge(call.response, answer)
	}
	return err
}

func (u *unaryCall) awaitAnswer(ctx context.Context) (proto.Message, error) {
	u.startAttempt(ctx)
	for {
		select {
		case ended := <-u.finished:
			u.busyServers = slices.DeleteFunc(u.busyServers, func(server *endpoint) bool { return server == ended.server })
			if code := status.Code(ended.err); code == codes.DeadlineExceeded || code == codes.Canceled {
				return nil, u.explainInterruption(ended.err)
			}
			if ended.err == nil && hasUnavailableResult(ended.response) {
				// The caller resends those requests, which must not return to a server that may be cut off from its peers.
				u.client.recordRouteFailure(u.route, ended.server)
				ended.server.answeredAt.Store(u.pool.readClock())
				u.pool.addResendCredits(creditsPerAnswer)
				return ended.response, nil
			}
			if !IsRetryable(ended.err) {
				u.route.recordAnswer(ended.server)
				u.pool.recordAnswer(ended.server, ended.trailer)
				if len(ended.trailer[ForwardedTrailer]) > 0 {
					u.client.refreshRoutes()
				}
				return ended.response, ended.err
			}
			u.scheduleRetry(ended)
		case <-u.timer.C:
			if u.awaited == nil && !u.admitWait() {
				return nil, u.lastErr
			}
			u.credits = nil
			if u.awaited == nil || u.checkSilence() {
				u.resendIfAdmitted(ctx)
			}
		case <-u.credits:
			u.credits = nil
			u.startAttempt(ctx)
		case <-ctx.Done():
			return nil, u.explainInterruption(status.FromContextError(ctx.Err()).Err())
		}
	}
}

// resendIfAdmitted starts another attempt, or sets the timer to ask again.
func (u *unaryCall) resendIfAdmitted(ctx context.Context) {
	// A first failure may be only that of the old leader.
	isLeaderless := u.awaited == nil && u.failureCount > 1 && u.pool.isLeaderless(u.shard)
	if isLeaderless {
		u.client.refreshRoutes()
	}
	if !isLeaderless && !u.pool.checkCongestion(u.startedAt) || u.pool.admitTrial() {
		u.startAttempt(ctx)
		return
	}
	u.timer.Reset(u.delays.drawDelay())
	if !isLeaderless {
		u.credits = u.pool.resendCredits
	}
}

// startAttempt does nothing if every server has an attempt in progress.
func (u *unaryCall) startAttempt(ctx context.Context) {
	started := &attempt{server: u.pool.selectEndpoint(u.busyServers), response: u.response}
	if u.route != nil && u.failureCount+len(u.busyServers) == 0 {
		started.server = u.route.server
	}
	if started.server == nil {
		return
	}
	options := append(slices.Clip(u.options), grpc.Trailer(&started.trailer))
	if len(u.busyServers) > 0 {
		started.response = u.responseType.New().Interface()
		options = append(slices.DeleteFunc(slices.Clone(u.options), isOutputOption), grpc.Trailer(&started.trailer))
	}
	if u.awaited != nil {
		u.silenceTimeout *= 2
	}
	u.awaited, u.busyServers = started.server, append(u.busyServers, started.server)
	u.timer.Reset(u.silenceTimeout)
	go func() {
		started.err = started.server.connection.Invoke(ctx, u.method, u.request, started.response, options...)
		u.finished <- started
	}()
}

func isOutputOption(option grpc.CallOption) bool {
	switch option.(type) {
	case grpc.HeaderCallOption, grpc.TrailerCallOption, grpc.PeerCallOption:
		return true
	default:
		return false
	}
}

// checkSilence reports whether the awaited server is silent, and otherwise sets the timer to look again.
func (u *unaryCall) checkSilence() bool {
	silence := time.Duration(u.pool.readClock() - u.awaited.answeredAt.Load())
	if silence < u.silenceTimeout {
		u.timer.Reset(u.silenceTimeout - silence)
		return false
	}
	u.client.recordRouteFailure(u.route, u.awaited)
	return true
}

func (u *unaryCall) scheduleRetry(failed *attempt) {
	u.lastErr = failed.err
	// A status from a server has at least the content type in its trailer, and a connection's error has no trailer.
	switch {
	case len(failed.trailer) > 0:
		u.refused = failed
	case u.refused == nil || u.refused.server == failed.server:
		u.refused = nil
	case status.Code(u.refused.err) == status.Code(failed.err):
		u.lastErr = u.refused.err
	}
	u.awaited, u.credits = nil, nil
	if u.shard != noShard {
		u.client.refreshRoutes()
	}
	u.failureCount++
	if status.Code(failed.err) != codes.Unavailable {
		failed.server.answeredAt.Store(u.pool.readClock())
	} else {
		u.client.recordRouteFailure(u.route, failed.server)
		if u.failureCount%min(len(u.pool.endpoints)-len(u.busyServers), maxImmediateAttempts) != 0 {
			u.timer.Reset(0)
			return
		}
	}
	u.timer.Reset(u.delays.drawDelay())
}

// admitWait reports whether the call may go on waiting for its shard.
func (u *unaryCall) admitWait() bool {
	if u.isStalled || u.shard == noShard || status.Code(u.lastErr) != codes.Unavailable || !u.pool.isStalledSince(u.startedAt) {
		return true
	}
	u.isStalled = true
	// Answers at both ends of the wait tell a partial outage from the start or the end of a total one.
	return u.pool.stalledCallCount.Add(1) <= maxStalledCalls || !u.wasAnyShardAnswering || !u.pool.isAnyShardAnswering()
}

func (p *endpointPool) isAnyShardAnswering() bool {
	return !p.isStalledSince(p.lastShardAnswerAt.Load())
}

// explainInterruption prefers the error that used up the time to a bare "deadline exceeded".
func (u *unaryCall) explainInterruption(interruption error) error {
	if u.lastErr != nil && status.Code(interruption) == codes.DeadlineExceeded {
		return u.lastErr
	}
	return interruption
}

func selectSilenceTimeout(method string, request any, quickTimeout time.Duration) time.Duration {
	var uploadTime time.Duration
	if message, ok := request.(proto.Message); ok && method != umbrav1.TaskService_SubmitTask_FullMethodName {
		uploadTime = time.Duration(proto.Size(message)) * time.Second / slowLinkBytesPerSecond
	}
	switch {
	case strings.Contains(method, "/List") || method == umbrav1.ClusterService_GetCluster_FullMethodName:
		return bulkSilenceTimeout
	case method == umbrav1.TaskService_SubmitTaskArray_FullMethodName || method == umbrav1.TaskService_CancelTasks_FullMethodName:
		return administrationSilenceTimeout + uploadTime
	case strings.HasPrefix(method, "/umbra.v1.TaskService/") || strings.HasPrefix(method, "/umbra.v1.FleetService/"):
		return quickTimeout + uploadTime
	case method == umbrav1.TelemetryService_PublishTelemetry_FullMethodName:
		// A cut must commit within seconds, so a publisher gets no extra time for its size.
		return quickTimeout
	default:
		return administrationSilenceTimeout + uploadTime
	}
}
