package router

import (
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/roundtrip"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// scheduleStream turns the ledger's tasks into those that an agent receives.
type scheduleStream struct {
	shard.SessionStream
	// openTask is Config.OpenScheduledTask.
	openTask func(*ledgerpb.Task) (*ledgerpb.Task, error)
	specs    agentpb.SpecCache
	deltas   agentpb.DeltaCodec
	// remoteSampleCount counts the round trips in a row that were too long for a local network.
	remoteSampleCount int
}

// Deltas save bytes and cost CPU time, so they are only for ground links.
const (
	// A busy local network rarely reaches minRemoteSamples.
	minRemoteSamples = 8
	// A response with more than maxDeltaUpdates is for more cells than share a ground link.
	maxDeltaUpdates = 32
)

func (s *scheduleStream) Send(response *agentpb.SessionResponse) (err error) {
	if response.RoundTrip >= roundtrip.MinRemote {
		s.remoteSampleCount++
	} else if response.RoundTrip != 0 {
		s.remoteSampleCount = 0
	}
	for _, update := range response.Updates {
		for index := 0; s.openTask != nil && index < len(update.Tasks); index++ {
			if update.Tasks[index], err = s.openTask(update.Tasks[index]); err != nil {
				return err
			}
		}
		s.specs.Omit(update)
		if s.remoteSampleCount >= minRemoteSamples && len(response.Updates) <= maxDeltaUpdates {
			s.deltas.Encode(update)
		} else {
			s.deltas.Skip(update)
		}
	}
	return s.SessionStream.Send(response)
}
