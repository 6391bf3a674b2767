package progress

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestWatchdogExpiresOneTimeoutAfterTheLastByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watchdog, ctx, cancel := StartWatchdog(t.Context(), 2*time.Second)
		defer cancel()
		client, server := net.Pipe()
		dial := ObserveDial(func(context.Context, string, string) (net.Conn, error) { return client, nil }, watchdog.RecordProgress)
		go io.Copy(io.Discard, require.Value(dial(ctx, "", ""))) //nolint:errcheck // It ends with server.
		defer server.Close()
		startTime := time.Now()
		for range 10 {
			time.Sleep(time.Second)
			require.Value(server.Write([]byte{0}))
		}
		<-ctx.Done()
		if elapsed := time.Since(startTime); elapsed != 12*time.Second || !errors.Is(context.Cause(ctx), ErrTimeout) {
			t.Errorf("the context ended after %v with %v, expected 12s and %v", elapsed, context.Cause(ctx), ErrTimeout)
		}
	})
}
