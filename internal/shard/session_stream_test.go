package shard

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/framed"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// joiningStream receives like an agent.
type joiningStream struct {
	SessionStream
	joiner          agentpb.UpdateJoiner
	updates         []*agentpb.ScheduleUpdate
	maxMessageBytes int
}

func (s *joiningStream) Send(response *agentpb.SessionResponse) error {
	s.maxMessageBytes = max(s.maxMessageBytes, response.SizeVT())
	for _, update := range response.Updates {
		if s.joiner.Join(update) {
			s.updates = append(s.updates, update)
		}
	}
	return nil
}

func TestScheduleLargerThanAMessageArrivesAsOneUpdate(t *testing.T) {
	name, objects := strings.Repeat("n", 1000), make([]*ledgerpb.Object, 2*framed.MaxMessageBytes/1000)
	for index := range objects {
		objects[index] = &ledgerpb.Object{Id: uint64(index), Name: name}
	}
	stream := &joiningStream{}

	err := sendInParts(stream, &agentpb.SessionResponse{Updates: []*agentpb.ScheduleUpdate{{Cell: "a", Full: true, Objects: objects}, {Cell: "b"}}})

	if err != nil || stream.maxMessageBytes > framed.MaxMessageBytes || len(stream.updates) != 2 {
		t.Fatalf("%d updates in messages of up to %d bytes, error = %v, expected 2 within %d",
			len(stream.updates), stream.maxMessageBytes, err, framed.MaxMessageBytes)
	}
	if first, second := stream.updates[0], stream.updates[1]; !first.Full || !slices.Equal(first.Objects, objects) || len(second.Objects) != 0 {
		t.Errorf("full = %t with %d and %d objects, expected %d in the first update", first.Full, len(first.Objects), len(second.Objects), len(objects))
	}
}
