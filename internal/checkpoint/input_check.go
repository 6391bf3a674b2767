package checkpoint

import (
	"context"
	"errors"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// CheckInputs returns the result of peer's TransportConfig.CheckInputs for object id. It returns
// nil for a failure without a code, which is how an earlier release refuses the operation.
func (t *Transport) CheckInputs(ctx context.Context, peer Peer, id ObjectID) error {
	answered, err := t.openRemoteTree(ctx, peer, t.newTransfer(id, Version{}, 0).newHello(pb.Operation_OPERATION_CHECK_INPUTS))
	if err == nil {
		answered.Close()
	} else if remote, isRemote := errors.AsType[*remoteError](err); isRemote && remote.sentinel == nil {
		return nil
	}
	return err
}

func (t transfer) acceptInputCheck(s *stream) error {
	_, err := t.authorize(s, false)
	if err == nil && t.config.CheckInputs != nil {
		if err = t.config.CheckInputs(s.ctx, t.id); err != nil {
			err = &remoteError{err.Error(), ErrNotFound}
		}
	}
	return s.writeMessage(frameReply, &pb.Reply{Failure: encodeFailure(err)})
}
