package enroll

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// modelledConn counts the SYNs of its dial.
type modelledConn struct {
	net.Conn
	synCount int
}

func (modelledConn) Close() error { return nil }

func TestDialSucceedsSoonAfterAGap(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		for gap := time.Minute; gap < time.Minute+dialTimeout; gap += 170 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				contactAt := time.Now().Add(gap)
				dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
					synCount := 1
					for delay := time.Second; time.Now().Before(contactAt) && wait.Sleep(ctx, delay); delay *= 2 {
						synCount++
					}
					wait.Sleep(ctx, roundTrip)
					return modelledConn{synCount: synCount}, ctx.Err()
				}

				connection := require.Value(dialUntilAnswered(t.Context(), dial, ""))

				delay, synCount := time.Since(contactAt), connection.(modelledConn).synCount
				if roundTrip < slowDialDuration && (delay > dialInterval+roundTrip || synCount > 2) || delay > 2*dialInterval+roundTrip {
					t.Errorf("round trip %v, gap %v: connected %v after the contact, with %d SYNs", roundTrip, gap, delay, synCount)
				}
			})
		}
	}
}

func TestRefusedDialIsNotRepeated(t *testing.T) {
	dial := func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }

	if _, err := dialUntilAnswered(t.Context(), dial, ""); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("error = %v, expected the refusal", err)
	}
}
