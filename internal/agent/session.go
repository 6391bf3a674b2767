package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/progress"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// leaderTimeout ends a session on which no byte arrives. The reconnector extends it in a large shard, and linkTimer on a slow link.
	leaderTimeout = agentpb.MaxHeartbeatInterval + agentpb.HeartbeatInterval
	// After heartbeatReplyInterval milliseconds without a request, the next response is answered
	// with an empty one. A heartbeat on a timer of its own would double an idle agent's wake-ups.
	heartbeatReplyInterval = 300
	// connectTimeout replaces leaderTimeout until a server's first response.
	connectTimeout = 2 * time.Second
	// maxBatchLength bounds the registrations, reports or events in one message.
	maxBatchLength = 2048
	// A batch ends with the item that takes it to maxBatchBytes.
	maxBatchBytes = 4 << 20
	// maxHeldDigests keeps a request within the size of a message. Further cells get their whole schedules.
	maxHeldDigests = 2 << 20
	// registrationRetryDelay follows a refused registration.
	registrationRetryDelay = 5 * time.Second
	// duplicateRetryDelay replaces it while another process has the cell, which may be a dead one whose disk was replaced.
	duplicateRetryDelay = 500 * time.Millisecond
)

// session keeps a stream open to the leader of one shard, for all of the process's cells in that shard.
type session struct {
	agent *agent
	shard uint32
	cells []*cell
	clock ledgerClock
	timer linkTimer
	// addresses maps the name of a cell to its transfer address.
	addresses sync.Map
	// connection leads to the current server, or the last.
	connection  atomic.Pointer[grpc.ClientConn]
	reconnector *reconnector
	// isConnected is true once a leader has answered on the current stream.
	isConnected bool
	// isRelayed is true once the server of the current stream has said that it relays the session.
	isRelayed bool
	queued    wait.Signal
	// sentAt is the time of the last request.
	sentAt atomic.Int64
	// shardCellCount is that of the last response.
	shardCellCount atomic.Uint32
	// cellCountTime is the ledger time of the first response with that count.
	cellCountTime atomic.Int64
	// registeredAt is SessionRequest.RegisteredAt. A reconciling shard does not advance it, since the platform may not be its own.
	registeredAt atomic.Int64

	mutex   sync.Mutex
	reports []*agentpb.NumberedReport
	merger  reportMerger
	// unregistered lists the cells that the current stream has yet to register.
	unregistered []*cell
}

// chooseServer returns the server with the given index in an endless rotation.
func (a *agent) chooseServer(index int) string {
	addresses := a.Credentials.Bundle().ServerAddresses
	if len(addresses) == 0 {
		return ""
	}
	return addresses[index%len(addresses)]
}

// startSessions asks which shards own the cells, and starts a session with each.
func (a *agent) startSessions() {
	var platforms []string
	for _, c := range a.cells {
		platforms = append(platforms, c.platform)
	}
	slices.Sort(platforms)
	platforms = slices.Compact(platforms)
	var shards []uint32
	request := &agentpb.LocatePlatformsRequest{Platforms: platforms}
	request.PreviousShards, request.RegistrationTimes = a.readPreviousShards()
	for failureCount, firstIndex := 0, rand.N(1<<16); shards == nil; failureCount++ {
		var err error
		if shards, err = a.locatePlatforms(a.chooseServer(firstIndex+failureCount), request, computeConnectTimeout(failureCount)); err != nil {
			a.logConnectionFailure(failureCount, "locate platforms", err)
			if !wait.Sleep(a.ctx, computeRetryDelay(failureCount)) {
				return
			}
		}
	}
	var sessions []*session
	sessionsByShard := map[uint32]*session{}
	for _, c := range a.cells {
		index, _ := slices.BinarySearch(platforms, c.platform)
		s := sessionsByShard[shards[index]]
		if s == nil || len(s.cells) == a.CellsPerSession {
			s = &session{agent: a, shard: shards[index], queued: wait.NewSignal()}
			sessions, sessionsByShard[s.shard] = append(sessions, s), s
		}
		s.cells = append(s.cells, c)
		c.applyInput(func(int64) { c.session = s })
	}
	if err := a.loadHistory(); err != nil {
		a.Logger.Warn("history of the previous process not loaded", "error", err)
	}
	a.goroutines.Go(a.runHistorySaver)
	for _, s := range sessions {
		s.reconnector = newReconnector(a.chooseServer, len(s.cells))
		a.goroutines.Go(s.run)
	}
}

func (a *agent) locatePlatforms(address string, request *agentpb.LocatePlatformsRequest, timeout time.Duration) ([]uint32, error) {
	watchdog, ctx, cancel := progress.StartWatchdog(a.ctx, timeout)
	defer cancel()
	connection, err := a.dialServer(address, progress.ObserveDial(a.measureDial(&linkTimer{}, watchdog, timeout), watchdog.RecordProgress))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	response, err := agentpb.NewAgentServiceClient(connection).LocatePlatforms(ctx, request)
	if err == nil && len(response.Shards) != len(request.Platforms) {
		return nil, fmt.Errorf("server %s returned %d shards for %d platforms", address, len(response.Shards), len(request.Platforms))
	}
	return response.GetShards(), err
}

// logConnectionFailure logs the first failure of a series, and then about one a minute.
func (a *agent) logConnectionFailure(failureCount int, message string, err error) {
	if failureCount%100 == 0 && a.ctx.Err() == nil {
		a.Logger.Warn(message, "error", err, "failure_count", failureCount+1)
	}
}

// run keeps a stream open until the agent stops.
func (s *session) run() {
	a := s.agent
	for {
		address := s.reconnector.address
		s.isRelayed = false
		redirect, err := s.runStream(address)
		result := attemptResult{wasConnected: s.isConnected, wasRelayed: s.isRelayed, redirect: redirect, hasTimedOut: errors.Is(err, progress.ErrTimeout)}
		if s.isConnected {
			s.isConnected, s.reconnector.failureCount = false, 0
			for _, c := range s.cells {
				c.applyInput(func(now int64) {
					c.core.RecordShardCellCount(s.shardCellCount.Load(), s.cellCountTime.Load())
					c.core.EndSession(now)
				})
			}
		}
		if err != nil {
			a.logConnectionFailure(s.reconnector.failureCount, "session ended", fmt.Errorf("shard %d at %s: %w", s.shard, address, err))
		}
		if !wait.Sleep(a.ctx, s.reconnector.planAttempt(result)) || a.ctx.Err() != nil {
			return
		}
	}
}

// runStream serves one stream until it fails or is redirected.
func (s *session) runStream(address string) (redirect string, err error) {
	connection, err := s.agent.dialServer(address, s.agent.Dial)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	s.connection.Store(connection)
	var sender sync.WaitGroup
	defer sender.Wait()
	extension := s.reconnector.drawTimeoutExtension()
	timeout := computeConnectTimeout(s.reconnector.timeoutCount) + extension + s.reconnector.getTimeoutGrowth()
	watchdog, ctx, cancel := progress.StartWatchdog(s.agent.ctx, timeout+s.timer.getAllowance())
	defer cancel()
	// A response that takes long to arrive must not leave the leader without heartbeats.
	var firstByteAt int64
	stream, err := s.agent.openSession(ctx, address, progress.ObserveDial(s.agent.measureDial(&s.timer, watchdog, timeout), func() {
		watchdog.RecordProgress()
		now := s.agent.getTime()
		if firstByteAt = cmp.Or(firstByteAt, now); now-max(firstByteAt, s.sentAt.Load()) >= agentpb.MaxHeartbeatInterval.Milliseconds() {
			s.queued.Notify()
		}
	}))
	if err != nil {
		return "", errors.Join(context.Cause(ctx), err)
	}
	s.mutex.Lock()
	s.reports, s.merger, s.unregistered = nil, reportMerger{}, slices.Clone(s.cells)
	s.mutex.Unlock()
	openedAt, record := s.agent.getTime(), s.agent.registeredRecord.Load()
	state := newStreamState(s.cells)
	sender.Go(func() { s.sendRequests(ctx, stream, state) })
	var joiner agentpb.UpdateJoiner
	var specs agentpb.SpecCache
	var deltas agentpb.DeltaCodec
	for {
		response := &agentpb.SessionResponse{}
		firstByteAt = 0
		err := stream.RecvMsg(response)
		watchdog.Suspend()
		if err != nil {
			return "", errors.Join(context.Cause(ctx), err)
		}
		s.isRelayed = s.isRelayed || response.IsRelayed
		if response.LedgerTime != 0 {
			s.clock.limitOffset(response.LedgerTime - openedAt)
			if response.ShardCellCount != s.shardCellCount.Load() {
				s.cellCountTime.Store(response.LedgerTime)
				s.shardCellCount.Store(response.ShardCellCount)
			}
			if !s.isConnected && !slices.Contains(s.agent.Credentials.Bundle().ServerAddresses, address) {
				s.agent.renewalDue.Notify()
			}
			if shardCellCount := int(response.ShardCellCount); !s.isConnected || shardCellCount != s.reconnector.shardCellCount {
				s.isConnected, s.reconnector.shardCellCount = true, shardCellCount
				extension = s.reconnector.drawTimeoutExtension()
			}
			for _, update := range response.Updates {
				if err := cmp.Or(deltas.Decode(update), specs.Restore(update)); err != nil {
					return "", err
				}
			}
			s.applyResponse(ctx, response, &joiner, state)
		}
		if response.Redirect != nil {
			return response.Redirect.Address, nil
		}
		if s.agent.registeredRecord.Load() != record {
			return "", errors.New("process mode has become available, so the cells register again")
		}
		if s.agent.getTime()-s.sentAt.Load() >= heartbeatReplyInterval {
			s.queued.Notify()
		}
		watchdog.SetTimeout(leaderTimeout + extension + s.reconnector.getSessionGrowth(s.isRelayed) + s.timer.getAllowance())
	}
}

// sendRequests runs until the stream fails, which its receiver also observes.
func (s *session) sendRequests(ctx context.Context, stream messageStream, state *streamState) {
	request := &agentpb.SessionRequest{
		Shard: s.shard, RegisteredAt: s.registeredAt.Load(), UnreachableAddress: s.reconnector.unreachableLeader,
	}
	wallTimes := rate.Sometimes{Interval: wallTimeInterval}
	for {
		s.fillRequest(request, state)
		if request.WallTime = 0; s.agent.WallClock != nil {
			wallTimes.Do(func() { request.WallTime = s.agent.WallClock().Unix() })
		}
		if stream.SendMsg(request) != nil {
			return
		}
		s.sentAt.Store(s.agent.getTime())
		delayNextBatch(len(request.Reports), maxBatchDelay)
		if delay := s.timer.getBatchDelay(); delay > 0 && len(request.Reports) > 0 {
			wait.Sleep(ctx, delay)
		}
		request = &agentpb.SessionRequest{}
		select {
		case <-s.queued:
		case <-ctx.Done():
			return
		}
	}
}

func (s *session) fillRequest(request *agentpb.SessionRequest, state *streamState) {
	s.mutex.Lock()
	request.Reports = takeBatch(&s.reports, (*agentpb.NumberedReport).SizeVT, s.queued)
	cells := takeBatch(&s.unregistered, nil, s.queued)
	s.mutex.Unlock()
	digestCount := 0
	for _, c := range cells {
		c.mutex.Lock()
		request.Registrations = append(request.Registrations, &ledgerpb.Registration{
			Cell: c.name, Platform: c.platform, Agent: s.agent.registeredRecord.Load(), Retained: c.core.ListRetained(), ScheduleSequence: c.core.GetScheduleSequence(),
			AwaitsSchedule: true, AnnouncesContactReport: c.core.AnnounceContactReport(), Points: c.core.ListSavedPoints(),
			Ledger: s.agent.ledgers.getIdentity(c.platform),
		})
		held := c.core.GetHeldSchedule()
		c.mutex.Unlock()
		if digestCount += len(held.Tasks) + len(held.Objects); digestCount <= maxHeldDigests {
			state.recordOffer(c, held)
			request.HeldRecords = append(request.HeldRecords, &agentpb.HeldRecords{Cell: c.name, Digests: held.ListDigests()})
		}
	}
	state.fillHeartbeat(s.agent.getTime(), request)
	if request.EchoedTime == 0 {
		request.TimeoutAllowance = uint32(s.timer.getAllowance().Milliseconds())
	}
}

// wallTimeInterval is the least time between two requests with the wall clock. A leader counts a reading for 5 s.
const wallTimeInterval = 3 * time.Second

// takeBatch removes the items of one message from queue, and notifies remaining if
// any are left. getSize is nil for items that are always small.
func takeBatch[Item any](queue *[]Item, getSize func(Item) int, remaining wait.Signal) []Item {
	batch, length := *queue, 0
	for byteCount := 0; length < min(len(batch), maxBatchLength) && byteCount < maxBatchBytes; length++ {
		if getSize != nil {
			byteCount += getSize(batch[length])
		}
	}
	*queue = nil
	if length < len(batch) {
		*queue = batch[length:]
		remaining.Notify()
	}
	return batch[:length]
}

func (s *session) applyResponse(ctx context.Context, response *agentpb.SessionResponse, joiner *agentpb.UpdateJoiner, state *streamState) {
	a, receivedAt := s.agent, s.agent.getTime()
	if response.RoundTrip != 0 {
		a.bulkPacer.addSample(receivedAt, s.timer.addSample(int64(response.RoundTrip)))
		a.linkAllowance.Store(int64(s.timer.getAllowance()))
	}
	s.recordResults(response.Results)
	for _, address := range response.Addresses {
		s.addresses.Store(address.Cell, address.Address)
	}
	if response.IsRenewalDue {
		a.renewalDue.Notify()
	}
	s.recordLedgers(response)
	var isAcknowledgementDue bool
	recordAnswer := func(c *cell) agentpb.HeldSchedule {
		held, isLast := state.recordAnswer(c)
		isAcknowledgementDue = isAcknowledgementDue || isLast
		return held
	}
	if s.clock.addSample(receivedAt, response.LedgerTime) {
		for _, c := range s.cells {
			c.applyInput(func(int64) {})
		}
	}
	for _, update := range response.Updates {
		if c := a.cellsByName[update.Cell]; joiner.Join(update) && c != nil {
			if update.Flags != nil {
				state.neighbors.setSilentCells(ctx, c, update.Flags.SilentCells)
			}
			if update.Full {
				recordAnswer(c).Restore(update)
			}
			a.recordGroundReplicas(update.Objects)
			c.applyInput(func(int64) { c.core.ApplyUpdate(update) })
			if update.Record != nil && update.Record.Reconciliation == ledgerpb.Reconciliation_RECONCILIATION_NONE {
				s.registeredAt.Store(response.LedgerTime)
			}
			if update.Full {
				a.sensor.setDisplaced(c, false)
				// The restored servers may lack revocations that this node knows.
				if update.Record.GetReconciliation() == ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE {
					a.renewalDue.Notify()
				}
			}
		}
	}
	for _, result := range response.Results {
		a.metrics.recordReportResult(result.Refusal)
		if c := a.cellsByName[result.Cell]; c != nil {
			c.applyResult(result)
		}
	}
	for _, refusal := range response.Refusals {
		if c := a.cellsByName[refusal.Cell]; c != nil {
			recordAnswer(c)
			s.applyRefusal(ctx, c, refusal)
		}
	}
	state.recordResponse(response.LedgerTime, receivedAt)
	if isAcknowledgementDue {
		s.queued.Notify()
	}
}

func (s *session) applyRefusal(ctx context.Context, c *cell, refusal *agentpb.RegistrationRefusal) {
	a := s.agent
	if refusal.HasPlatformMoved {
		a.stop(fmt.Errorf("%w: cell %s was refused: %s", ErrPlatformMoved, c.name, refusal.Message))
		return
	}
	delay, isNew := registrationRetryDelay, true
	if refusal.IsDuplicate {
		c.applyInput(func(int64) { c.core.Relinquish() })
		delay, isNew = duplicateRetryDelay, a.sensor.setDisplaced(c, true)
	} else if refusal.IsUnconfirmed {
		delay, isNew = duplicateRetryDelay, false
	}
	if isNew {
		a.Logger.Error("registration refused", "cell", c.name, "error", refusal.Message)
	}
	a.goroutines.Go(func() { s.registerLater(ctx, c, delay) })
}

// applyResult advances the cell only if it still awaits the result. The update
// that precedes a result usually settles it.
func (c *cell) applyResult(result *agentpb.ReportResult) {
	apply := c.core.ApplyResult
	if result.Refusal != ledgerpb.Refusal_REFUSAL_NONE {
		apply = func(now int64, number uint64) bool { return c.core.ApplyRefusal(now, number, result.Refusal) }
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := c.readClock(); apply(now, result.Number) {
		c.advanceCore(now)
	}
}

// registerLater repeats a registration, unless the stream of ctx ends first.
func (s *session) registerLater(ctx context.Context, c *cell, delay time.Duration) {
	wait.Sleep(ctx, delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() == nil {
		s.unregistered = append(s.unregistered, c)
		s.queued.Notify()
	}
}

// dialCell calls dial with the named cell's transfer address. It asks a server only if the known one fails, as after a restart.
// That address stays until a server names another, since none answers in a gap.
func (s *session) dialCell(ctx context.Context, name string, dial func(address string) (net.Conn, error)) (connection net.Conn, err error) {
	knownAddress, isKnown := s.addresses.Load(name)
	if isKnown {
		if connection, err = dial(knownAddress.(string)); err == nil {
			return connection, nil
		}
	}
	address, fetchErr := s.fetchAddress(ctx, name)
	if fetchErr != nil || address == knownAddress {
		return nil, cmp.Or(err, fetchErr)
	}
	return dial(address)
}

// fetchAddress asks a server for a cell's transfer address.
func (s *session) fetchAddress(ctx context.Context, name string) (string, error) {
	response, err := agentpb.NewAgentServiceClient(s.connection.Load()).ResolveCell(ctx, &agentpb.ResolveCellRequest{Cell: name, Shard: s.shard})
	if err != nil {
		return "", fmt.Errorf("resolve cell %s: %w", name, err)
	}
	s.addresses.Store(name, response.Address)
	return response.Address, nil
}
