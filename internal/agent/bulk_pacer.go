package agent

import (
	"cmp"
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/roundtrip"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

// Times are in milliseconds, and rates in bytes a second.
const (
	// maxQueueDelay is how long bulk data may make control traffic wait, besides an eighth of the round trip for jitter.
	maxQueueDelay = 100
	// The round trip of the idle link is the shortest in the present and the previous baselineWindow.
	baselineWindow  = 10_000
	initialBulkRate = 8 << 10
	minBulkRate     = 1 << 10
	maxBulkRate     = 1 << 34
	// Bulk data moves in pieces of a bulkPiecesPerSecond-th of the rate.
	bulkPiecesPerSecond = 20
	minBulkPieceBytes   = 1 << 10
)

// bulkPacer makes the logs, downloads, uploads and copies on a ground link yield to its control traffic.
//
// No process sees the link's queue, so it is inferred as in LEDBAT (RFC 6817): the rate halves
// while the session's round trip exceeds that of the idle link, and otherwise grows while it is in use.
// The zero value is valid.
type bulkPacer struct {
	// rate is 0 while bulk data is not paced.
	rate     atomic.Int64
	baseline atomic.Int64
	// limiter, unless it is nil, follows rate. It admits the frames of the transfers in order of priority.
	limiter *checkpoint.Limiter

	mutex sync.Mutex
	// minima holds the shortest round trip of the present window, which lasts until windowEnd, and of the previous one.
	minima           [2]int64
	windowEnd        int64
	adjustedAt       int64
	hasBeenCongested bool
	// busyUntil is when the bytes so far have passed at the rate. busyTime is the time of those since adjustedAt.
	busyUntil time.Time
	busyTime  time.Duration
}

// addSample adjusts the rate to a session's present round trip.
func (p *bulkPacer) addSample(now, roundTrip int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.windowEnd == 0 {
		p.minima[0] = roundTrip
	}
	if now >= p.windowEnd {
		p.minima, p.windowEnd = [2]int64{roundTrip, p.minima[0]}, now+baselineWindow
	}
	p.minima[0] = min(p.minima[0], roundTrip)
	baseline, rate := min(p.minima[0], p.minima[1]), p.rate.Load()
	p.baseline.Store(baseline)
	switch {
	case baseline < roundtrip.MinRemote:
		rate = 0
	case rate == 0:
		rate, p.hasBeenCongested = initialBulkRate, false
	case now-p.adjustedAt < baseline:
		return
	case roundTrip > baseline+baseline/8+maxQueueDelay:
		rate, p.hasBeenCongested = max(rate/2, minBulkRate), true
	case 2*p.busyTime.Milliseconds() < now-p.adjustedAt:
		p.hasBeenCongested = false
	case p.hasBeenCongested:
		rate += rate / 8
	default:
		rate *= 2
	}
	if rate = min(rate, maxBulkRate); p.rate.Swap(rate) != rate && p.limiter != nil {
		p.limiter.SetRate(cmp.Or(float64(rate), math.Inf(1)))
	}
	p.adjustedAt, p.busyTime = now, 0
}

// waitForBytes waits for as long as byteCount bytes take at the rate, after those of other connections.
func (p *bulkPacer) waitForBytes(ctx context.Context, byteCount int, rate int64) {
	p.mutex.Lock()
	now := time.Now()
	// A negative delay makes up for a sleep that ended late.
	delay, duration := max(p.busyUntil.Sub(now), -time.Second/bulkPiecesPerSecond), time.Duration(byteCount)*time.Second/time.Duration(rate)
	p.busyUntil, p.busyTime = now.Add(delay+duration), p.busyTime+duration
	p.mutex.Unlock()
	wait.Sleep(ctx, delay)
}

// pacedConnection is a cell's connection with a server or a ground cell.
type pacedConnection struct {
	net.Conn
	// socket is below the TLS of Conn.
	socket net.Conn
	ctx    context.Context
	pacer  *bulkPacer
}

func takePiece(data []byte, rate int64) []byte {
	return data[:min(len(data), max(int(rate/bulkPiecesPerSecond), minBulkPieceBytes))]
}

func (c pacedConnection) Write(data []byte) (totalBytes int, err error) {
	for byteCount := 0; totalBytes < len(data) && err == nil; totalBytes += byteCount {
		piece := data[totalBytes:]
		if rate := c.pacer.rate.Load(); rate > 0 {
			piece = takePiece(piece, rate)
			c.pacer.waitForBytes(c.ctx, len(piece), rate)
		}
		byteCount, err = c.Conn.Write(piece)
	}
	return totalBytes, err
}

func (c pacedConnection) Read(buffer []byte) (int, error) {
	rate := c.pacer.rate.Load()
	if rate == 0 {
		return c.Conn.Read(buffer)
	}
	c.limitReceiveWindow(2 * rate * c.pacer.baseline.Load() / 1000)
	byteCount, err := c.Conn.Read(takePiece(buffer, rate))
	c.pacer.waitForBytes(c.ctx, byteCount, rate)
	return byteCount, err
}

// limitReceiveWindow keeps the server from refilling the socket's whole buffer in one burst.
func (c pacedConnection) limitReceiveWindow(byteCount int64) {
	const maxWindowBytes = 1 << 30
	socket, isSocket := c.socket.(syscall.Conn)
	if !isSocket {
		return
	}
	// These fail only for a connection that is closed, as the next read reports.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, int(min(byteCount, maxWindowBytes)))
		})
	}
}
