// Package balance measures the load of shards, and moves leaders and slots away from
// the saturated ones. It has no I/O or clock. journal/load-balancing.md has the figures.
package balance

import (
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

const (
	// SampleInterval is the interval between calls of Monitor.RecordSamples.
	SampleInterval = 100 * time.Millisecond
	// averagedSamples is the time constant of a shard's averages.
	averagedSamples = 20
)

// Sample is the state of a shard on its leader.
type Sample struct {
	// HasBacklog is set if submissions wait for the shard or for its leader's server.
	HasBacklog bool
	// ExecutedCommands counts from the start of the replica.
	ExecutedCommands uint64
}

// Monitor averages the samples of the shards that a server leads. The zero value is valid.
type Monitor struct {
	mutex   sync.Mutex
	byShard map[uint32]average
}

type average struct {
	saturation, commandsPerSecond float64
	executedCommands              uint64
}

// RecordSamples forgets the shards that samples omits.
func (m *Monitor) RecordSamples(samples map[uint32]Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := make(map[uint32]average, len(samples))
	for shard, sample := range samples {
		value, isKnown := m.byShard[shard]
		if isKnown && sample.ExecutedCommands >= value.executedCommands {
			rate := float64(sample.ExecutedCommands-value.executedCommands) / SampleInterval.Seconds()
			value.commandsPerSecond += (rate - value.commandsPerSecond) / averagedSamples
		}
		value.executedCommands = sample.ExecutedCommands
		value.saturation -= value.saturation / averagedSamples
		if sample.HasBacklog {
			value.saturation += 1.0 / averagedSamples
		}
		next[shard] = value
	}
	m.byShard = next
}

// ListLoads returns the averages, in no order.
func (m *Monitor) ListLoads() (loads []*serverpb.ShardLoad) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for shard, value := range m.byShard {
		loads = append(loads, &serverpb.ShardLoad{Shard: shard, Saturation: value.saturation, CommandsPerSecond: value.commandsPerSecond})
	}
	return loads
}
