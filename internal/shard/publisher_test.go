package shard

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
)

// intervalSink records the shortest and the longest time between two responses.
type intervalSink struct{ lastTime, minInterval, maxInterval int64 }

func (*intervalSink) IsReady() bool { return true }

func (*intervalSink) Close() {}

func (s *intervalSink) Send(response *agentpb.SessionResponse) {
	interval := response.LedgerTime - s.lastTime
	s.lastTime = response.LedgerTime
	s.minInterval, s.maxInterval = min(s.minInterval, interval), max(s.maxInterval, interval)
}

func TestKeepalivesAreRarerWithManySessionsAndKeepTheirBound(t *testing.T) {
	for _, test := range []struct{ sessionCount, minInterval, maxInterval int64 }{
		{sessionCount: 640, minInterval: 400, maxInterval: agentpb.HeartbeatInterval.Milliseconds()},
		{sessionCount: 8000, minInterval: 900, maxInterval: agentpb.MaxHeartbeatInterval.Milliseconds()},
	} {
		p, sinks := newPublisher(), make([]intervalSink, test.sessionCount)
		for index := range sinks {
			sinks[index].minInterval = 1 << 60
			p.addSession(newSession(&sinks[index]), 0)
		}
		for now := range int64(3000) {
			p.maintainSessions(now)
			p.sendResponses(now, 0)
		}
		for _, sink := range sinks {
			if sink.lastTime == 0 || sink.minInterval < test.minInterval || sink.maxInterval > test.maxInterval {
				t.Fatalf("intervals = %+v, expected %+v", sink, test)
			}
		}
	}
}
