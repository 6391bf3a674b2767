package agent

import (
	"math"
	"net"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// groundReading replaces the sensor of a ground cell. It limits no transfer, and the ledger gives such a cell no job.
var groundReading = core.Reading{Power: 100_000_000, Heat: 100_000_000, LinkRate: maxBulkRate}

// applyGroundReadings lets the cells act without a sensor.
func (a *agent) applyGroundReadings() {
	a.lease.expiresAt.Store(math.MaxInt64 / 2)
	for _, c := range a.cells {
		c.isOverheadInSafetyShare.Store(true)
		c.setReading(groundReading)
	}
}

// recordGroundReplicas notes which of the objects' replicas are ground cells.
func (a *agent) recordGroundReplicas(objects []*ledgerpb.Object) {
	for _, object := range objects {
		for _, replica := range object.Replicas {
			if replica.IsGround {
				a.groundCells.Store(replica.Cell, true)
			}
		}
	}
}

// isOnGround reports whether the named peer is a ground cell, or a server, whose name is empty.
func (a *agent) isOnGround(peerName string) bool {
	_, isGroundCell := a.groundCells.Load(peerName)
	return isGroundCell || peerName == ""
}

// findLinkLimiter returns the limiter that orders the data for the named peer on the ground link, or nil.
func (a *agent) findLinkLimiter(peerName string) *checkpoint.Limiter {
	if !a.isOnGround(peerName) {
		return nil
	}
	return a.bulkPacer.limiter
}

// paceGroundLink makes connection, which is above socket, yield to control traffic if it crosses the ground link.
func (a *agent) paceGroundLink(peerName string, connection, socket net.Conn) net.Conn {
	if !a.isOnGround(peerName) {
		return connection
	}
	return pacedConnection{Conn: connection, socket: socket, ctx: a.ctx, pacer: &a.bulkPacer}
}
