package agent

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// inquiryTimeout is for how long a silent partner delays the resumption of a job after a reset.
const inquiryTimeout = 500 * time.Millisecond

// offerHandoff implements core.OperationOffer.
func (c *cell) offerHandoff(ctx context.Context, operation *core.Operation) error {
	partner := checkpoint.Peer{Name: ledger.GetPartner(operation.Task)}
	if operation.Offer.Inquiry != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, inquiryTimeout)
		defer cancel()
		partner.Address = c.storedAddresses[partner.Name]
	}
	c.mutex.Lock()
	inputSources := proto.CloneOf(c.inputSources[operation.ID])
	c.mutex.Unlock()
	for _, source := range inputSources.GetSources() {
		source.Caches = slices.Insert(source.Caches, 0, &agentpb.InputHolder{Cell: c.name})
	}
	encoded, err := proto.Marshal(&agentpb.PeerOffer{Offer: operation.Offer, InputSources: inputSources})
	if err != nil {
		return err
	}
	return c.transport.OfferHandoff(ctx, partner, checkpoint.ObjectID(operation.ID), encoded)
}

// acceptHandoff implements checkpoint.TransportConfig.AcceptHandoff.
func (c *cell) acceptHandoff(peerName string, encoded []byte) error {
	message := &agentpb.PeerOffer{}
	err := proto.Unmarshal(encoded, message)
	if err != nil {
		return err
	}
	c.applyInput(func(int64) {
		taskID := message.Offer.GetTask().GetId()
		hadClaim := c.core.HasClaim(taskID)
		if err = c.core.AcceptHandoff(peerName, message.Offer); !hadClaim && c.core.HasClaim(taskID) {
			c.inputSources[taskID] = message.InputSources
		}
	})
	return err
}
