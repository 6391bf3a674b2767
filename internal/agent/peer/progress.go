package peer

import (
	"net"
	"time"
)

const (
	// roundTripsPerTimeout round trips are added to each read timeout, which lets TCP retransmit twice.
	roundTripsPerTimeout = 6
	// Setting a deadline is costly, so progress renews it at most renewalsPerTimeout times in one timeout.
	renewalsPerTimeout = 10
)

// progressConn turns the read deadline of a socket into a timeout that any received byte restarts.
// A read above TLS returns only with a whole record, which a slow or shared link may take longer to deliver.
// Only the reader may set the deadline.
type progressConn struct {
	net.Conn
	// roundTrip is the duration of the handshake. Unlike the kernel's estimate, it includes any proxy.
	roundTrip time.Duration
	// timeout is not positive if the deadline is absent or was set in the past.
	timeout   time.Duration
	renewedAt time.Time
	// onProgress, if not nil, follows each successful read.
	onProgress func()
}

func (c *progressConn) SetReadDeadline(deadline time.Time) error {
	if c.timeout = time.Until(deadline); c.timeout <= 0 {
		return c.Conn.SetReadDeadline(deadline)
	}
	return c.renewDeadline()
}

func (c *progressConn) renewDeadline() error {
	c.renewedAt = time.Now()
	return c.Conn.SetReadDeadline(c.renewedAt.Add(c.timeout + roundTripsPerTimeout*c.roundTrip))
}

func (c *progressConn) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	if err == nil && c.onProgress != nil {
		c.onProgress()
	}
	if err == nil && c.timeout > 0 && time.Since(c.renewedAt) > c.timeout/renewalsPerTimeout {
		err = c.renewDeadline()
	}
	return byteCount, err
}
