package agent

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

func TestChainProbeFindsADeadLinkOnceAndToleratesALostPacket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lossyCount, deadCount atomic.Int32
		prober := &chainProber{dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			isLost := address == "lossy" && lossyCount.Add(1) == 1 || address == "dead" && deadCount.Add(1) > 0
			if isLost {
				<-ctx.Done()
			}
			if !wait.Sleep(ctx, 100*time.Millisecond) {
				return nil, errors.New("no answer")
			}
			connection, _ := net.Pipe()
			return connection, nil
		}}
		expectIndex := func(expectedIndex int, expectedDelay time.Duration, addresses ...string) {
			t.Helper()
			start := time.Now()
			if index := prober.findUnreachable(t.Context(), start, addresses); index != expectedIndex || time.Since(start) != expectedDelay {
				t.Errorf("index in %q = %d after %v, expected %d after %v", addresses, index, time.Since(start), expectedIndex, expectedDelay)
			}
		}

		expectIndex(3, chainProbeTimeout, "near", "", "lossy", "dead")
		expectIndex(0, 0, "dead")
		if count := deadCount.Load(); count != 2 {
			t.Errorf("%d connections to the dead peer, expected the 2 of one probe", count)
		}
		time.Sleep(chainProbeWindow)
		expectIndex(-1, 0, "dead")
		time.Sleep(chainProbeInterval)
		expectIndex(-1, 100*time.Millisecond, "near")
		expectIndex(0, chainProbeTimeout, "dead")
	})
}
