package core

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// IsOutOfContact reports whether the cell has had no session for longer than a failover takes, so that no schedule is about to arrive.
func (c *Cell) IsOutOfContact(now int64) bool {
	return !c.isSynchronized && c.hasSchedule && now >= c.sessionEndedAt+maxDisconnectedPause
}

// awaitsGroundLink reports whether chain has a ground cell, which this cell cannot reach without a session.
func (c *Cell) awaitsGroundLink(record *ledgerpb.Object, chain []string) bool {
	return !c.isSynchronized && slices.ContainsFunc(chain, func(name string) bool { return ledger.FindReplica(record, name).GetIsGround() })
}

// omitGroundCells returns the part of chain that a result can reach without a session. A degraded cell can offer only a result that its partner holds.
func omitGroundCells(record *ledgerpb.Object, chain []string) []string {
	return slices.DeleteFunc(chain, func(name string) bool { return ledger.FindReplica(record, name).GetIsGround() })
}
