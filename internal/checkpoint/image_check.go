package checkpoint

import (
	"context"
	"errors"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// CheckImage returns the result of peer's TransportConfig.CheckImage for the requirements of a process image of object id.
func (t *Transport) CheckImage(ctx context.Context, peer Peer, id ObjectID, requirements []byte) error {
	hello := t.newTransfer(id, Version{}, 0).newHello(pb.Operation_OPERATION_CHECK_IMAGE)
	hello.ImageRequirements = requirements
	answered, err := t.openRemoteTree(ctx, peer, hello)
	if err == nil {
		answered.Close()
	}
	return err
}

func (t transfer) acceptImageCheck(s *stream, requirements []byte) error {
	_, err := t.authorize(s, false)
	if err == nil && t.config.CheckImage == nil {
		err = errors.ErrUnsupported
	} else if err == nil {
		err = t.config.CheckImage(requirements)
	}
	return s.writeMessage(frameReply, &pb.Reply{Failure: encodeFailure(err)})
}
