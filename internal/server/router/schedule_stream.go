package router

import (
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// scheduleStream turns the ledger's tasks into those that an agent receives.
type scheduleStream struct {
	shard.SessionStream
	// openTask is Config.OpenScheduledTask.
	openTask func(*ledgerpb.Task) (*ledgerpb.Task, error)
	specs    *agentpb.SpecCache
}

func (s scheduleStream) Send(response *agentpb.SessionResponse) (err error) {
	for _, update := range response.Updates {
		for index := 0; s.openTask != nil && index < len(update.Tasks); index++ {
			if update.Tasks[index], err = s.openTask(update.Tasks[index]); err != nil {
				return err
			}
		}
		s.specs.Omit(update)
	}
	return s.SessionStream.Send(response)
}
