package checkpoint

import (
	"context"
	"fmt"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// OfferHandoff returns the result of peer's TransportConfig.AcceptHandoff for offer, which concerns object id.
func (t *Transport) OfferHandoff(ctx context.Context, peer Peer, id ObjectID, offer []byte) error {
	hello := t.newTransfer(id, Version{}, 0).newHello(pb.Operation_OPERATION_OFFER_HANDOFF)
	hello.HandoffOffer = offer
	answered, err := t.openRemoteTree(ctx, peer, hello)
	if err == nil {
		answered.Close()
	}
	return err
}

func (t *Transport) acceptHandoff(s *stream, offer []byte) error {
	err := t.config.AcceptHandoff(s.peerName, offer)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	return s.writeMessage(frameReply, &pb.Reply{Failure: encodeFailure(err)})
}
