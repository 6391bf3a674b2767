package consensus

import (
	"testing"
	"time"
)

// TestSlowSampleConfirmsNoWrongClock steps the leader's wall clock while its pings take almost maxClockError.
func TestSlowSampleConfirmsNoWrongClock(t *testing.T) {
	const pingDelay, step = 950 * time.Millisecond, 1400 * time.Millisecond
	g := newManualGroup(t, "a", "b", "c")
	isDue := func(message Message) bool {
		ping := message.Header.GetPing()
		return message.From != "a" || ping == nil || g.now-time.Duration(ping.GetSentNanoseconds()) >= pingDelay
	}
	g.runFor(2*time.Second, isDue)
	g.wallOffsets["a"] = step
	for range 100 {
		g.runFor(TickInterval, isDue)
		if lead := g.nodes["a"].Now().Sub(g.nodes["b"].Now()); g.nodes["a"].Status().Ready && lead > maxClockError {
			t.Fatalf("the ready leader's time is %v ahead, expected at most %v", lead, maxClockError)
		}
	}
}

func TestStallBetweenClockReadingsIsNoStep(t *testing.T) {
	stall := 10 * TickInterval
	host := NewHost(HostConfig{WallClock: func() time.Time {
		time.Sleep(stall)
		stall = 0
		return time.Now()
	}})
	defer host.Close()
	stalledOrigin := host.readClock().getWallOrigin()
	laterOrigin := host.readClock().getWallOrigin()
	if step := time.Duration(stalledOrigin - laterOrigin); step.Abs() > 2*TickInterval {
		t.Errorf("two readings differ by a step of %v, expected at most %v", step, 2*TickInterval)
	}
}
