package checkpoint

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/base/workers"
	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

const (
	// A request covers batchDuration at its stream's share of the receive rate, and requestWindow of them
	// may be unanswered on a stream. Their product bounds the burst that a delayed
	// sender can cause.
	batchDuration = 10 * time.Millisecond
	requestWindow = 4
	minBatchBytes = 16 << 10
	// maxBatchChunks keeps a request for tiny files within one frame.
	maxBatchChunks = 4096

	// One core limits a stream to about 400 MB/s, and to less if it compresses, so a large transfer
	// gets a stream for each streamBytesPerSecond of the receive rate.
	extraStreamCount     = 7
	streamBytesPerSecond = 30e6
	// A stream costs a handshake and its buffers, which is as much CPU time as a few megabytes do.
	minStreamBytes = 16 << 20
)

// receiver requests and stores one version.
type receiver struct {
	transfer
	// openStream returns another stream to the sender, which lives until ctx ends.
	openStream    func(ctx context.Context) (*stream, error)
	onVerified    func(Snapshot)
	bytesReceived atomic.Int64
	offer         *pb.Offer
	inlineChunks  map[chunk][]byte
	bases         *deltaBases
	// streamCount is the number of streams that share the receive rate, or 0 for one.
	streamCount int
}

// receiveVersion receives the version offered on main while forwarding it along
// chain, and returns the receipts of chain.
func (r *receiver) receiveVersion(main *stream, chain []Peer) (Snapshot, []Receipt, error) {
	offered, err := r.receiveRecord(main)
	if err != nil {
		return Snapshot{}, nil, err
	}
	o, err := r.config.Store.openObject(r.id)
	if err != nil {
		return Snapshot{}, nil, err
	}
	defer o.close()
	w := o.newWriter(offered.State.Bytes + offered.Result.Bytes)
	defer w.close()
	w.isRecoveryPoint = r.options.IsRecoveryPoint
	missing, err := w.findMissingChunks(main.ctx, listChunks(offered))
	if err != nil {
		return Snapshot{}, nil, err
	}

	forwardCtx, stopForwarding := context.WithCancel(main.ctx)
	defer stopForwarding()
	var forwarding sync.WaitGroup
	var receipts []Receipt
	if len(chain) > 0 {
		forwarder := r.newSender(o, offered)
		forwarder.offer = r.offer
		forwarder.writer, forwarder.awaitedChunks = w, make(map[Digest]bool, len(missing))
		for _, c := range missing {
			forwarder.awaitedChunks[c.digest] = true
		}
		forwarding.Go(func() {
			workers.GrowStack()
			receipts, _ = forwarder.pushChain(forwardCtx, chain) // receipts hold the error
		})
	}
	missing, err = r.storeInlineChunks(missing, w.addChunks)
	if err == nil && len(missing) > 0 {
		r.bases = o.findDeltaBases(offered)
		err = r.receiveChunks(main, missing, w)
	}
	if err == nil {
		err = w.commit(offered)
	}
	if err != nil {
		stopForwarding()
	} else if r.onVerified != nil {
		r.onVerified(offered.Snapshot)
	}
	forwarding.Wait()
	return offered.Snapshot, receipts, err
}

func (r *receiver) receiveRecord(main *stream) (*record, error) {
	offer := &pb.Offer{}
	if err := main.readMessage(frameOffer, offer); err != nil {
		return nil, err
	}
	size := offer.RecordSize
	if size <= 0 || size > int64(maxRecordBytes) || int64(len(offer.PieceDigests)) != divideRoundingUp(size, recordPieceSize)*digestSize {
		return nil, main.newProtocolError("an offer with record_size=%d and %d bytes of digests", size, len(offer.PieceDigests))
	}
	var pieces []chunk
	for _, piece := range listAlignedExtents(offer.PieceDigests, size, recordPieceSize) {
		pieces = append(pieces, piece.chunk)
	}
	r.offer, r.inlineChunks = offer, map[chunk][]byte{}
	for _, data := range offer.InlineChunks {
		r.inlineChunks[chunk{computeDigest(data), len(data)}] = data
	}
	var encoded []byte
	appendPieces := func(_ []chunk, data []byte) error {
		encoded = append(encoded, data...) // one stream delivers in order
		return nil
	}
	pieces, err := r.storeInlineChunks(pieces, appendPieces)
	if err == nil && len(pieces) > 0 {
		err = r.pullChunks(main.ctx, main, &chunkQueue{chunks: pieces}, appendPieces)
	}
	if err != nil {
		return nil, err
	}
	return decodeRecord(encoded, r.id, r.version)
}

// storeFunc takes verified chunks and their concatenation, which it may overwrite.
type storeFunc func(chunks []chunk, data []byte) error

// storeInlineChunks passes those of chunks that came with the offer to store, and returns the others.
func (r *receiver) storeInlineChunks(chunks []chunk, store storeFunc) (remaining []chunk, err error) {
	var inline []chunk
	var data []byte
	for _, c := range chunks {
		if content, isInline := r.inlineChunks[c]; isInline {
			inline, data = append(inline, c), append(data, content...)
		} else {
			remaining = append(remaining, c)
		}
	}
	r.bytesReceived.Add(int64(len(data)))
	return remaining, store(inline, data)
}

// receiveChunks adds chunks to w, over parallel streams if that pays.
func (r *receiver) receiveChunks(main *stream, chunks []chunk, w *writer) error {
	if len(chunks) == 0 {
		return nil
	}
	queue := &chunkQueue{chunks: chunks}
	ctx, cancel := context.WithCancelCause(main.ctx)
	var remainingCount atomic.Int64
	remainingCount.Store(int64(len(chunks)))
	complete := make(chan struct{})
	pull := func(s *stream) {
		err := r.pullChunks(ctx, s, queue, func(batch []chunk, data []byte) error {
			err := w.addChunks(batch, data)
			if err == nil && remainingCount.Add(-int64(len(batch))) == 0 {
				close(complete)
			}
			return err
		})
		if err != nil {
			cancel(err)
		}
	}
	var extraStreams sync.WaitGroup
	defer extraStreams.Wait()
	defer cancel(nil) // also ends the attempts to open a stream
	r.streamCount = int(min(1+extraStreamCount, float64(sumChunkSizes(chunks)/minStreamBytes), r.config.ReceiveLimiter.getRate()/streamBytesPerSecond))
	for range r.streamCount - 1 {
		extraStreams.Go(func() {
			if extra, err := r.openStream(ctx); err == nil { // otherwise the others do its share
				pull(extra)
				extra.finish(nil, context.Cause(ctx))
			}
		})
	}
	pull(main)
	select {
	case <-complete:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// chunkQueue distributes chunks among the streams of a transfer.
type chunkQueue struct {
	mutex  sync.Mutex
	chunks []chunk
}

// takeBatch removes up to maxBytes of chunks, and at least one if any is left.
func (q *chunkQueue) takeBatch(maxBytes int) []chunk {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, size := 0, 0
	for count < min(len(q.chunks), maxBatchChunks) && (count == 0 || size+q.chunks[count].size <= maxBytes) {
		size += q.chunks[count].size
		count++
	}
	batch := q.chunks[:count]
	q.chunks = q.chunks[count:]
	return batch
}

// pullChunks requests chunks from queue on s until none is left, and passes each
// verified batch to store.
func (r *receiver) pullChunks(ctx context.Context, s *stream, queue *chunkQueue, store storeFunc) error {
	group, ctx := errgroup.WithContext(ctx)
	// One more batch is being read, and one more is waiting to enter.
	requested := make(chan []chunk, requestWindow-2)
	var awaitedBytes atomic.Int64
	defer func() { r.abandonBytes(awaitedBytes.Load()) }()
	group.Go(func() error {
		defer close(requested)
		workers.GrowStack()
		return r.requestBatches(ctx, s, queue, requested, &awaitedBytes)
	})
	group.Go(func() error {
		workers.GrowStack()
		for batch := range requested {
			if err := r.readBatch(ctx, s, batch, store); err != nil {
				return err
			}
			awaitedBytes.Add(-sumChunkSizes(batch))
			r.awaitedBytes.Add(-sumChunkSizes(batch))
		}
		return nil
	})
	return group.Wait()
}

// chooseBatchSize returns the number of bytes that each of streamCount streams requests at once.
func chooseBatchSize(limiter *Limiter, streamCount int) int {
	return int(min(max(limiter.getRate()*batchDuration.Seconds()/float64(streamCount), minBatchBytes), maxFrameBytes))
}

func (r *receiver) requestBatches(ctx context.Context, s *stream, queue *chunkQueue, requested chan<- []chunk, awaitedBytes *atomic.Int64) error {
	for {
		batch := queue.takeBatch(chooseBatchSize(r.config.ReceiveLimiter, max(1, r.streamCount)))
		if len(batch) == 0 {
			return nil
		}
		request, err := r.bases.encodeRequest(batch)
		if err != nil {
			return err
		}
		if err := r.reserveBytes(ctx, sumChunkSizes(batch)); err != nil {
			return err
		}
		awaitedBytes.Add(sumChunkSizes(batch))
		if err := s.writeFrame(frameRequest, request); err != nil {
			return err
		}
		select {
		case requested <- batch:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (r *receiver) readBatch(ctx context.Context, s *stream, batch []chunk, store storeFunc) error {
	// A stream that waits holds no buffer, since a cell has dozens of them.
	var received *buffer
	defer func() { received.release() }()
	kind, payload, err := s.readFrameInto(ctx, func(size int) []byte {
		if received == nil {
			received = acquireBuffer()
		}
		return received.resize(size)
	})
	if err != nil {
		return err
	} else if kind != frameData && kind != frameS2Data && kind != frameZstdData && kind != frameFilteredData {
		return s.explainUnexpectedFrame(kind, payload)
	}
	scratch := acquireBuffer()
	defer scratch.release()
	data, err := decodeChunks(kind, payload, batch, r.bases, scratch)
	if err != nil {
		return s.newProtocolError("invalid chunks (%v)", err)
	}
	r.bytesReceived.Add(int64(len(payload)))
	r.config.ReceiveLimiter.refundBytes(len(data) - len(payload))
	if err := verifyChunks(batch, data); err != nil {
		return fmt.Errorf("receive from %s: %w", s.peerName, err)
	}
	return store(batch, data)
}
