package checkpoint

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

const benchmarkBytes = 1 << 30

// BenchmarkDisk is the limit for the others: a sequential write and one fsync.
func BenchmarkDisk(b *testing.B) {
	block, path := generateBytes(1, maxChunkSize), filepath.Join(b.TempDir(), "file")
	b.SetBytes(benchmarkBytes)
	for b.Loop() {
		file, err := os.Create(path)
		require.NoError(b, err)
		for range benchmarkBytes / len(block) {
			_, err := file.Write(block)
			require.NoError(b, err)
		}
		require.NoError(b, errors.Join(file.Sync(), file.Close()))
		b.StopTimer()
		require.NoError(b, os.Remove(path))
		b.StartTimer()
	}
}

// createSyncedSource keeps the source's own writeback out of the measurement.
func createSyncedSource(b *testing.B, size int) *Source {
	source := createSource(b, size)
	file, err := os.Open(filepath.Join(source.directory, "state"))
	require.NoError(b, err)
	require.NoError(b, errors.Join(file.Sync(), file.Close()))
	return source
}

func releaseUntimed(b *testing.B, cells ...*testCell) {
	b.StopTimer()
	for _, cell := range cells {
		require.NoError(b, cell.store.ReleaseObject(testObject))
	}
	b.StartTimer()
}

func BenchmarkCapture(b *testing.B) {
	cell, source := startCell(b, "cell", nil), createSyncedSource(b, benchmarkBytes)
	b.Run("new", func(b *testing.B) {
		b.SetBytes(benchmarkBytes)
		for b.Loop() {
			releaseUntimed(b, cell)
			captureState(b, cell.store, NewSource(source.directory), 1)
		}
	})
	b.Run("touched", func(b *testing.B) {
		b.SetBytes(benchmarkBytes)
		source.racyWindow = time.Hour
		captureState(b, cell.store, source, 1)
		for b.Loop() {
			captureState(b, cell.store, source, 1)
		}
	})
	b.Run("cached", func(b *testing.B) {
		source.racyWindow = 0
		captureState(b, cell.store, source, 1)
		for b.Loop() {
			captureState(b, cell.store, source, 1)
		}
	})
}

func BenchmarkRestore(b *testing.B) {
	store, directory := NewStore(b.TempDir()), createDirectory(b)
	version := captureState(b, store, createSyncedSource(b, benchmarkBytes), 1).Version
	b.SetBytes(benchmarkBytes)
	for b.Loop() {
		require.NoError(b, store.NewRestorer(testObject, StateTree, directory).Restore(b.Context(), version))
		b.StopTimer()
		require.NoError(b, filetree.Remove(directory))
		b.StartTimer()
	}
}

// startTLSCell starts a cell whose connections are encrypted, as in production.
func startTLSCell(b *testing.B, name string) *testCell {
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	return startCell(b, name,
		func(conn net.Conn) net.Conn { return tls.Server(conn, issuer.TLS) },
		func(config *TransportConfig) {
			config.Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
				return (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(ctx, "tcp", peer.Address)
			}
		})
}

func BenchmarkReplicate(b *testing.B) {
	origin, chain := startTLSCell(b, "origin"), []*testCell{startTLSCell(b, "first"), startTLSCell(b, "second")}
	version := captureState(b, origin.store, createSyncedSource(b, benchmarkBytes), 1).Version
	for index, name := range []string{"one-hop", "two-hops"} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(benchmarkBytes)
			for b.Loop() {
				require.NoError(b, replicate(b, origin, version, chain[:index+1]...)[index].Err)
				releaseUntimed(b, chain...)
			}
		})
	}
}

// BenchmarkCheckpoint is a whole periodic checkpoint with a tenth of the state rewritten.
func BenchmarkCheckpoint(b *testing.B) {
	for name, stateBytes := range map[string]int{"64kB": 64_000, "20MB": 20_000_000} {
		b.Run(name, func(b *testing.B) {
			cells := []*testCell{startTLSCell(b, "origin"), startTLSCell(b, "first"), startTLSCell(b, "second")}
			source, sequence, sentBytes := createSyncedSource(b, stateBytes), 0, int64(0)
			replicate(b, cells[0], captureState(b, cells[0].store, source, 0).Version, cells[1:]...)
			for b.Loop() {
				sequence++
				for extent := range 6 {
					offset := (sequence*7 + extent*10) % 64 * (stateBytes / 64)
					writeFileAt(b, filepath.Join(source.directory, "state"), int64(offset), generateBytes(byte(sequence*6+extent), stateBytes/64))
				}
				version := captureState(b, cells[0].store, source, uint64(sequence)).Version
				sentBytes += replicate(b, cells[0], version, cells[1:]...)[0].BytesReceived
				for _, cell := range cells {
					require.NoError(b, cell.store.ReleaseBefore(b.Context(), testObject, version))
				}
			}
			b.ReportMetric(float64(sentBytes)/float64(sequence*6*(stateBytes/64)), "sent/dirty")
		})
	}
}
