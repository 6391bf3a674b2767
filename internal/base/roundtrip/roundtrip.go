// Package roundtrip derives timeouts and pacing from a connection's measured round trips. Times are in milliseconds.
package roundtrip

const (
	// A timeout allows timeoutFactor round trips, which covers two retransmissions.
	timeoutFactor = 4
	// MaxAllowance bounds the result of GetAllowance.
	MaxAllowance = 20_000
	// A round trip below MinRemote is that of a local network, where delay comes from busy processors and not from a link.
	MinRemote = 20
	// Round trips up to fastRoundTrip cause no pacing.
	fastRoundTrip   = 100
	maxPacingExcess = 2_000
)

// Estimator follows the round trip of one link, queueing included. The zero value is that of an ideal link.
type Estimator struct {
	// peak rises quickly and decays slowly, since a timeout that is too short costs more than one that is too long.
	peak             int64
	latest, previous int64
}

// AddSample records a round trip.
func (e *Estimator) AddSample(roundTrip int64) {
	e.latest, e.previous = max(1, roundTrip), e.latest
	switch sample := min(e.latest, MaxAllowance/timeoutFactor); {
	case e.previous == 0:
		e.peak = sample
	case sample > e.peak:
		e.peak = (e.peak + sample) / 2
	default:
		e.peak = (7*e.peak + sample) / 8
	}
}

// GetAllowance returns the time to add to a timeout that suits an ideal link.
func (e *Estimator) GetAllowance() int64 { return timeoutFactor * e.peak }

// GetCurrent returns the present round trip. It ignores a single late message.
func (e *Estimator) GetCurrent() int64 { return min(e.latest, e.previous) }

// GetHeartbeatDelay returns the time to add between heartbeats, so that they yield a congested link.
func (e *Estimator) GetHeartbeatDelay() int64 {
	return min(max(0, e.GetCurrent()-fastRoundTrip), maxPacingExcess)
}

// GetBatchDelay returns the time to wait after a message, in which later ones merge and share their packet headers.
func (e *Estimator) GetBatchDelay() int64 { return e.GetHeartbeatDelay() / 4 }
