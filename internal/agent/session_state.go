package agent

import (
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/roundtrip"
)

// streamState is what the sender and the receiver of one stream share.
type streamState struct {
	neighbors neighborProber

	mutex sync.Mutex
	// offered holds the schedule with which each cell has registered, until the answer.
	offered map[*cell]agentpb.HeldSchedule
	// unanswered holds the cells that have had neither a schedule nor a refusal.
	unanswered map[*cell]struct{}
	// echoedTime is the ledger time of the last response applied, which arrived at the agent's time receivedAt.
	echoedTime, receivedAt int64
}

func newStreamState(cells []*cell) *streamState {
	state := &streamState{offered: map[*cell]agentpb.HeldSchedule{}, unanswered: map[*cell]struct{}{}}
	for _, c := range cells {
		state.unanswered[c] = struct{}{}
	}
	return state
}

func (s *streamState) recordOffer(c *cell, held agentpb.HeldSchedule) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.offered[c] = held
}

// recordAnswer returns the schedule that the cell has offered, and whether the cell was the last without an answer.
func (s *streamState) recordAnswer(c *cell) (held agentpb.HeldSchedule, isLast bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held, hadUnanswered := s.offered[c], len(s.unanswered) > 0
	delete(s.offered, c)
	delete(s.unanswered, c)
	return held, hadUnanswered && len(s.unanswered) == 0
}

func (s *streamState) recordResponse(ledgerTime, receivedAt int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.echoedTime, s.receivedAt = ledgerTime, receivedAt
}

// fillHeartbeat sets the fields that every request has. The neighbors are read last, so they are at least as new as the echo.
func (s *streamState) fillHeartbeat(now int64, request *agentpb.SessionRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request.AwaitsSchedules = len(s.unanswered) > 0
	if s.echoedTime != 0 {
		request.EchoedTime, request.EchoDelay = s.echoedTime, uint32(max(0, now-s.receivedAt))
	}
	request.LiveNeighbors = s.neighbors.listLiveNeighbors()
}

// linkTimer is a roundtrip.Estimator that is safe for concurrent use.
type linkTimer struct {
	mutex     sync.Mutex
	estimator roundtrip.Estimator
}

// addSample records a round trip, and returns the current one. Both are in milliseconds.
func (t *linkTimer) addSample(roundTrip int64) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.estimator.AddSample(roundTrip)
	return t.estimator.GetCurrent()
}

func (t *linkTimer) getAllowance() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Duration(t.estimator.GetAllowance()) * time.Millisecond
}

func (t *linkTimer) getBatchDelay() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Duration(t.estimator.GetBatchDelay()) * time.Millisecond
}
