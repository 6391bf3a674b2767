// Package progress times out an exchange only while its peer sends nothing, however slow the link is.
package progress

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// ErrTimeout is the cause with which a Watchdog ends its context.
var ErrTimeout = errors.New("the peer is silent")

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Watchdog ends a context once no byte has arrived for its timeout. It is safe for concurrent use.
type Watchdog struct {
	timer   *time.Timer
	timeout atomic.Int64
}

// StartWatchdog returns a running watchdog and its context. The caller must call cancel.
func StartWatchdog(parent context.Context, timeout time.Duration) (_ *Watchdog, _ context.Context, cancel func()) {
	ctx, cancelWithCause := context.WithCancelCause(parent)
	w := &Watchdog{timer: time.AfterFunc(timeout, func() { cancelWithCause(ErrTimeout) })}
	w.timeout.Store(int64(timeout))
	return w, ctx, func() {
		w.Suspend()
		cancelWithCause(nil)
	}
}

// SetTimeout replaces the timeout, and restarts it.
func (w *Watchdog) SetTimeout(timeout time.Duration) {
	w.timeout.Store(int64(timeout))
	w.RecordProgress()
}

// RecordProgress restarts the timeout.
func (w *Watchdog) RecordProgress() { w.timer.Reset(time.Duration(w.timeout.Load())) }

// Suspend stops the timeout until the next call of SetTimeout or RecordProgress.
func (w *Watchdog) Suspend() { w.timer.Stop() }

type observerKey struct{}

// WithObserver returns a context that asks a dial to call onProgress, on its own goroutine, whenever its peer has answered.
func WithObserver(parent context.Context, onProgress func()) context.Context {
	return context.WithValue(parent, observerKey{}, onProgress)
}

// GetObserver returns the function that WithObserver has added to ctx, or one that does nothing.
func GetObserver(ctx context.Context) func() {
	if onProgress, exists := ctx.Value(observerKey{}).(func()); exists {
		return onProgress
	}
	return func() {}
}

// ObserveDial returns a function like dial that calls onProgress for each new connection, and after each read of at least one byte.
func ObserveDial(dial DialFunc, onProgress func()) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		onProgress()
		return &observedConn{connection, onProgress}, nil
	}
}

type observedConn struct {
	net.Conn
	onProgress func()
}

func (c *observedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.onProgress()
	}
	return byteCount, err
}
