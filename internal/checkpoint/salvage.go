package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// maxRefusedChunks bounds the chunks that one holder may lack in one salvage, since each costs a connection.
const maxRefusedChunks = 64

// salvager repairs the local copy of a version from copies that are damaged too.
type salvager struct {
	receiver
	object *object
	// The rest is set once a holder has sent the version's record.
	record  *record
	writer  *writer
	missing []chunk
}

// Salvage is Fetch from holders of which none may have the whole version. It takes each missing
// chunk from the first that can read it, and keeps those that it got even if it fails.
func (t *Transport) Salvage(ctx context.Context, holders []Peer, id ObjectID, version Version, priority Priority) (Snapshot, error) {
	o, err := t.config.Store.openObject(id)
	if err != nil {
		return Snapshot{}, err
	}
	defer o.close()
	s := &salvager{receiver: receiver{transfer: t.newTransfer(id, version, priority)}, object: o}
	failures := []error{fmt.Errorf("salvage object %d version %s from %d holders: %w", id, version, len(holders), ErrNotFound)}
	for _, holder := range holders {
		failures = append(failures, s.pullFromHolder(ctx, holder))
	}
	if s.writer == nil {
		return Snapshot{}, errors.Join(failures...)
	}
	defer s.writer.close()
	if len(s.missing) > 0 {
		return Snapshot{}, errors.Join(append(failures, s.writer.flush())...)
	}
	return s.record.Snapshot, s.writer.commit(s.record)
}

// pullFromHolder adds the missing chunks that holder can read. A holder ends its stream at a damaged chunk, so the next stream begins after that one.
func (s *salvager) pullFromHolder(ctx context.Context, holder Peer) error {
	var refused []chunk
	defer func() { s.missing = slices.Concat(refused, s.missing) }()
	for {
		stream, err := s.openSalvageStream(ctx, holder)
		if err != nil {
			return err
		}
		for err == nil && len(s.missing) > 0 {
			if err = s.pullChunks(stream.ctx, stream, &chunkQueue{chunks: s.missing[:1]}, s.writer.addChunks); err != nil {
				refused = append(refused, s.missing[0])
			}
			s.missing = s.missing[1:]
		}
		stream.finish(nil, err)
		if !errors.Is(err, ErrCorrupt) || len(s.missing) == 0 || len(refused) == maxRefusedChunks {
			return err
		}
	}
}

// openSalvageStream returns a stream on which holder awaits requests for chunks.
func (s *salvager) openSalvageStream(ctx context.Context, holder Peer) (*stream, error) {
	opened, err := s.dialStream(ctx, holder, s.newHello(pb.Operation_OPERATION_FETCH))
	if err != nil {
		return nil, err
	}
	offered, err := s.receiveRecord(opened)
	if err == nil && s.writer == nil {
		w := s.object.newWriter(offered.State.Bytes + offered.Result.Bytes)
		if s.missing, err = w.findMissingChunks(ctx, listChunks(offered)); err == nil {
			s.record, s.writer = offered, w
		}
	}
	if err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}
