package fault

import (
	"net"
	"slices"
)

// minBulkWriteBytes separates the writes that carry chunks from a transfer's control messages.
const minBulkWriteBytes = 8 << 10

// WrapTransfer returns a connection that inverts one byte in every second write of
// chunks while State.CorruptTransfers is set. Wrap above TLS: the damage then
// passes its authentication, as that of a faulty memory does, and only the chunks'
// digests can reveal it.
func (i *Injector) WrapTransfer(inner net.Conn) net.Conn {
	if i == nil {
		return inner
	}
	return corruptingConn{inner, i}
}

type corruptingConn struct {
	net.Conn
	injector *Injector
}

func (c corruptingConn) Write(data []byte) (int, error) {
	if len(data) >= minBulkWriteBytes && c.injector.current.Load().CorruptTransfers && c.injector.bulkWriteCount.Add(1)%2 == 1 {
		data = slices.Clone(data)
		data[len(data)/2] ^= 0xff
	}
	return c.Conn.Write(data)
}

func (i *Injector) getCounters() Counters {
	return Counters{CorruptedWrites: (i.bulkWriteCount.Load() + 1) / 2}
}
