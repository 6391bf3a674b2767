package checkpoint

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/workers"
	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

const (
	// recordPieceSize is the unit in which a record is requested, so that large
	// manifests are paced like chunks.
	recordPieceSize = 32 << 10
	// maxInlineBytes is what an offer carries without the receiver's credit. It is
	// less than a TLS handshake, which no limiter paces either.
	maxInlineBytes = 4 << 10
)

// errUnknownChunk is a fault of the receiver or its link, and says nothing about the local copy.
var errUnknownChunk = errors.New("a request names a chunk that is not in the version")

// sender answers a receiver's requests for one version.
type sender struct {
	transfer
	// object is nil while the origin of a push waits for its turn.
	object *object
	record *record
	offer  *pb.Offer
	pieces map[Digest][]byte
	// A hop that forwards while it receives reads awaitedChunks from writer.
	writer        *writer
	awaitedChunks map[Digest]bool
	// readErr is a failure to read the local copy, which no other peer would avoid.
	readErr atomic.Pointer[error]
}

func (t transfer) newSender(o *object, r *record) *sender {
	s := &sender{transfer: t, object: o, record: r, pieces: map[Digest][]byte{}, offer: &pb.Offer{RecordSize: int64(len(r.encoded))}}
	for piece := range slices.Chunk(r.encoded, recordPieceSize) {
		digest := computeDigest(piece)
		s.pieces[digest] = piece
		s.offer.PieceDigests = append(s.offer.PieceDigests, digest[:]...)
	}
	if len(r.encoded) <= maxInlineBytes {
		s.offer.InlineChunks = [][]byte{r.encoded}
	}
	return s
}

// inlineChunks adds the chunks of a small version to the offer, so that its push is one round trip.
func (s *sender) inlineChunks(r *record) error {
	if int64(len(r.encoded))+r.State.Bytes+r.Result.Bytes > maxInlineBytes {
		return nil
	}
	for _, c := range listChunks(r) {
		data, err := s.object.appendChunkOfSize(nil, c)
		if err != nil {
			return err
		}
		s.offer.InlineChunks = append(s.offer.InlineChunks, data)
	}
	return nil
}

// pushChain pushes to the first peer of chain that verifies the version, which
// then serves the rest. After an error, the remaining receipts hold that error.
func (s *sender) pushChain(ctx context.Context, chain []Peer) ([]Receipt, error) {
	receipts, startedAt := make([]Receipt, len(chain)), time.Now()
	var fatalErr error
	for index, peer := range chain {
		receipts[index] = Receipt{Peer: peer.Name, Err: fatalErr}
		if fatalErr != nil {
			continue
		}
		reported, err := s.push(ctx, chain[index:])
		if err == nil {
			copy(receipts[index:], reported)
			break
		}
		receipts[index].Err = err
		if s.readErr.Load() != nil || ctx.Err() != nil {
			fatalErr = err
		}
	}
	for index, receipt := range receipts {
		if errors.Is(receipt.Err, ErrUnreachable) && !errors.Is(receipt.Err, ErrCongested) && s.link.wasCongestedSince(startedAt) {
			receipts[index].Err = &remoteError{receipt.Err.Error() + " (on a congested link)", ErrCongested}
		}
	}
	return receipts, fatalErr
}

// push sends to the first peer of chain in its turn, and returns the receipts of all of chain.
func (s *sender) push(ctx context.Context, chain []Peer) ([]Receipt, error) {
	kind, onWait := slotPush, s.closeObject
	if s.writer != nil {
		kind, onWait = slotForward, func() {}
	}
	for {
		acquired, err := s.queue.acquireSlot(ctx, kind, s.rank, chain, onWait)
		if err != nil {
			return nil, err
		}
		receipts, wasClosed, err := s.pushInSlot(ctx, chain, acquired)
		if !wasClosed || acquired.pooled == nil {
			s.queue.releaseSlot(ctx, acquired, err)
			return receipts, err
		}
		s.config.Pool.closeConnections(route{s.Transport, chain[0]}) // Those have been idle for longer.
		s.queue.releaseSlot(ctx, acquired, nil)
	}
}

// closeObject keeps the transfers in the queue from holding the file descriptors of their packs.
func (s *sender) closeObject() {
	if s.object != nil {
		s.object.close()
		s.object = nil
	}
}

// pushInSlot is push on the slot's connection, which it then pools or closes. wasClosed tells
// that the peer had closed that connection beforehand.
func (s *sender) pushInSlot(ctx context.Context, chain []Peer, acquired *slot) (_ []Receipt, wasClosed bool, err error) {
	var conn net.Conn
	expiresAt := time.Now().Add(maxConnectionAge)
	if acquired.pooled != nil {
		conn, expiresAt = acquired.pooled.Conn, acquired.pooled.expiresAt
	} else if conn, err = s.dialInSlot(ctx, acquired); err != nil {
		return nil, false, err
	}
	if s.object == nil {
		if s.object, _, err = s.config.Store.openVersion(s.id, s.version); err != nil {
			s.readErr.Store(new(err))
			conn.Close()
			return nil, false, err
		}
	}
	peer, hello := chain[0], s.newHello(pb.Operation_OPERATION_PUSH)
	hello.Chain = encodeChain(chain[1:])
	main := newStream(ctx, conn, peer.Name, &s.link)
	main.onProgress = acquired.recordProgress
	var extraStreams sync.WaitGroup
	defer extraStreams.Wait()
	defer main.close()
	frames, err := appendMessageFrame(nil, frameHello, hello)
	if err == nil {
		frames, err = appendMessageFrame(frames, frameOffer, s.offer)
	}
	if err == nil {
		err = main.writeBytes(frames)
	}
	var encoded []*pb.Receipt
	if err == nil {
		go main.sendHeartbeats()
		encoded, err = s.serveRequests(main, func(token string) {
			extraStreams.Go(func() { s.serveExtraStream(main, peer, token) })
		})
	}
	if err != nil {
		return nil, !main.hasReadFrame && errors.Is(err, ErrUnreachable) && !errors.Is(err, os.ErrDeadlineExceeded), err
	}
	receipts, err := main.decodeReceipts(chain, encoded)
	if err == nil && main.detach() {
		s.link.recordSuccess(peer.Name)
		s.config.Pool.addConnection(conn, route{s.Transport, peer}, expiresAt)
	}
	return receipts, false, err
}

// serveExtraStream serves one parallel stream of a push. The receiver reports on
// the main stream any failure that matters.
func (s *sender) serveExtraStream(main *stream, peer Peer, token string) {
	hello := s.newHello(pb.Operation_OPERATION_JOIN)
	hello.JoinToken = token
	extra, err := s.dialExtraStream(main.ctx, peer, hello)
	if err != nil {
		return
	}
	defer extra.close()
	_, _ = s.serveRequests(extra, nil)
}

// serveRequests answers requests until the receiver sends its outcome. It keeps
// reading while it waits for the limiter, so that it notices
// a failed receiver at once. addStream may be nil.
func (s *sender) serveRequests(c *stream, addStream func(token string)) ([]*pb.Receipt, error) {
	requests := make(chan *pb.ChunkRequest, requestWindow)
	ctx, stopAnswering := context.WithCancel(c.ctx)
	var answering sync.WaitGroup
	answering.Go(func() {
		workers.GrowStack()
		if err := s.answerRequests(ctx, c, requests); err != nil && ctx.Err() == nil {
			if !errors.Is(err, errUnknownChunk) {
				s.readErr.Store(&err)
			}
			// If this write fails, so does the pending read.
			_ = c.writeMessage(frameOutcome, &pb.Outcome{Failure: encodeFailure(err)})
		}
	})
	receipts, err := readRequests(c, requests, addStream)
	stopAnswering()
	if err != nil {
		c.close() // ends a blocked write
	}
	answering.Wait()
	if readErr := s.readErr.Load(); err != nil && readErr != nil {
		return nil, *readErr
	}
	return receipts, err
}

func readRequests(c *stream, requests chan<- *pb.ChunkRequest, addStream func(token string)) ([]*pb.Receipt, error) {
	for addedCount := 0; ; {
		kind, payload, err := c.readFrame(c.ctx)
		switch request := (&pb.ChunkRequest{}); {
		case err != nil:
			return nil, err
		case kind == frameOutcome:
			return c.decodeOutcome(payload)
		case kind == frameRequest && proto.Unmarshal(payload, request) == nil && len(request.Digests)%digestSize == 0 && len(requests) < cap(requests):
			requests <- request
		case kind == frameAddStream && addStream != nil && addedCount < extraStreamCount:
			addedCount++
			addStream(string(payload))
		default:
			return nil, c.explainUnexpectedFrame(kind, payload)
		}
	}
}

// answerRequests returns an error only if it cannot assemble an answer. The
// stream's reader reports the failures of the connection.
func (s *sender) answerRequests(ctx context.Context, c *stream, requests <-chan *pb.ChunkRequest) error {
	compression := newCompressor(time.Now(), s.config.SendLimiter.getRate(), s.options.MinimizesBytes)
	var delta deltaBatch
	for {
		var request *pb.ChunkRequest
		select {
		case request = <-requests:
		case <-ctx.Done():
			return nil
		}
		kind, frame, err := s.assembleAnswer(ctx, c, request, compression, &delta)
		if err != nil {
			return err
		}
		isSent := s.waitToSend(ctx, c, len(frame.data)) == nil && c.writePreparedFrame(kind, frame.data) == nil
		if frame.release(); !isSent {
			return nil
		}
	}
}

// assembleAnswer returns the prepared frame that answers request, which the caller must release.
func (s *sender) assembleAnswer(ctx context.Context, c *stream, request *pb.ChunkRequest, compression *compressor, delta *deltaBatch) (_ frameType, _ *buffer, err error) {
	compression.recordRequest(time.Now())
	plain := acquireBuffer()
	plain.resize(frameHeaderSize)
	var chunks []chunk
	for digest := range slices.Chunk(request.Digests, digestSize) {
		start := len(plain.data)
		if plain.data, err = s.appendChunk(ctx, plain.data, Digest(digest)); err != nil {
			return 0, nil, err
		}
		if len(plain.data) > frameHeaderSize+maxFrameBytes {
			return 0, nil, c.newProtocolError("a request for more than %d bytes", maxFrameBytes)
		}
		chunks = append(chunks, chunk{Digest(digest), len(plain.data) - start})
	}
	delta.computeDeltas(s.object, request, chunks, plain.data[frameHeaderSize:])
	compressed := acquireBuffer()
	kind, frame := compression.encodeFrame(plain.data, delta, compressed)
	if kind == frameData {
		compressed.release()
		return kind, plain, nil
	}
	plain.release()
	compressed.data = frame
	return kind, compressed, nil
}

func (s *sender) appendChunk(ctx context.Context, destination []byte, digest Digest) ([]byte, error) {
	if piece, exists := s.pieces[digest]; exists {
		return append(destination, piece...), nil
	}
	if !s.awaitedChunks[digest] {
		data, err := s.object.appendChunk(destination, digest)
		if err != nil && !slices.ContainsFunc(listChunks(s.record), func(c chunk) bool { return c.digest == digest }) {
			return nil, errUnknownChunk
		}
		return data, err
	}
	stored, err := s.writer.waitForChunk(ctx, digest)
	if err != nil {
		return nil, err
	}
	return stored.appendTo(destination) // It was verified on arrival, and the next hop verifies it again.
}

// countWireBytes adds to payloadBytes an allowance for TLS records and requests,
// so that a limiter's rate bounds the bytes on the wire.
func countWireBytes(payloadBytes int) int { return payloadBytes + payloadBytes/256 + 64 }
