package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

// loadBlocker holds a server at the end of its load, until released is closed.
type loadBlocker struct {
	slog.Handler
	released chan struct{}
}

func (b loadBlocker) WithAttrs(attributes []slog.Attr) slog.Handler {
	return loadBlocker{b.Handler.WithAttrs(attributes), b.released}
}

func (b loadBlocker) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == "replica opened" {
		<-b.released
	}
	return b.Handler.Handle(ctx, record)
}

// After a restart of all servers, an election needs the vote of each.
func TestShardReturnsWhileItsLastLeaderStillLoads(t *testing.T) {
	c := startTestCluster(t, 3, provision.Options{})
	slowName := c.waitForLeader(0)
	for name := range c.nodes {
		c.killServer(name)
	}
	slow, released, started := c.nodes[slowName], make(chan struct{}), make(chan struct{})
	slow.config.Logger = slog.New(loadBlocker{slow.config.Logger.Handler(), released})
	go func() {
		defer close(started)
		c.startServer(slowName)
	}()
	defer func() {
		close(released)
		<-started
	}()
	for name := range c.nodes {
		if name != slowName {
			c.startServer(name)
		}
	}
	c.publishCells("p0")
	if connection, err := tls.Dial("tcp", slow.address, require.Value(c.config.LoadTLS())); err == nil {
		connection.Close()
		t.Error("a server that still loads accepted a client")
	}
}
