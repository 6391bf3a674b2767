package checkpoint

import (
	"bytes"
	"container/list"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func withStallTimeout(timeout time.Duration) func(*TransportConfig) {
	return func(config *TransportConfig) { config.StallTimeout = timeout }
}

func TestChainSendsEachChangedByteOnce(t *testing.T) {
	const stateBytes = maxAlwaysCheckedBytes + 1 // parallel streams and packs
	origin, first := startCell(t, "origin", nil), startCell(t, "first", nil)
	second := startCell(t, "second", nil, func(config *TransportConfig) {
		config.Authorize = func(context.Context, Access) (Permit, error) { return Permit{Grant: 42}, nil }
	})
	source := createSource(t, stateBytes)
	for sequence, changedBytes := range []int64{stateBytes, 2 << 20} {
		writeFileAt(t, filepath.Join(source.directory, "state"), 0, generateBytes(byte(5+sequence), int(changedBytes)))
		version := captureState(t, origin.store, source, uint64(sequence)).Version
		origin.sentBytes.Store(0)
		receipts := replicate(t, origin, version, first, second)
		require.NoError(t, errors.Join(receipts[0].Err, receipts[1].Err))
		if receipts[1].Peer != "second" || receipts[1].Grant != 42 || receipts[1].BytesReceived < changedBytes {
			t.Errorf("second receipt = %+v", receipts[1])
		}
		if sent := origin.sentBytes.Load(); sent < changedBytes || sent > changedBytes*105/100 {
			t.Errorf("origin sent %d bytes for %d changed bytes", sent, changedBytes)
		}
		requireRestores(t, second.store, version, source)
	}
	fetcher := startCell(t, "fetcher", nil)
	snapshot, err := fetcher.Fetch(t.Context(), first.peer, testObject, Version{1, 1}, 0)
	require.NoError(t, err)
	requireRestores(t, fetcher.store, snapshot.Version, source)
}

func TestEveryHopAuthorizesAPushWithItsCapability(t *testing.T) {
	requireCapability := func(config *TransportConfig) {
		config.Authorize = func(_ context.Context, access Access) (Permit, error) {
			if string(access.Capability) != "record" {
				return Permit{}, ErrUnauthorized
			}
			return Permit{}, nil
		}
	}
	origin, first, second := startCell(t, "origin", nil), startCell(t, "first", nil, requireCapability), startCell(t, "second", nil, requireCapability)
	version := captureState(t, origin.store, createSource(t, 1<<10), 1).Version

	receipts, err := origin.ReplicateWithOptions(t.Context(), testObject, version, []Peer{first.peer, second.peer}, 0, PushOptions{Capability: []byte("record")})

	require.NoError(t, err)
	require.NoError(t, errors.Join(receipts[0].Err, receipts[1].Err))
}

func TestRefusedFetchDoesNotWaitForTheStallTimeout(t *testing.T) {
	configure := func(config *TransportConfig) {
		config.StallTimeout = time.Hour
		config.Authorize = func(context.Context, Access) (Permit, error) { return Permit{}, errors.New("not a replica") }
	}
	holder, fetcher := startCell(t, "holder", nil, configure), startCell(t, "fetcher", nil, configure)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	_, err := fetcher.Fetch(ctx, holder.peer, testObject, Version{1, 1}, 0)

	if !errors.Is(err, ErrUnauthorized) || ctx.Err() != nil {
		t.Errorf("error = %v with context error %v, expected the refusal before the context ends", err, ctx.Err())
	}
}

func TestChainSkipsFailedHopAndNamesTheCause(t *testing.T) {
	const faultOffset = 300_000
	for name, test := range map[string]struct {
		start    func(t *testing.T) *testCell
		expected error
	}{
		"connection reset": {func(t *testing.T) *testCell {
			return startCell(t, "faulty", injectAfter(faultOffset, func(conn net.Conn, _ []byte) { conn.Close() }))
		}, ErrUnreachable},
		"corruption in transit": {func(t *testing.T) *testCell {
			return startCell(t, "faulty", injectAfter(faultOffset, func(_ net.Conn, data []byte) { data[0]++ }))
		}, ErrCorrupt},
		"refusal": {func(t *testing.T) *testCell {
			return startCell(t, "faulty", nil, func(config *TransportConfig) {
				config.Authorize = func(context.Context, Access) (Permit, error) { return Permit{}, errors.New("not a replica") }
			})
		}, ErrUnauthorized},
		"full disk": {func(t *testing.T) *testCell {
			directory := t.TempDir()
			if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=256k"); err != nil {
				sandboxtest.SkipIfUnavailable(t, fmt.Errorf("cannot mount a small file system: %w", err))
			}
			t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, 0)) })
			return startCell(t, "faulty", nil, func(config *TransportConfig) { config.Store = NewStore(directory) })
		}, ErrDiskFull},
	} {
		for faultyIndex := range 2 {
			t.Run(name, func(t *testing.T) {
				origin, source := startCell(t, "origin", nil), createSource(t, 3<<20)
				version := captureState(t, origin.store, source, 1).Version
				chain := make([]*testCell, 2)
				chain[faultyIndex], chain[1-faultyIndex] = test.start(t), startCell(t, "healthy", nil)

				receipts := replicate(t, origin, version, chain...)

				requireErrorIs(t, receipts[faultyIndex].Err, test.expected)
				_, err := chain[faultyIndex].store.GetSnapshot(testObject, version)
				requireErrorIs(t, err, ErrNotFound)
				require.NoError(t, receipts[1-faultyIndex].Err)
				requireRestores(t, chain[1-faultyIndex].store, version, source)
			})
		}
	}
}

func TestSilentPeerIsUnreachable(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // completes connections, and never reads
	require.NoError(t, err)
	defer listener.Close()
	origin, silent := startCell(t, "origin", nil, withStallTimeout(50*time.Millisecond)), Peer{"silent", listener.Addr().String()}
	version := captureState(t, origin.store, createSource(t, 1000), 1).Version
	receipts, err := origin.Replicate(t.Context(), testObject, version, []Peer{silent}, 0)
	require.NoError(t, err)
	requireErrorIs(t, receipts[0].Err, ErrUnreachable)
	_, err = origin.Fetch(t.Context(), silent, testObject, version, 0)
	requireErrorIs(t, err, ErrUnreachable)
}

func TestReceiverWithoutCreditGetsNoDataAndDoesNotTimeOut(t *testing.T) {
	const stallTimeout = time.Second
	limiter := NewLimiter(0)
	origin := startCell(t, "origin", nil, withStallTimeout(stallTimeout))
	target := startCell(t, "target", nil, withStallTimeout(stallTimeout), func(config *TransportConfig) { config.ReceiveLimiter = limiter })
	version := captureState(t, origin.store, createSource(t, 1<<20), 1).Version
	var sentWithoutCredit int64
	var releasing sync.WaitGroup
	releasing.Go(func() {
		time.Sleep(2 * stallTimeout)
		sentWithoutCredit = origin.sentBytes.Load()
		limiter.SetRate(1e8)
	})
	err := replicate(t, origin, version, target)[0].Err
	releasing.Wait()
	require.NoError(t, err)
	if sentWithoutCredit > 1000 {
		t.Errorf("origin sent %d bytes without credit", sentWithoutCredit)
	}
}

func TestReplicateReportsCorruptSource(t *testing.T) {
	origin, target := startCell(t, "origin", nil), startCell(t, "target", nil)
	version := captureState(t, origin.store, createSource(t, 100_000), 1).Version
	writeFileAt(t, listFilesWithSuffix(t, origin.store, packSuffix)[0], 50_000, []byte("damage"))
	_, err := origin.Replicate(t.Context(), testObject, version, []Peer{target.peer}, 0)
	requireErrorIs(t, err, ErrCorrupt)
	_, err = target.Fetch(t.Context(), origin.peer, testObject, version, 0)
	requireErrorIs(t, err, ErrCorrupt)
	_, err = target.Fetch(t.Context(), origin.peer, testObject, Version{9, 9}, 0)
	requireErrorIs(t, err, ErrNotFound)
}

func TestNewVersionReplacesRetainedChunkThatIsCorrupt(t *testing.T) {
	origin, target, source := startCell(t, "origin", nil), startCell(t, "target", nil), createSource(t, 100_000)
	require.NoError(t, replicate(t, origin, captureState(t, origin.store, source, 1).Version, target)[0].Err)
	for _, cell := range []*testCell{origin, target} {
		writeFileAt(t, listFilesWithSuffix(t, cell.store, packSuffix)[0], 50_000, []byte("damage"))
	}
	version := captureState(t, origin.store, source, 2).Version
	require.NoError(t, replicate(t, origin, version, target)[0].Err)
	requireRestores(t, NewStore(target.store.directory), version, source)
}

func TestLimiterServesInRankOrderAtItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startedAt := NewLimiter(0), time.Now()
		ranks := []rank{{priority: 1, transferSequence: 1}, {priority: 0, transferSequence: 3}, {priority: 0, transferSequence: 2}}
		elapsed := make([]time.Duration, len(ranks))
		var transfers sync.WaitGroup
		for index, r := range ranks {
			transfers.Go(func() {
				for range 100 {
					if err := limiter.waitWithRank(t.Context(), r, 10); err != nil {
						t.Error(err)
					}
				}
				elapsed[index] = time.Since(startedAt)
			})
		}
		synctest.Wait()
		limiter.SetRate(1000)
		transfers.Wait()
		for index, expected := range []time.Duration{3 * time.Second, 2 * time.Second, time.Second} {
			if (elapsed[index] - expected).Abs() > 20*time.Millisecond {
				t.Errorf("transfer %+v took %v, expected %v", ranks[index], elapsed[index], expected)
			}
		}
	})
}

func TestLimiterHoldsWaitersAboveMaxPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startedAt := NewLimiter(1000), time.Now()
		limiter.SetMaxPriority(0)
		time.AfterFunc(time.Minute, func() { limiter.SetMaxPriority(1) })
		for priority, expected := range []time.Duration{0, time.Minute} {
			require.NoError(t, limiter.Wait(t.Context(), Priority(priority), 1))
			if elapsed := time.Since(startedAt); elapsed != expected {
				t.Errorf("priority %d passed after %v, expected %v", priority, elapsed, expected)
			}
		}
	})
}

func TestUploadResumesVerifiesAndReplicates(t *testing.T) {
	client, first, second := startCell(t, "client", nil), startCell(t, "first", nil), startCell(t, "second", nil)
	content := generateBytes(1, 3<<20)
	upload := func(offset int64, data []byte) (UploadResult, error) {
		return client.Upload(t.Context(), UploadRequest{
			Object: testObject, Chain: []Peer{first.peer, second.peer},
			Size: int64(len(content)), SHA256: sha256.Sum256(content), Offset: offset, Data: data,
		})
	}
	_, err := upload(0, generateBytes(2, len(content)))
	requireErrorIs(t, err, ErrConflict)
	for range 2 { // the repeated part is ignored
		result, err := upload(0, content[:1000])
		if err != nil || result.StagedBytes != 1000 || result.Tree.Exists() {
			t.Fatalf("result = %+v, error = %v, expected 1000 staged bytes", result, err)
		}
	}
	_, err = upload(1000, content)
	requireErrorIs(t, err, ErrTooLarge)
	for range 2 {
		result, err := upload(1000, content[1000:])
		require.NoError(t, err)
		require.NoError(t, result.Receipts[1].Err)
	}

	tree, err := client.OpenTree(t.Context(), second.peer, testObject, Version{}, ResultTree, 0)
	require.NoError(t, err)
	defer tree.Close()
	requireErrorIs(t, tree.ReadFile("missing", 0, nil), ErrNotFound)
	if !bytes.Equal(readRemoteFile(t, tree, ArtifactPath, 5), content[5:]) {
		t.Error("downloaded content differs")
	}
}

func readRemoteFile(t *testing.T, tree *RemoteTree, path string, offset int64) (content []byte) {
	require.NoError(t, tree.ReadFile(path, offset, func(data []byte) error {
		content = append(content, data...)
		return nil
	}))
	return content
}

func TestOpenLogsReadsGrowingFilesInsideLogDirectory(t *testing.T) {
	directory := createDirectory(t)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "..", "sibling"), nil, 0o600))
	cell := startCell(t, "cell", nil, func(config *TransportConfig) {
		config.GetLogDirectory = func(ObjectID, uint64) string { return directory }
	})
	tree, err := cell.OpenLogs(t.Context(), cell.peer, testObject, 1, 0)
	require.NoError(t, err)
	defer tree.Close()
	for offset, text := range []string{"a", "b"} {
		writeFileAt(t, filepath.Join(directory, "stdout"), int64(offset), []byte(text))
		files, err := tree.ListFiles()
		if err != nil || len(files) != 1 || files[0] != (FileInfo{"stdout", int64(offset + 1)}) {
			t.Fatalf("files = %v, error = %v", files, err)
		}
		if actual := string(readRemoteFile(t, tree, "stdout", int64(offset))); actual != text {
			t.Errorf("content = %q, expected %q", actual, text)
		}
	}
	if err := tree.ReadFile("../sibling", 0, func([]byte) error { return io.ErrUnexpectedEOF }); err == nil {
		t.Error("read a file outside the log directory")
	}
}

// countDials counts the connections that a cell opens.
func countDials(count *atomic.Int64) func(*TransportConfig) {
	return func(config *TransportConfig) {
		dial := config.Dial
		config.Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
			count.Add(1)
			return dial(ctx, peer)
		}
	}
}

func TestPushesShareAConnectionUntilThePeerClosesIt(t *testing.T) {
	var dialCount, endedCount atomic.Int64
	accepted := make(chan net.Conn, 2)
	origin, source := startCell(t, "origin", nil, countDials(&dialCount)), createSource(t, 100_000)
	target := startCell(t, "target", func(conn net.Conn) net.Conn {
		accepted <- conn
		return conn
	}, func(config *TransportConfig) {
		config.Authorize = func(context.Context, Access) (Permit, error) {
			return Permit{OnEnded: func(error) { endedCount.Add(1) }}, nil
		}
	})
	for sequence, expectedDialCount := range []int64{1, 1, 1, 2, 2} {
		if sequence == 3 {
			(<-accepted).Close()
		}
		writeFileAt(t, filepath.Join(source.directory, "state"), 0, generateBytes(byte(sequence), 10_000))
		version := captureState(t, origin.store, source, uint64(sequence)).Version
		require.NoError(t, replicate(t, origin, version, target)[0].Err)
		requireRestores(t, target.store, version, source)
		if dialCount.Load() != expectedDialCount || endedCount.Load() < int64(sequence) {
			t.Fatalf("push %d: %d dials and %d ended transfers, expected %d dials", sequence, dialCount.Load(), endedCount.Load(), expectedDialCount)
		}
	}
}

func TestFullPoolClosesLeastRecentlyUsedConnection(t *testing.T) {
	for _, side := range []string{"dialer", "acceptor"} {
		var dialCount atomic.Int64
		pools := map[string]*ConnectionPool{"dialer": NewConnectionPool(3), "acceptor": NewConnectionPool(3)}
		pools[side] = NewConnectionPool(2)
		usePool := func(side string) func(*TransportConfig) {
			return func(config *TransportConfig) { config.Pool = pools[side] }
		}
		origin := startCell(t, "origin", nil, countDials(&dialCount), usePool("dialer"))
		var targets []*testCell
		for _, name := range []string{"a", "b", "c"} {
			targets = append(targets, startCell(t, name, nil, usePool("acceptor")))
		}
		version := captureState(t, origin.store, createSource(t, 100), 1).Version
		var newest *list.Element
		for _, targetIndex := range []int{0, 1, 0, 2, 0, 1} {
			require.NoError(t, replicate(t, origin, version, targets[targetIndex])[0].Err)
			// The acceptor pools its end after it has sent the receipt.
			for previous := newest; newest == previous || newest == nil; time.Sleep(time.Millisecond) {
				pools["acceptor"].mutex.Lock()
				newest = pools["acceptor"].idle.Back()
				pools["acceptor"].mutex.Unlock()
			}
		}
		if dialCount.Load() != 4 {
			t.Errorf("%s's pool: dial count = %d, expected 4, with only the connection to b closed", side, dialCount.Load())
		}
	}
}

// A receiver without credit sends no request.
func TestSmallVersionTravelsInItsOffer(t *testing.T) {
	withoutCredit := func(config *TransportConfig) { config.ReceiveLimiter = NewLimiter(0) }
	origin, first, second := startCell(t, "origin", nil), startCell(t, "first", nil, withoutCredit), startCell(t, "second", nil, withoutCredit)
	source := createSource(t, 1000)
	version := captureState(t, origin.store, source, 1).Version

	receipts := replicate(t, origin, version, first, second)

	require.NoError(t, errors.Join(receipts[0].Err, receipts[1].Err))
	requireRestores(t, second.store, version, source)
}

func TestPartsAddUpToTheVersionAndAreSentOnce(t *testing.T) {
	const stateBytes = 4*segmentSize + 1000
	origin, target, source := startCell(t, "origin", nil), startCell(t, "target", nil), createSource(t, stateBytes)
	restored := createDirectory(t)
	restorer, receivedBytes := target.store.NewRestorer(testObject, StateTree, restored), []int64{}
	send := func(version Version) {
		receipt := replicate(t, origin, version, target)[0]
		require.NoError(t, errors.Join(receipt.Err, restorer.Prepare(t.Context(), version)))
		receivedBytes = append(receivedBytes, receipt.BytesReceived/segmentSize)
	}

	snapshot, err := origin.store.Capture(t.Context(), CaptureRequest{Object: testObject, Version: Version{1, 3}, State: source, PartCount: 3, OnPart: send})
	require.NoError(t, err)
	send(snapshot.Version)

	require.NoError(t, restorer.Restore(t.Context(), snapshot.Version))
	requireSameDirectory(t, restored, source.directory)
	part, err := target.store.GetSnapshot(testObject, Version{1, 1})
	if expected := []int64{1, 2, 1}; err != nil || !slices.Equal(receivedBytes, expected) || !part.IsPart() || snapshot.IsPart() {
		t.Errorf("segments received = %v, expected %v; first version = %+v, error = %v", receivedBytes, expected, part, err)
	}
}

func TestRequestedBytesAreAwaitedUntilTheyArriveOrTheTransferFails(t *testing.T) {
	for _, isBroken := range []bool{false, true} {
		var target *testCell
		var awaitedBytes atomic.Int64
		target = startCell(t, "target", injectAfter(1<<20, func(conn net.Conn, _ []byte) {
			if awaitedBytes.CompareAndSwap(0, target.CountAwaitedBytes()); isBroken {
				conn.Close()
			}
		}))
		source := startCell(t, "source", nil)
		snapshot := captureState(t, source.store, createSource(t, 4<<20), 1)

		if receipt := replicate(t, source, snapshot.Version, target)[0]; (receipt.Err != nil) != isBroken || awaitedBytes.Load() == 0 {
			t.Errorf("isBroken=%v: error = %v, and %d bytes were awaited in the transfer, expected some", isBroken, receipt.Err, awaitedBytes.Load())
		}
		for deadline := time.Now().Add(time.Minute); target.CountAwaitedBytes() != 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("isBroken=%v: %d bytes are awaited after the transfer, expected 0", isBroken, target.CountAwaitedBytes())
			}
		}
	}
}

func TestRequestsWaitForMayAwaitAndAreAbandonedAfterFailure(t *testing.T) {
	var callCount, acceptedBytes atomic.Int64
	abandoned := make(chan int64, 1)
	target := startCell(t, "target", injectAfter(100_000, func(conn net.Conn, _ []byte) { conn.Close() }), func(config *TransportConfig) {
		config.MayAwait = func(awaitedBytes int64) bool {
			return callCount.Add(1) > 2 && acceptedBytes.CompareAndSwap(0, awaitedBytes)
		}
		config.OnAbandoned = func(byteCount int64) { abandoned <- byteCount }
	})
	source := startCell(t, "source", nil)
	snapshot := captureState(t, source.store, createSource(t, 200_000), 1)

	requireErrorIs(t, replicate(t, source, snapshot.Version, target)[0].Err, ErrUnreachable)

	if actual, expected := <-abandoned, acceptedBytes.Load(); actual != expected {
		t.Errorf("abandoned bytes = %d, expected the %d of the only accepted request", actual, expected)
	}
}
