package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

const defaultStallTimeout = 10 * time.Second

// Peer is another cell's transport.
type Peer struct {
	// Name is the identity that the peer proves when it is dialed.
	Name string
	// Address is opaque to the transport, and is passed to Dial.
	Address string
}

// Access is a peer's attempt to read or write a version.
type Access struct {
	// Peer is the authenticated dialer. In a chain it is the previous hop.
	Peer    string
	Object  ObjectID
	Version Version
	Write   bool
	// Capability is PushOptions.Capability in a write. In a read, it is set if the peer claims that this is the digest of the result tree.
	Capability []byte
}

// Permit allows an Access.
type Permit struct {
	// Grant is the replica token for this cell's receipt of a write.
	Grant uint64
	// OnEnded, if set, is called with the result of the transfer.
	OnEnded func(err error)
}

// Receipt is the result of replicating a version to one peer.
type Receipt struct {
	Peer string
	// Grant is what the peer's Authorize callback returned.
	Grant uint64
	// BytesReceived counts the manifests and the chunks that the peer lacked, after compression.
	BytesReceived int64
	// Err is nil if the peer holds a verified copy.
	Err error
}

// TransportConfig connects a [Transport] to its cell.
type TransportConfig struct {
	Store *Store
	// Dial returns a connection whose other end is authenticated as peer.Name.
	// Its context bounds only the dial, and has a [progress.GetObserver] to call whenever the peer has answered.
	Dial func(ctx context.Context, peer Peer) (net.Conn, error)
	// Authorize is called for each accepted transfer, and may block.
	Authorize func(ctx context.Context, access Access) (Permit, error)
	// CheckDisk, if set, returns an error while the disk is stalled. The cell then refuses pushes and uploads, and ends those in progress.
	CheckDisk func() error
	// GetLogDirectory, if set, returns the log directory of the instance that
	// writes or wrote an object here, or "".
	GetLogDirectory func(id ObjectID, epoch uint64) string
	// OpenInput, if set, returns the directory of a cached input, and a function that ends the read. It may block.
	OpenInput func(ctx context.Context, key string) (directory string, release func(), err error)
	// CheckImage, if set, returns why this cell could not restore a process image with the given requirements.
	CheckImage func(requirements []byte) error
	// AwaitStaging, if set, waits until this cell has staged the inputs of a task that moves here, or returns why it could not.
	// The error wraps ErrNotFound if no other cell could either.
	AwaitStaging func(context.Context, ObjectID) error
	// AcceptHandoff, if set, takes the offer of the named peer, or returns why it does not.
	AcceptHandoff func(peerName string, offer []byte) error
	// MeasureArtifact, if set, begins or polls the measurement of a stored artifact.
	MeasureArtifact func(context.Context, MeasurementRequest) (Measurement, error)
	// OnReceived, if set, is called once a pushed or uploaded version is verified here.
	OnReceived func(Snapshot)
	// SendLimiter and ReceiveLimiter pace all transfers. Nil is unlimited.
	SendLimiter    *Limiter
	ReceiveLimiter *Limiter
	// FindLinkLimiter, if set, returns a further limiter for the data that is sent to the named peer, or nil.
	FindLinkLimiter func(peerName string) *Limiter
	// MayAwait, if not nil, delays each request until it accepts awaitedBytes, which includes the request.
	MayAwait func(awaitedBytes int64) bool
	// OnAbandoned, if not nil, gets the bytes that a failed transfer has requested and will not read.
	OnAbandoned func(byteCount int64)
	// Pool keeps connections for further pushes. Nil keeps none.
	Pool *ConnectionPool
	// StallTimeout is how long a peer may send nothing on an idle link. The default is 10 s.
	StallTimeout time.Duration
}

// Transport sends and receives the versions of one store. It is safe for concurrent use.
type Transport struct {
	config               TransportConfig
	link                 linkMonitor
	queue                transferQueue
	lastTransferSequence atomic.Uint64
	awaitedBytes         atomic.Int64
	// pendingJoins maps a joinKey to the channel that awaits the stream.
	pendingJoins sync.Map
}

// CountAwaitedBytes returns the bytes that have been requested from peers and not yet read. No limiter can stop them.
func (t *Transport) CountAwaitedBytes() int64 { return t.awaitedBytes.Load() }

// reserveBytes blocks until byteCount bytes may be requested, and counts them as awaited.
func (t transfer) reserveBytes(ctx context.Context, byteCount int64) error {
	if err := t.config.ReceiveLimiter.waitWithRank(ctx, t.rank, countWireBytes(int(byteCount))); err != nil {
		return err
	}
	for {
		// The count rises first, so whoever lowers the budget either sees these bytes or is seen by MayAwait.
		if awaitedBytes := t.awaitedBytes.Add(byteCount); t.config.MayAwait == nil || t.config.MayAwait(awaitedBytes) {
			return nil
		}
		t.awaitedBytes.Add(-byteCount)
		if !wait.Sleep(ctx, batchDuration) {
			return context.Cause(ctx)
		}
	}
}

// waitToSend blocks until byteCount bytes may be sent on s.
func (t transfer) waitToSend(ctx context.Context, s *stream, byteCount int) error {
	if t.config.FindLinkLimiter != nil {
		if err := t.config.FindLinkLimiter(s.peerName).waitWithRank(ctx, t.rank, countWireBytes(byteCount)); err != nil {
			return err
		}
	}
	return t.config.SendLimiter.waitWithRank(ctx, t.rank, countWireBytes(byteCount))
}

// abandonBytes ends the wait for byteCount reserved bytes, which may still reach the cell.
func (t *Transport) abandonBytes(byteCount int64) {
	if byteCount > 0 && t.config.OnAbandoned != nil {
		t.config.OnAbandoned(byteCount)
	}
	t.awaitedBytes.Add(-byteCount)
}

// NewTransport returns a Transport.
func NewTransport(config TransportConfig) *Transport {
	config.StallTimeout = cmp.Or(config.StallTimeout, defaultStallTimeout)
	config.Pool = cmp.Or(config.Pool, NewConnectionPool(0))
	t := &Transport{config: config, link: linkMonitor{stallTimeout: config.StallTimeout, peers: map[string]peerSamples{}}}
	t.queue = transferQueue{transport: t, backoffs: map[Peer]peerBackoff{}}
	return t
}

// transfer is what the streams of one transfer share on one cell.
type transfer struct {
	*Transport
	id      ObjectID
	version Version
	rank    rank
	options PushOptions
}

// PushOptions apply to every hop of a replication.
type PushOptions struct {
	// IsRecoveryPoint limits the receipts for a large version to the chunks that each peer lacked.
	IsRecoveryPoint bool
	// MinimizesBytes selects the strongest encoding, even if the link then waits for the CPU.
	MinimizesBytes bool
	// Capability is passed to each peer's TransportConfig.Authorize.
	Capability []byte
}

func (t *Transport) newTransfer(id ObjectID, version Version, priority Priority) transfer {
	return transfer{Transport: t, id: id, version: version, rank: rank{priority, t.lastTransferSequence.Add(1)}}
}

func (t transfer) newHello(operation pb.Operation) *pb.Hello {
	return &pb.Hello{
		ProtocolVersion: protocolVersion, Operation: operation, Object: uint64(t.id),
		Epoch: t.version.Epoch, Sequence: t.version.Sequence, Priority: int64(t.rank.priority),
		IsRecoveryPoint: t.options.IsRecoveryPoint, MinimizesBytes: t.options.MinimizesBytes, Capability: t.options.Capability,
	}
}

// Replicate copies a version along chain: this cell sends the missing chunks to
// the first peer, which forwards to the second while it receives, and so on. A
// peer that fails is skipped. Replicate returns one receipt per peer, in order.
// It returns an error only if ctx ends or the local copy cannot be read.
func (t *Transport) Replicate(ctx context.Context, id ObjectID, version Version, chain []Peer, priority Priority) ([]Receipt, error) {
	return t.ReplicateWithOptions(ctx, id, version, chain, priority, PushOptions{})
}

// ReplicateWithOptions is Replicate with other than the default options.
func (t *Transport) ReplicateWithOptions(ctx context.Context, id ObjectID, version Version, chain []Peer, priority Priority, options PushOptions) ([]Receipt, error) {
	o, stored, err := t.config.Store.openVersion(id, version)
	if err != nil {
		return nil, err
	}
	s := t.newTransfer(id, version, priority).newSender(o, stored)
	defer s.closeObject()
	s.options = options
	if err := s.inlineChunks(stored); err != nil {
		return nil, err
	}
	return s.pushChain(ctx, chain)
}

// Fetch copies a version from holder, or repairs the local copy from it.
func (t *Transport) Fetch(ctx context.Context, holder Peer, id ObjectID, version Version, priority Priority) (Snapshot, error) {
	r := &receiver{transfer: t.newTransfer(id, version, priority)}
	hello := r.newHello(pb.Operation_OPERATION_FETCH)
	s, err := t.dialStream(ctx, holder, hello)
	if err != nil {
		return Snapshot{}, err
	}
	r.openStream = func(ctx context.Context) (*stream, error) {
		extra, err := t.dialExtraStream(ctx, holder, hello)
		if err != nil {
			return nil, err
		}
		if err := extra.readMessage(frameOffer, &pb.Offer{}); err != nil {
			extra.close()
			return nil, err
		}
		return extra, nil
	}
	snapshot, _, err := r.receiveVersion(s, nil)
	s.finish(nil, err)
	return snapshot, err
}

// Accept serves a connection that peerName has dialed, and closes it. The caller
// must have authenticated peerName. Another transfer may follow each successful push.
func (t *Transport) Accept(ctx context.Context, peerName string, conn net.Conn) error {
	defer conn.Close()
	expiresAt := time.Now().Add(maxConnectionAge + acceptorGracePeriod)
	for isReused := false; ; isReused = true {
		s := newStream(ctx, conn, peerName, &t.link)
		var idle *idleConnection
		s.isIdle = isReused
		if isReused {
			_ = conn.SetReadDeadline(time.Time{}) // If it fails, so does the read.
			idle = t.config.Pool.addConnection(conn, route{}, expiresAt)
		}
		hello := &pb.Hello{}
		err := s.readMessage(frameHello, hello)
		if isReused && (!t.config.Pool.removeConnection(idle) || err != nil) {
			s.close()
			return nil
		} else if err != nil {
			s.close()
			return err
		}
		s.isIdle = false
		if hello.Operation == pb.Operation_OPERATION_PUSH || hello.Operation == pb.Operation_OPERATION_UPLOAD {
			s.checkDisk = t.config.CheckDisk
		}
		go s.sendHeartbeats()
		err = t.serveStream(s, hello)
		if s.permit.OnEnded != nil {
			s.permit.OnEnded(err)
		}
		if err != nil || hello.Operation != pb.Operation_OPERATION_PUSH || !s.detach() {
			s.close()
			return err
		}
	}
}

func (t *Transport) serveStream(s *stream, hello *pb.Hello) error {
	accepted := t.newTransfer(ObjectID(hello.Object), Version{hello.Epoch, hello.Sequence}, Priority(hello.Priority))
	accepted.options = PushOptions{IsRecoveryPoint: hello.IsRecoveryPoint, MinimizesBytes: hello.MinimizesBytes, Capability: hello.Capability}
	switch {
	case hello.ProtocolVersion != protocolVersion:
		return s.refuse(fmt.Errorf("protocol_version=%d, expected %d", hello.ProtocolVersion, protocolVersion))
	case hello.Operation == pb.Operation_OPERATION_PUSH:
		return accepted.acceptPush(s, decodeChain(hello.Chain))
	case hello.Operation == pb.Operation_OPERATION_FETCH:
		return accepted.acceptFetch(s)
	case hello.Operation == pb.Operation_OPERATION_READ_RESULT, hello.Operation == pb.Operation_OPERATION_READ_STATE,
		hello.Operation == pb.Operation_OPERATION_READ_LOGS, hello.Operation == pb.Operation_OPERATION_READ_INPUT:
		return accepted.acceptReader(s, hello)
	case hello.Operation == pb.Operation_OPERATION_UPLOAD:
		return accepted.acceptUpload(s, decodeChain(hello.Chain))
	case hello.Operation == pb.Operation_OPERATION_CHECK_IMAGE:
		return accepted.acceptImageCheck(s, hello.ImageRequirements)
	case hello.Operation == pb.Operation_OPERATION_AWAIT_STAGING && t.config.AwaitStaging != nil:
		return accepted.acceptStagingWait(s)
	case hello.Operation == pb.Operation_OPERATION_OFFER_HANDOFF && t.config.AcceptHandoff != nil:
		return t.acceptHandoff(s, hello.HandoffOffer)
	case hello.Operation == pb.Operation_OPERATION_MEASURE_ARTIFACT && t.config.MeasureArtifact != nil:
		return accepted.acceptMeasurement(s, hello.IsImage)
	case hello.Operation == pb.Operation_OPERATION_JOIN:
		t.acceptJoin(s, hello.JoinToken)
		return nil
	}
	return s.refuse(fmt.Errorf("unknown operation %d", hello.Operation))
}

// refuse reports err to the peer, and returns it.
func (s *stream) refuse(err error) error {
	s.finish(nil, err)
	return err
}

func (t transfer) authorize(s *stream, isWrite bool) (replicaToken uint64, err error) {
	if err := s.checkProgress(); err != nil {
		return 0, err
	}
	s.permit, err = t.config.Authorize(s.ctx, Access{Peer: s.peerName, Object: t.id, Version: t.version, Write: isWrite, Capability: s.capability})
	if err != nil && !errors.Is(err, ErrUnauthorized) {
		return 0, fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	return s.permit.Grant, err
}

func (t transfer) acceptFetch(s *stream) error {
	if _, err := t.authorize(s, false); err != nil {
		return s.refuse(err)
	}
	o, stored, err := t.config.Store.openVersion(t.id, t.version)
	if err != nil {
		return s.refuse(err)
	}
	defer o.close()
	sender := t.newSender(o, stored)
	if err := s.writeMessage(frameOffer, sender.offer); err != nil {
		return err
	}
	_, err = sender.serveRequests(s, nil)
	return err
}

func (t transfer) acceptPush(s *stream, chain []Peer) error {
	s.capability = t.options.Capability
	replicaToken, err := t.authorize(s, true)
	if err != nil {
		return s.refuse(err)
	}
	r := &receiver{transfer: t, onVerified: t.config.OnReceived}
	r.openStream = func(ctx context.Context) (*stream, error) { return t.requestJoin(ctx, s) }
	_, forwarded, err := r.receiveVersion(s, chain)
	if err != nil {
		return s.refuse(err)
	}
	own := &pb.Receipt{Grant: replicaToken, BytesReceived: r.bytesReceived.Load()}
	return s.writeMessage(frameOutcome, &pb.Outcome{Receipts: appendEncodedReceipts([]*pb.Receipt{own}, forwarded)})
}
