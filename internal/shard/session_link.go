package shard

import (
	"sync"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/roundtrip"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

// sessionLink is what the requests of a session show about its link. It is safe for concurrent use. Times are in milliseconds.
type sessionLink struct {
	mutex     sync.Mutex
	estimator roundtrip.Estimator
	// status is as of the last request, which arrived at receivedAt.
	status     liveness.LinkStatus
	receivedAt int64
	// silentUntil is when the last silence ended that made the cells unreachable, or 0.
	silentUntil int64
	// isSilenceRepeated is set if no response was answered between that silence and the previous one, as on a link that is slow and not down.
	isSilenceRepeated bool
	// lastEchoedTime is that of the last request.
	lastEchoedTime int64
	// unsentSample is the last round trip, until a response has carried it.
	unsentSample int64
}

// observeRequest reports whether request is the first to acknowledge the session's schedules.
func (l *sessionLink) observeRequest(now int64, request *agentpb.SessionRequest) (isAcknowledgement bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.receivedAt != 0 && now-l.receivedAt >= liveness.UnreachableTimeout+l.status.Allowance {
		l.silentUntil, l.isSilenceRepeated = now, l.lastEchoedTime < l.silentUntil
	}
	// A gap may deliver the last requests of a stream that its agent has long left. They show nothing of what the cell has done since.
	awaitsSchedule := request.AwaitsSchedules || request.EchoedTime != 0 && request.EchoedTime < l.silentUntil
	isAcknowledgement = l.status.AwaitsSchedule && !awaitsSchedule
	l.status, l.receivedAt = liveness.LinkStatus{AwaitsSchedule: awaitsSchedule, LiveNeighbors: request.LiveNeighbors}, now
	if request.EchoedTime != 0 {
		l.status.Lag, l.lastEchoedTime = max(0, now-request.EchoedTime), request.EchoedTime
	}
	// The length of a gap is no round trip. A cell that has died in the gap would keep the allowance for it.
	if request.EchoedTime != 0 && (request.EchoedTime >= l.silentUntil || l.isSilenceRepeated) {
		l.unsentSample = min(max(1, l.status.Lag-int64(request.EchoDelay)), roundtrip.MaxAllowance)
		l.estimator.AddSample(l.unsentSample)
	}
	l.status.Allowance = l.estimator.GetAllowance()
	if request.EchoedTime == 0 {
		l.status.Allowance = min(int64(request.TimeoutAllowance), roundtrip.MaxAllowance)
	}
	return isAcknowledgement
}

// getStatus returns the status of the last request, with its lag as of now.
func (l *sessionLink) getStatus(now int64) liveness.LinkStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := l.status
	status.Lag += max(0, now-l.receivedAt)
	return status
}

// isSilent reports whether no request has arrived for timeout, plus the link's allowance.
func (l *sessionLink) isSilent(now, timeout int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return now-l.receivedAt >= timeout+l.status.Allowance
}

// takeSample returns the value of SessionResponse.RoundTrip, and by how much the next keepalive may then be delayed.
func (l *sessionLink) takeSample() (roundTrip uint32, keepaliveDelay int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	roundTrip, l.unsentSample = uint32(l.unsentSample), 0
	return roundTrip, l.estimator.GetHeartbeatDelay()
}

func (l *sessionLink) getBatchDelay() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.estimator.GetBatchDelay()
}
