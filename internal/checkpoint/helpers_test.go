package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"
	"go.uber.org/goleak"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testObject ObjectID = 7

func requireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func createDirectory(t testing.TB) string {
	directory := filepath.Join(t.TempDir(), "tree")
	require.NoError(t, os.Mkdir(directory, 0o700))
	t.Cleanup(func() { require.NoError(t, filetree.Remove(directory)) })
	return directory
}

func writeFileAt(t testing.TB, path string, offset int64, data []byte) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	require.NoError(t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

// createSource returns a source with one file, "state", of random content.
func createSource(t testing.TB, size int) *Source {
	source := NewSource(createDirectory(t))
	writeFileAt(t, filepath.Join(source.directory, "state"), 0, generateBytes(1, size))
	return source
}

func captureState(t testing.TB, store *Store, source *Source, sequence uint64) Snapshot {
	t.Helper()
	snapshot, err := store.Capture(t.Context(), CaptureRequest{Object: testObject, Version: Version{1, sequence}, State: source})
	require.NoError(t, err)
	return snapshot
}

// describeDirectory returns everything that a restore must preserve, by path.
func describeDirectory(t testing.TB, directory string) map[string]string {
	t.Helper()
	descriptions := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == directory {
			return err
		}
		description := fmt.Sprint(info.Mode(), info.ModTime().UnixNano())
		if info.Mode().IsRegular() {
			var content []byte
			content, err = os.ReadFile(path)
			description += fmt.Sprint(" ", computeDigest(content), " links=", info.Sys().(*syscall.Stat_t).Nlink)
		} else if info.Mode()&fs.ModeSymlink != 0 {
			var target string
			target, err = os.Readlink(path)
			description += " " + target
		}
		descriptions[path[len(directory):]] = description
		return err
	}))
	return descriptions
}

func requireSameDirectory(t testing.TB, actual, expected string) {
	t.Helper()
	if difference := cmp.Diff(describeDirectory(t, expected), describeDirectory(t, actual)); difference != "" {
		t.Fatalf("directory differs (-expected +actual):\n%s", difference)
	}
}

func requireRestores(t testing.TB, store *Store, version Version, source *Source) {
	t.Helper()
	restored := createDirectory(t)
	require.NoError(t, store.NewRestorer(testObject, StateTree, restored).Restore(t.Context(), version))
	requireSameDirectory(t, restored, source.directory)
}

func listFilesWithSuffix(t testing.TB, store *Store, suffix string) []string {
	paths, err := filepath.Glob(filepath.Join(store.getObjectDirectory(testObject), "*"+suffix))
	require.NoError(t, err)
	return paths
}

func sumPackBytes(t testing.TB, store *Store) (total int64) {
	for _, path := range listFilesWithSuffix(t, store, packSuffix) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		total += info.Size()
	}
	return total
}

// testCell is a store and a transport that listens on loopback.
type testCell struct {
	*Transport
	peer  Peer
	store *Store
	// sentBytes counts what the cell writes to the connections that it dials.
	sentBytes atomic.Int64
}

// startCell starts a cell that authorizes everything. wrap, if not nil, is
// applied to accepted connections.
func startCell(t testing.TB, name string, wrap func(net.Conn) net.Conn, options ...func(*TransportConfig)) *testCell {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	cell := &testCell{peer: Peer{name, listener.Addr().String()}}
	config := TransportConfig{
		Store:     NewStore(filepath.Join(t.TempDir(), "store")),
		Pool:      NewConnectionPool(16),
		Authorize: func(context.Context, Access) (Permit, error) { return Permit{}, nil },
		Dial: func(ctx context.Context, peer Peer) (net.Conn, error) {
			conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", peer.Address)
			return countingConn{conn, &cell.sentBytes}, err
		},
	}
	for _, option := range options {
		option(&config)
	}
	cell.Transport, cell.store = NewTransport(config), config.Store
	var serving sync.WaitGroup
	serving.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			if wrap != nil {
				conn = wrap(conn)
			}
			serving.Go(func() { _ = cell.Accept(t.Context(), "dialer", conn) })
		}
	})
	t.Cleanup(func() {
		listener.Close()
		serving.Wait()
	})
	return cell
}

type countingConn struct {
	net.Conn
	writtenBytes *atomic.Int64
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writtenBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

// faultyConn calls inject once, with the data of the read that passes
// remainingBytes.
type faultyConn struct {
	net.Conn
	remainingBytes int
	inject         func(conn net.Conn, data []byte)
}

func (c *faultyConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	if c.remainingBytes >= 0 && count > c.remainingBytes {
		c.inject(c.Conn, data[c.remainingBytes:count])
	}
	c.remainingBytes -= count
	return count, err
}

func injectAfter(byteCount int, inject func(conn net.Conn, data []byte)) func(net.Conn) net.Conn {
	return func(conn net.Conn) net.Conn { return &faultyConn{conn, byteCount, inject} }
}

func replicate(t testing.TB, source *testCell, version Version, chain ...*testCell) []Receipt {
	t.Helper()
	var peers []Peer
	for _, cell := range chain {
		peers = append(peers, cell.peer)
	}
	receipts, err := source.Replicate(t.Context(), testObject, version, peers, 0)
	require.NoError(t, err)
	return receipts
}
