package checkpoint

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// queueFixture has transfers that connect at once, and never end. It needs a synctest bubble.
type queueFixture struct {
	t         *testing.T
	transport *Transport
}

// enqueueTransfers adds count transfers along the named chain, each less urgent than all before it.
func (f queueFixture) enqueueTransfers(count int, names ...string) {
	var chain []Peer
	for _, name := range names {
		chain = append(chain, Peer{Name: name})
	}
	for range count {
		go func() {
			queue, r := &f.transport.queue, rank{transferSequence: f.transport.lastTransferSequence.Add(1)}
			acquired, err := queue.acquireSlot(f.t.Context(), slotPush, r, chain, func() {})
			if err != nil {
				return
			}
			queue.recordConnection(acquired)
			for {
				select {
				case <-time.After(time.Second):
					acquired.recordProgress()
				case <-f.t.Context().Done():
					return
				}
			}
		}()
		synctest.Wait()
	}
}

// congestPeers halves the window to minWindow with late bytes of the named peers.
func (f queueFixture) congestPeers(names ...string) {
	for range 3 {
		time.Sleep(4 * time.Second)
		for _, name := range names {
			f.transport.link.recordDelay(name, 3*time.Second)
		}
	}
}

// expectActiveCount checks the number of active transfers whose last hop is one of names.
func (f queueFixture) expectActiveCount(expected int, names ...string) {
	f.t.Helper()
	synctest.Wait()
	f.transport.queue.mutex.Lock()
	defer f.transport.queue.mutex.Unlock()
	actual := 0
	for _, s := range f.transport.queue.active {
		if slices.Contains(names, s.chain[len(s.chain)-1].Name) {
			actual++
		}
	}
	if actual != expected {
		f.t.Errorf("%d transfers to %v are active, expected %d", actual, names, expected)
	}
}

func TestCongestedPeersLimitOnlyTheirOwnTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, slowNames := queueFixture{t, NewTransport(TransportConfig{})}, listPeerNames("slow-", 4)
		f.congestPeers(slowNames...)
		f.transport.link.recordAnswer("healthy")
		for _, name := range slowNames {
			f.enqueueTransfers(maxWindow, name)
			f.enqueueTransfers(maxWindow, "healthy", name)
		}
		f.enqueueTransfers(maxWindow, "healthy")

		f.expectActiveCount(minWindow, slowNames...)
		f.expectActiveCount(maxWindow/2, "healthy")
	})
}

func TestUnmeasuredPeersShareOneSmallWindowDuringCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, slowNames, newNames := queueFixture{t, NewTransport(TransportConfig{})}, listPeerNames("slow-", 4), listPeerNames("new-", maxWindow)
		f.congestPeers(slowNames...)
		for _, name := range slices.Concat(slowNames, newNames) {
			f.enqueueTransfers(1, name)
		}

		f.expectActiveCount(minWindow, slowNames...)
		f.expectActiveCount(minWindow, newNames...)
	})
}

func TestSuccessesOfResponsivePeersDoNotGrowTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := queueFixture{t, NewTransport(TransportConfig{})}
		f.congestPeers("slow")
		for range 100 {
			f.transport.link.recordSuccess("healthy")
		}
		f.enqueueTransfers(maxWindow, "slow")

		f.expectActiveCount(minWindow/2, "slow")
	})
}

// The origin of a chain gets no late bytes from a later hop.
func TestSlowLaterHopDelaysOtherChainsOnlyBriefly(t *testing.T) {
	for isRateLimited, expected := range map[bool]int{false: 1, true: 0} {
		t.Run(fmt.Sprint("isRateLimited=", isRateLimited), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiter := NewLimiter(0)
				if isRateLimited {
					go limiter.Wait(t.Context(), 0, 1) //nolint:errcheck // The end of the test cancels it.
				}
				f := queueFixture{t, NewTransport(TransportConfig{SendLimiter: limiter})}
				f.enqueueTransfers(maxWindow, "first", "slow")
				f.enqueueTransfers(maxWindow, "second", "slow")
				f.enqueueTransfers(1, "first", "healthy")
				f.expectActiveCount(0, "healthy")

				time.Sleep(silenceIntervals * time.Second)

				f.expectActiveCount(expected, "healthy")
				f.expectActiveCount(maxWindow, "slow")
			})
		})
	}
}
