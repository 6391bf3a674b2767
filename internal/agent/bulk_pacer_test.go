package agent

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// queueingConnection is a link with an unbounded queue.
type queueingConnection struct {
	net.Conn
	bytesPerSecond int
	busyUntil      time.Time
}

func (c *queueingConnection) getQueueDelay() time.Duration { return max(0, time.Until(c.busyUntil)) }

func (c *queueingConnection) Write(data []byte) (int, error) {
	c.busyUntil = time.Now().Add(c.getQueueDelay() + time.Duration(len(data))*time.Second/time.Duration(c.bytesPerSecond))
	return len(data), nil
}

func TestBulkDataUsesMostOfALinkAndKeepsItsQueueShort(t *testing.T) {
	const roundTrip, sampleInterval, seconds = 250, 600 * time.Millisecond, 120
	for _, bytesPerSecond := range []int{16_000, 1_250_000} {
		synctest.Test(t, func(t *testing.T) {
			link, pacer, startTime := &queueingConnection{bytesPerSecond: bytesPerSecond}, &bulkPacer{}, time.Now()
			connection, data := pacedConnection{Conn: link, ctx: t.Context(), pacer: pacer}, make([]byte, 1000)
			var totalBytes, sampleCount int
			var totalDelay time.Duration
			for elapsed := time.Duration(0); elapsed < seconds*time.Second; elapsed = time.Since(startTime) {
				if elapsed >= time.Duration(sampleCount)*sampleInterval {
					sampleCount, totalDelay = sampleCount+1, totalDelay+link.getQueueDelay()
					pacer.addSample(elapsed.Milliseconds(), roundTrip+link.getQueueDelay().Milliseconds())
				}
				byteCount, _ := connection.Write(data)
				totalBytes += byteCount
			}
			if meanDelay := totalDelay / time.Duration(sampleCount); meanDelay > 150*time.Millisecond || totalBytes < seconds*bytesPerSecond/2 {
				t.Errorf("%d bytes a second carried %d bytes with a mean queue of %v, expected half of the capacity and at most 150ms", bytesPerSecond, totalBytes, meanDelay)
			}
		})
	}
}

func TestBulkDataIsNotPacedOnABusyLocalNetwork(t *testing.T) {
	var pacer bulkPacer
	for index, roundTrip := range []int64{1, 900, 2_000, 3} {
		if pacer.addSample(int64(index)*1_000, roundTrip); pacer.rate.Load() != 0 {
			t.Errorf("rate after a round trip of %d ms = %d, expected no limit", roundTrip, pacer.rate.Load())
		}
	}
}
