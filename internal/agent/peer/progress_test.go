package peer_test

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// slowConn takes packetTime to write each packet of 1,000 bytes.
type slowConn struct {
	net.Conn
	packetTime time.Duration
}

func (c *slowConn) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(data, 1_000) {
		time.Sleep(c.packetTime)
		if _, err := c.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestReadTimeoutFollowsProgressAndRoundTrip(t *testing.T) {
	for name, test := range map[string]struct {
		handshakePacketTime, packetTime time.Duration
		expectedErr                     error
	}{
		"slow record":     {0, 5 * time.Second, nil},
		"long round trip": {time.Second, 15 * time.Second, nil},
		"stall":           {0, 15 * time.Second, os.ErrDeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			issue := newIssuer(t)
			sender, receiver := issue(pki.RoleAgent, "p0-c0"), issue(pki.RoleAgent, "p1-c0")
			dialed, accepted := net.Pipe()
			link, record, isDone := &slowConn{dialed, test.handshakePacketTime}, make([]byte, 16_000), make(chan struct{})
			go func() {
				defer close(isDone)
				connection := require.Value(peer.Handshake(t.Context(), link, sender, "p0-c0", "p1-c0"))
				defer connection.Close()
				link.packetTime = test.packetTime
				_, _ = connection.Write(record) // The reader judges the transfer.
				_, _ = io.Copy(io.Discard, connection)
			}()
			connection, _, err := peer.Accept(t.Context(), accepted, receiver)
			require.NoError(t, err)
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(10*time.Second)))

			if _, err := io.ReadFull(connection, make([]byte, len(record))); !errors.Is(err, test.expectedErr) {
				t.Errorf("%s: error = %v, expected %v", name, err, test.expectedErr)
			}
			connection.Close()
			<-isDone
		})
	}
}
