package client

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// backlogPeriodCount periods together last for MaxWait.
const backlogPeriodCount = 8

var errShed = status.Error(codes.ResourceExhausted, "the server would not answer within StreamOptions.MaxWait; the request is safe to submit again")

// backlogMeter estimates how long a new request would wait on a stream. An overloaded server
// holds a stream back, and the transport then buffers many seconds of requests.
// Times are offsets from endpointPool.epoch.
type backlogMeter struct {
	// reachedCount is one more than the highest index that the server has answered. Earlier
	// requests without an answer wait for another shard, and delay no later one.
	reachedCount uint64
	// periodCounts holds reachedCount at the start of each recent period, the oldest first.
	periodCounts [backlogPeriodCount]uint64
	periodEnd    int64
}

// countAdmitted returns how many more requests may be sent, of at most count, if sentCount have been, and the oldest
// beyond reachedCount at oldestSendTime. They must fit in what the server has answered in about the last maxWait.
func (m *backlogMeter) countAdmitted(now int64, maxWait time.Duration, count int, sentCount uint64, oldestSendTime int64) int {
	if now >= m.periodEnd {
		copy(m.periodCounts[:], m.periodCounts[1:])
		m.periodCounts[backlogPeriodCount-1], m.periodEnd = m.reachedCount, now+int64(maxWait/backlogPeriodCount)
	}
	// The recent rate of a server that keeps up says nothing about its capacity.
	if now-oldestSendTime < int64(maxWait/4) {
		return count
	}
	return max(0, min(count, int(m.reachedCount-m.periodCounts[0])-int(sentCount-m.reachedCount)))
}

// shedExcess returns the prefix of batch that the server is expected to answer within MaxWait, and fails the rest.
func (s *shardStream) shedExcess(batch []*Submission) []*Submission {
	now := s.queue.client.pool.readClock()
	s.mutex.Lock()
	oldestSendTime := now
	if offset := s.backlog.reachedCount - s.firstIndex; offset < uint64(len(s.pending)) {
		oldestSendTime = s.pending[offset].sendTime
	}
	count := s.backlog.countAdmitted(now, s.queue.options.MaxWait, len(batch), s.firstIndex+uint64(len(s.pending)), oldestSendTime)
	s.mutex.Unlock()
	s.queue.failSubmissions(batch[count:], errShed)
	return batch[:count]
}
