package link

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newPath(conditions scenario.LinkConditions, gap time.Duration) Path {
	gapEnd := time.Now().Add(gap)
	return Path{{GetState: func() scenario.LinkState {
		return scenario.LinkState{LinkConditions: conditions, IsDown: time.Now().Before(gapEnd)}
	}}}
}

func TestConnectionsShareTheRateAndEachPaysTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, startTime := newPath(scenario.LinkConditions{RoundTripSeconds: 0.7, BitsPerSecond: 120_000}, 0), time.Now()
		var senders sync.WaitGroup
		for range 4 {
			senders.Go(func() { require.NoError(t, path.Transmit(t.Context(), 10*maxPayloadBytes)) })
		}
		senders.Wait()
		if elapsed, expected := time.Since(startTime), 4350*time.Millisecond; elapsed != expected {
			t.Errorf("40 packets took %v, expected %v", elapsed, expected)
		}
	})
}

func TestTimeScaleShortensTheQueueBehindABulkTransfer(t *testing.T) {
	for timeScale, expected := range map[float64]time.Duration{0: 500 * time.Millisecond, 10: 50 * time.Millisecond, 500: minQueueDuration} {
		synctest.Test(t, func(t *testing.T) {
			path := newPath(scenario.LinkConditions{BitsPerSecond: 12e6}, 0) // A packet takes 1 ms.
			path[0].TimeScale = timeScale
			var sender sync.WaitGroup
			defer sender.Wait()
			sender.Go(func() { require.NoError(t, path.Transmit(t.Context(), 2000*maxPayloadBytes)) })
			time.Sleep(time.Second)
			startTime := time.Now()
			require.NoError(t, path.Transmit(t.Context(), 1))
			if elapsed := time.Since(startTime); elapsed < expected || elapsed > expected+2*time.Millisecond {
				t.Errorf("time scale %g: a byte took %v, expected %v", timeScale, elapsed, expected)
			}
		})
	}
}

func TestGapDelaysAStreamUntilItsNextRetransmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, startTime := newPath(scenario.LinkConditions{RoundTripSeconds: 0.8}, 5*time.Second), time.Now()
		require.NoError(t, path.Transmit(t.Context(), 1))
		if elapsed, expected := time.Since(startTime), (1000+2000+4000+400)*time.Millisecond; elapsed != expected {
			t.Errorf("a byte took %v, expected %v", elapsed, expected)
		}
	})
}

func TestLossDelaysBytesButKeepsThemInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, startTime := make([]byte, 1<<20), time.Now()
		rand.Read(sent)
		var received []byte
		stream := newPath(scenario.LinkConditions{LossFraction: 0.2}, 0).OpenStream(t.Context(), func(data []byte) error {
			received = append(received, data...)
			return nil
		})
		_, err := stream.Write(sent)
		require.NoError(t, err)
		require.NoError(t, stream.Close())
		if elapsed := time.Since(startTime); !bytes.Equal(received, sent) || elapsed < minRetransmissionTimeout {
			t.Errorf("received %d bytes in %v, expected the %d sent after a retransmission", len(received), elapsed, len(sent))
		}
	})
}

func TestPacketsOfOneWriteAreCoalescedButNeverEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type delivery struct {
			packetCount int
			elapsed     time.Duration
		}
		var deliveries []delivery
		startTime := time.Now()
		path := newPath(scenario.LinkConditions{BitsPerSecond: 12e6}, 0) // A packet takes 1 ms.
		stream := path.OpenStream(t.Context(), func(data []byte) error {
			deliveries = append(deliveries, delivery{len(data) / maxPayloadBytes, time.Since(startTime)})
			return nil
		})
		for _, packetCount := range []int{1, 15, 2} {
			_, err := stream.Write(make([]byte, packetCount*maxPayloadBytes))
			require.NoError(t, err)
		}
		require.NoError(t, stream.Close())
		expected := []delivery{{1, time.Millisecond}, {11, 12 * time.Millisecond}, {4, 16 * time.Millisecond}, {2, 18 * time.Millisecond}}
		if !slices.Equal(deliveries, expected) {
			t.Errorf("deliveries are %v, expected %v", deliveries, expected)
		}
	})
}
