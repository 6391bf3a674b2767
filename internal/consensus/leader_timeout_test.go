package consensus

import (
	"testing"
	"time"
)

func TestLeaderTimeoutGrowsMoreSlowlyBetweenDistantRegions(t *testing.T) {
	detector := failureDetector{peakDelay: 10 * time.Millisecond}
	for roundTripMilliseconds, expectedMilliseconds := range map[time.Duration]int64{1: 150, 50: 250, 80: 370, 150: 370, 250: 550, 500: 700} {
		if actual := detector.computeTimeout(roundTripMilliseconds * time.Millisecond).Milliseconds(); actual != expectedMilliseconds {
			t.Errorf("timeout at a round trip of %d ms = %d ms, expected %d ms", roundTripMilliseconds, actual, expectedMilliseconds)
		}
	}
}
