package checkpoint

import (
	"context"
	"errors"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// AwaitStaging returns the result of peer's TransportConfig.AwaitStaging for object id.
func (t *Transport) AwaitStaging(ctx context.Context, peer Peer, id ObjectID) error {
	answered, err := t.openRemoteTree(ctx, peer, t.newTransfer(id, Version{}, 0).newHello(pb.Operation_OPERATION_AWAIT_STAGING))
	if err == nil {
		answered.Close()
	}
	return err
}

func (t transfer) acceptStagingWait(s *stream) error {
	_, err := t.authorize(s, false)
	if err == nil {
		if err = t.config.AwaitStaging(s.ctx, t.id); err != nil && !errors.Is(err, ErrNotFound) {
			err = &remoteError{err.Error(), ErrUnreachable}
		}
	}
	return s.writeMessage(frameReply, &pb.Reply{Failure: encodeFailure(err)})
}
