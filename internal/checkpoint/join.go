package checkpoint

import (
	"context"
	"crypto/rand"
)

// joinKey identifies a parallel stream that the receiver of a push awaits. Only
// the sender knows how to dial, so the receiver asks it to, with a token.
type joinKey struct{ peerName, token string }

type pendingJoin struct {
	ctx    context.Context
	joined chan *stream
}

// requestJoin asks the sender on main for another stream, which lives until ctx
// ends.
func (t *Transport) requestJoin(ctx context.Context, main *stream) (*stream, error) {
	key := joinKey{main.peerName, rand.Text()}
	pending := pendingJoin{ctx, make(chan *stream)}
	t.pendingJoins.Store(key, pending)
	defer t.pendingJoins.Delete(key)
	if err := main.writeFrame(frameAddStream, []byte(key.token)); err != nil {
		return nil, err
	}
	select {
	case s := <-pending.joined:
		return s, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// acceptJoin passes s to the transfer that awaits it, if that is still running,
// and returns when the transfer no longer uses it.
func (t *Transport) acceptJoin(s *stream, token string) {
	value, exists := t.pendingJoins.LoadAndDelete(joinKey{s.peerName, token})
	if !exists {
		return
	}
	pending := value.(pendingJoin)
	stop := context.AfterFunc(pending.ctx, s.close)
	defer stop()
	select {
	case pending.joined <- s:
		<-s.ctx.Done()
	case <-s.ctx.Done():
	}
}
