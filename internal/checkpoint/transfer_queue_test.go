package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobalt-orbital/umbra/internal/base/progress"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// pipeNetwork connects transports in a synctest bubble. Only its handshakes take time.
type pipeNetwork struct {
	t *testing.T
	// link, if not nil, carries the handshakeStepCount steps of every handshake.
	link *rate.Limiter
	// cells lacks the peers that never answer.
	cells     map[string]*Transport
	dialCount atomic.Int64
}

const handshakeStepCount = 4

func newPipeNetwork(t *testing.T, link *rate.Limiter, names ...string) *pipeNetwork {
	n := &pipeNetwork{t: t, link: link, cells: map[string]*Transport{}}
	for _, name := range append(names, "origin") {
		n.cells[name] = NewTransport(TransportConfig{
			Store: NewStore(t.TempDir()), Pool: NewConnectionPool(100), Dial: n.dial,
			Authorize: func(context.Context, Access) (Permit, error) { return Permit{}, nil },
		})
	}
	captureState(t, n.cells["origin"].config.Store, createSource(t, 100), 1)
	return n
}

func (n *pipeNetwork) dial(ctx context.Context, peer Peer) (net.Conn, error) {
	n.dialCount.Add(1)
	if n.cells[peer.Name] == nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for step := 0; n.link != nil && step < handshakeStepCount; step++ {
		if !wait.Sleep(ctx, n.link.Reserve().Delay()) {
			return nil, ctx.Err()
		}
		progress.GetObserver(ctx)()
	}
	dialed, accepted := newBufferedPipe(n.t.Context())
	go func() { _ = n.cells[peer.Name].Accept(n.t.Context(), "dialer", accepted) }() // The dialer sees any error.
	return dialed, nil
}

// newBufferedPipe is net.Pipe with room for one write each way. As on a socket, a heartbeat
// then does not block while neither side reads, which is so when both detach their streams.
func newBufferedPipe(ctx context.Context) (first, second net.Conn) {
	first, firstRelay := net.Pipe()
	second, secondRelay := net.Pipe()
	relay := func(destination, source net.Conn) {
		defer context.AfterFunc(ctx, func() { destination.Close() })()
		_, _ = io.Copy(destination, source) // It fails only once a pipe is closed.
		destination.Close()
	}
	go relay(firstRelay, secondRelay)
	go relay(secondRelay, firstRelay)
	return first, second
}

// push returns the error of the last receipt.
func (n *pipeNetwork) push(priority Priority, names ...string) error {
	var chain []Peer
	for _, name := range names {
		chain = append(chain, Peer{Name: name})
	}
	receipts, err := n.cells["origin"].Replicate(n.t.Context(), testObject, Version{1, 1}, chain, priority)
	if err != nil {
		return err
	}
	return receipts[len(chain)-1].Err
}

func listPeerNames(prefix string, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint(prefix, index))
	}
	return names
}

func TestBurstOfPushesCompletesOnSlowLink(t *testing.T) {
	const pushCount = 60
	for peerCount, maxDialCount := range map[int]int64{1: maxWindow / 2, pushCount: pushCount} {
		synctest.Test(t, func(t *testing.T) {
			names := listPeerNames("peer-", peerCount)
			n := newPipeNetwork(t, rate.NewLimiter(3, 1), names...)
			var pushes sync.WaitGroup
			for index := range pushCount {
				pushes.Go(func() {
					if err := n.push(0, names[index%peerCount]); err != nil {
						t.Error(err)
					}
				})
			}
			pushes.Wait()
			if n.dialCount.Load() > maxDialCount {
				t.Errorf("%d peers took %d dials, expected at most %d", peerCount, n.dialCount.Load(), maxDialCount)
			}
		})
	}
}

func TestQueueBeginsTransfersInOrderOfUrgencyWithinItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &NewTransport(TransportConfig{}).queue
		slots, begun := map[Priority]*slot{}, make(chan *slot, 100)
		enqueue := func(kind slotKind, priority Priority) {
			go func() {
				if acquired, err := queue.acquireSlot(t.Context(), kind, rank{priority: priority}, []Peer{{Name: fmt.Sprint(priority)}}, func() {}); err == nil {
					begun <- acquired
				}
			}()
			synctest.Wait()
		}
		expectBegun := func(expected ...Priority) {
			t.Helper()
			synctest.Wait()
			var actual []Priority
			for len(begun) > 0 {
				acquired := <-begun
				actual, slots[acquired.rank.priority] = append(actual, acquired.rank.priority), acquired
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("begun transfers = %v, expected %v", actual, expected)
			}
		}
		for priority := range Priority(maxWindow) {
			enqueue(slotPush, 100+priority)
			expectBegun(100 + priority)
		}
		enqueue(slotPush, 300)
		enqueue(slotPush, 200)
		expectBegun()
		queue.releaseSlot(t.Context(), slots[100], nil)
		expectBegun(200)

		const laterClass = 1 << PriorityOrderBits
		enqueue(slotPush, 1)
		enqueue(slotForward, 400)
		enqueue(slotPush, laterClass)
		enqueue(slotPush, laterClass+1)
		expectBegun(1, 400, laterClass)
	})
}

func TestSilentPeersDelayOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, startedAt := newPipeNetwork(t, nil, "healthy"), time.Now()
		for _, name := range listPeerNames("silent-", maxWindow) {
			go n.push(0, name) //nolint:errcheck // The end of the test cancels it.
		}
		synctest.Wait()

		require.NoError(t, n.push(1, "healthy"))

		if elapsed := time.Since(startedAt); elapsed != silenceIntervals*time.Second {
			t.Errorf("the push took %v, expected %d s", elapsed, silenceIntervals)
		}
	})
}

func TestPushesShareTheFailedDialsOfASilentPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, startedAt := newPipeNetwork(t, nil), time.Now()
		var pushes sync.WaitGroup
		for range 60 {
			pushes.Go(func() {
				if err := n.push(0, "silent"); !errors.Is(err, ErrUnreachable) || errors.Is(err, ErrCongested) {
					t.Errorf("error = %v, expected an unreachable peer on an idle link", err)
				}
			})
		}
		pushes.Wait()
		if elapsed := time.Since(startedAt); elapsed >= 2*defaultStallTimeout || n.dialCount.Load() > 4 {
			t.Errorf("the pushes failed after %v and %d dials, expected under 20 s and at most 4", elapsed, n.dialCount.Load())
		}
	})
}

func TestWaitingPushKeepsNoObjectOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newPipeNetwork(t, nil, "peer")
		origin := n.cells["origin"]
		dialing := require.Value(origin.queue.acquireSlot(t.Context(), slotPush, rank{}, []Peer{{Name: "peer"}}, func() {}))
		result := make(chan error)
		go func() { result <- n.push(0, "peer") }()
		synctest.Wait()

		if openCount := len(origin.config.Store.objects); openCount != 0 {
			t.Errorf("%d objects are open, expected none", openCount)
		}
		origin.queue.releaseSlot(t.Context(), dialing, nil)
		require.NoError(t, <-result)
	})
}

func TestBackoffOfAPeerDoublesWithJitter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := NewTransport(TransportConfig{Dial: func(context.Context, Peer) (net.Conn, error) { return nil, errors.New("refused") }})
		delays := map[time.Duration]bool{}
		for index := range 20 {
			startedAt := time.Now()
			requireErrorIs(t, transport.AwaitStaging(t.Context(), Peer{Name: "dead"}, testObject), ErrUnreachable)
			delay, backoff := time.Since(startedAt), min(minPeerBackoff<<index/2, maxPeerBackoff)
			if index > 0 && (delay < backoff/2 || delay > backoff) {
				t.Errorf("dial %d came after %v, expected %v to %v", index, delay, backoff/2, backoff)
			}
			delays[delay] = true
		}
		if len(delays) < 10 {
			t.Errorf("delays = %v, expected them to differ", delays)
		}
	})
}

func TestFailureOnCongestedLinkIsNoFaultOfThePeer(t *testing.T) {
	for _, congestedCell := range []string{"origin", "first"} {
		synctest.Test(t, func(t *testing.T) {
			n := newPipeNetwork(t, rate.NewLimiter(0.25, 1), "first", "other")
			if !n.cells[congestedCell].ProbePeer(t.Context(), Peer{Name: "other"}, time.Second, func(bool) {}) {
				t.Fatal("a handshake of 12 s failed, although it made progress")
			}
			n.link = nil

			requireErrorIs(t, n.push(0, "first", "silent"), ErrCongested)

			time.Sleep(time.Minute)
			if err := n.push(0, "first", "silent"); !errors.Is(err, ErrUnreachable) || errors.Is(err, ErrCongested) {
				t.Errorf("error after the congestion of %s = %v, expected only an unreachable peer", congestedCell, err)
			}
		})
	}
}

func TestCongestionHalvesTheWindowUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &NewTransport(TransportConfig{}).link
		expectWindow := func(expected int) {
			t.Helper()
			if window, _ := link.getLimits(time.Now()); window != expected {
				t.Errorf("window = %d, expected %d", window, expected)
			}
		}
		for _, expected := range []int{8, 4, 2, 2} {
			time.Sleep(4 * time.Second)
			link.recordDelay("peer", 3*time.Second)
			link.recordDelay("peer", 3*time.Second)
			expectWindow(expected)
		}
		for range 3 {
			link.recordSuccess("peer")
		}
		expectWindow(3)
		time.Sleep(30 * time.Second)
		expectWindow(maxWindow)
	})
}

func TestProbeAllowsForTheDelayOfTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newPipeNetwork(t, rate.NewLimiter(0.25, 1), "neighbor")
		var silenceCount atomic.Int64
		var isSilent atomic.Bool
		probe := func(name string) bool {
			return n.cells["origin"].ProbePeer(t.Context(), Peer{Name: name}, 2*time.Second, func(value bool) {
				if isSilent.Store(value); value {
					silenceCount.Add(1)
				}
			})
		}
		// Only the first slow step surprises the prober.
		isFirstAnswered, isSecondAnswered := probe("neighbor"), probe("neighbor")
		if !isFirstAnswered || !isSecondAnswered || isSilent.Load() || silenceCount.Load() != 1 {
			t.Errorf("the neighbor is silent = %v, and was %d times, expected false and once", isSilent.Load(), silenceCount.Load())
		}
		if probe("frozen") || !isSilent.Load() {
			t.Error("a peer that sends nothing counts as live")
		}
	})
}
