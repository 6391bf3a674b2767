package backplane

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/simulator/link"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testRelayCount = 16

// testFleet has the cells a0, a1, b0 and c0, on the platforms a, b and c. Only c0 has no address,
// and only b0 has no key. Another cell's key is its name.
type testFleet struct {
	proxyAddress, cellAddress string
	byteCounts                [4][4]atomic.Int64
	// maxAcceptedBytes, if positive, bounds the result of AcceptBytes.
	maxAcceptedBytes atomic.Int64
}

func (f *testFleet) ResolveCell(name string) (Endpoint, error) {
	endpoint, ok := map[string]Endpoint{
		"a0": {0, 0, f.cellAddress, []byte("a0")}, "a1": {1, 0, f.cellAddress, []byte("a1")},
		"b0": {2, 1, f.cellAddress, nil}, "c0": {3, 2, "", []byte("c0")},
	}[name]
	if !ok {
		return Endpoint{}, fmt.Errorf("unknown cell %q", name)
	}
	return endpoint, nil
}

func (*testFleet) FindCrosslink(_, _ int) *link.Route { return nil }

func (f *testFleet) AcceptBytes(source, target, byteCount int) int {
	if limit := f.maxAcceptedBytes.Load(); limit > 0 {
		byteCount = min(byteCount, int(limit))
	}
	f.byteCounts[source][target].Add(int64(byteCount))
	return byteCount
}

func startFleet(t testing.TB, bitsPerSecond float64, handle func(net.Conn)) *testFleet {
	t.Helper()
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		return listener
	}
	proxyListener, cellListener := listen(), listen()
	fleet := &testFleet{proxyAddress: proxyListener.Addr().String(), cellAddress: cellListener.Addr().String()}
	var group sync.WaitGroup
	group.Go(func() { NewProxy(fleet, 3, bitsPerSecond, testRelayCount).Serve(t.Context(), proxyListener) })
	group.Go(func() {
		for connection, err := cellListener.Accept(); err == nil; connection, err = cellListener.Accept() {
			group.Go(func() {
				defer connection.Close()
				handle(connection)
			})
		}
	})
	t.Cleanup(func() {
		cellListener.Close()
		group.Wait()
	})
	return fleet
}

func (f *testFleet) dialCell(t testing.TB, key, source, target string) (net.Conn, error) {
	connection, err := net.Dial("tcp", f.proxyAddress)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { connection.Close() })
	return connection, peer.RequestRelay(t.Context(), connection, []byte(key), source, target)
}

// exchange sends payload, ends that direction, and returns what the target sends.
func (f *testFleet) exchange(t testing.TB, source, target string, payload []byte, repeatCount int) []byte {
	connection, err := f.dialCell(t, source, source, target)
	if err != nil {
		t.Error(err)
		return nil
	}
	defer connection.Close()
	for range repeatCount {
		if _, err := connection.Write(payload); err != nil {
			t.Error(err)
		}
	}
	if err := connection.(*net.TCPConn).CloseWrite(); err != nil {
		t.Error(err)
	}
	reply, err := io.ReadAll(connection)
	if err != nil {
		t.Error(err)
	}
	return reply
}

func discardBytes(connection net.Conn) {
	for buffer := make([]byte, 256<<10); ; {
		if _, err := connection.Read(buffer); err != nil {
			return
		}
	}
}

func TestSliceThatFlowControlSplitsArrivesWhole(t *testing.T) {
	fleet := startFleet(t, 10e9, func(connection net.Conn) { _, _ = io.Copy(connection, connection) })
	fleet.maxAcceptedBytes.Store(3)
	const payload = "0123456789"
	if reply := fleet.exchange(t, "a0", "b0", []byte(payload), 1); string(reply) != payload {
		t.Errorf("reply = %q, expected %q", reply, payload)
	}
	if byteCount := fleet.byteCounts[0][2].Load(); byteCount != int64(len(payload)) {
		t.Errorf("metered bytes = %d, expected %d", byteCount, len(payload))
	}
}

func TestFullProxyClosesIdleConnectionsAndKeepsActiveOnes(t *testing.T) {
	fleet := startFleet(t, 10e9, func(connection net.Conn) { _, _ = io.Copy(connection, connection) })
	echoByte := func(connection net.Conn) error {
		_, err := connection.Write([]byte{0})
		if err == nil {
			_, err = connection.Read([]byte{0})
		}
		return err
	}
	var connections [testRelayCount + 1]net.Conn
	dial := func(index int) {
		var err error
		if connections[index], err = fleet.dialCell(t, "a0", "a0", "b0"); err != nil {
			t.Error(err)
		}
	}
	for index := range testRelayCount {
		dial(index)
	}

	var isDialed atomic.Bool
	go func() {
		dial(testRelayCount)
		isDialed.Store(true)
	}()
	for !isDialed.Load() {
		_ = echoByte(connections[0]) // A failure is permanent, and is checked below.
		time.Sleep(10 * time.Millisecond)
	}

	if activeErr, idleErr := echoByte(connections[0]), echoByte(connections[1]); activeErr != nil || idleErr == nil {
		t.Errorf("error of the active connection = %v, and of the oldest idle one = %v, expected only the latter", activeErr, idleErr)
	}
}

func TestFullProxyKeepsConnectionWhoseBytesWaitForTheLink(t *testing.T) {
	const byteCount = 600 // They take 3 s, which exceeds minIdleTime.
	fleet := startFleet(t, 10e9, func(connection net.Conn) {
		_, _ = io.CopyN(io.Discard, connection, byteCount)
		_, _ = connection.Write([]byte{0})
	})
	fleet.maxAcceptedBytes.Store(1)
	waiting, err := fleet.dialCell(t, "a0", "a0", "b0")
	if err == nil {
		_, err = waiting.Write(make([]byte, byteCount))
	}
	for index := 0; index < testRelayCount && err == nil; index++ {
		_, err = fleet.dialCell(t, "a0", "a0", "b0")
	}
	if err == nil {
		_, err = waiting.Read([]byte{0})
	}
	if err != nil {
		t.Error(err)
	}
}

func TestProxyRelaysAndMetersBothDirections(t *testing.T) {
	fleet := startFleet(t, 10e9, func(connection net.Conn) {
		received, _ := io.ReadAll(connection)
		fmt.Fprint(connection, "greeting ")
		_, _ = connection.Write(received)
	})
	payload := make([]byte, 3<<20)
	rand.Read(payload)

	reply := fleet.exchange(t, "a0", "b0", payload, 1)

	if !bytes.Equal(reply, append([]byte("greeting "), payload...)) {
		t.Errorf("the reply of %d bytes is not the greeting and the payload", len(reply))
	}
	if sent, received := fleet.byteCounts[0][2].Load(), fleet.byteCounts[2][0].Load(); sent != 3<<20 || received != 3<<20+9 {
		t.Errorf("metered %d and %d bytes, expected %d and %d", sent, received, 3<<20, 3<<20+9)
	}
}

func TestTrafficIntoOutOfAndInsideAPlatformSharesItsRate(t *testing.T) {
	const bytesPerSecond, transferBytes = 3e6, 300_000
	fleet := startFleet(t, 8*bytesPerSecond, discardBytes)
	startTime := time.Now()
	var group sync.WaitGroup
	for _, pair := range [][2]string{{"a0", "b0"}, {"c0", "a1"}, {"a0", "a1"}} {
		group.Go(func() { fleet.exchange(t, pair[0], pair[1], make([]byte, transferBytes), 1) })
	}
	group.Wait()

	if elapsed, minimum := time.Since(startTime), 3*transferBytes*time.Second/bytesPerSecond-burstDuration; elapsed < minimum {
		t.Errorf("the transfers took %v, expected at least %v", elapsed, minimum)
	}
}

func TestProxyRelaysOnlyToRegisteredCells(t *testing.T) {
	fleet := startFleet(t, 1e9, func(net.Conn) { t.Error("the proxy connected to the cell") })
	for _, test := range [][3]string{
		{"a0", "c0", "cell c0 has no agent"}, {"a0", fleet.cellAddress, "unknown cell"}, {"z9", "a0", "unknown cell"}, {"a0", "", "expected the line"},
	} {
		if _, err := fleet.dialCell(t, test[0], test[0], test[1]); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("Dial(%q, %q) error = %v, expected %q", test[0], test[1], err, test[2])
		}
	}
}

func TestProxyRefusesSourceWithoutItsKey(t *testing.T) {
	fleet := startFleet(t, 1e9, func(net.Conn) { t.Error("the proxy connected to the cell") })
	for _, test := range [][2]string{{"a1", "a0"}, {"", "a0"}, {"", "b0"}} {
		if _, err := fleet.dialCell(t, test[0], test[1], "a1"); err == nil || !strings.Contains(err.Error(), "does not have the key") {
			t.Errorf("key=%q source=%s: error = %v, expected a refusal of the key", test[0], test[1], err)
		}
	}
}

func TestRelayRequestEndsWithItsContext(t *testing.T) {
	connection, silentPeer := net.Pipe()
	defer silentPeer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if err := peer.RequestRelay(ctx, connection, nil, "a0", "a1"); err != context.DeadlineExceeded { //nolint:errorlint // The error is not wrapped.
		t.Errorf("RequestRelay error = %v, expected %v", err, context.DeadlineExceeded)
	}
}

func BenchmarkProxy(b *testing.B) {
	for _, gigabits := range []float64{1, 10, 1000} {
		for _, streamCount := range []int{1, 4} {
			b.Run(fmt.Sprintf("cap=%gGb/streams=%d", gigabits, streamCount), func(b *testing.B) {
				fleet, payload := startFleet(b, gigabits*1e9, discardBytes), make([]byte, 1<<20)
				b.SetBytes(int64(streamCount * len(payload)))
				var group sync.WaitGroup
				for range streamCount {
					group.Go(func() { fleet.exchange(b, "a0", "b0", payload, b.N) })
				}
				group.Wait()
			})
		}
	}
}
