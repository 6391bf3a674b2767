package checkpoint

import (
	"bytes"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// damagingConn inverts a byte of each write of more than a kilobyte.
type damagingConn struct{ net.Conn }

func (c damagingConn) Write(data []byte) (int, error) {
	if len(data) > 1000 {
		data = slices.Clone(data)
		data[len(data)/2] ^= 0xff
	}
	return c.Conn.Write(data)
}

func TestReaderNeverConsumesDataThatWasDamagedInTransit(t *testing.T) {
	directory, content := createDirectory(t), generateBytes(1, 100_000)
	writeFileAt(t, filepath.Join(directory, "stdout"), 0, content)
	cell := startCell(t, "cell", func(conn net.Conn) net.Conn { return damagingConn{conn} }, func(config *TransportConfig) {
		config.GetLogDirectory = func(ObjectID, uint64) string { return directory }
	})
	tree := require.Value(cell.OpenLogs(t.Context(), cell.peer, testObject, 1, 0))
	defer tree.Close()

	var received []byte
	err := tree.ReadFile("stdout", 0, func(data []byte) error {
		received = append(received, data...)
		return nil
	})

	if err == nil || !bytes.HasPrefix(content, received) {
		t.Errorf("error = %v after %d bytes, expected an error before any damaged byte", err, len(received))
	}
}
