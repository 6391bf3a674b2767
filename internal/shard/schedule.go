package shard

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/shard/schedule"
)

// publishChanges adds committed changes to the pending responses.
func (p *publisher) publishChanges(changes []*ledger.Change) {
	for chunk := range slices.Chunk(changes, ledger.PrefetchCount) {
		if p.cells.Count() > 0 {
			p.prefetchChanges(chunk)
		}
		for _, change := range chunk {
			p.publishChange(change)
		}
	}
}

func (p *publisher) publishChange(change *ledger.Change) {
	sequence := change.Transaction.Sequence
	if p.cells.Count() > 0 {
		schedule.AddChange(change, func(cellName string) *agentpb.ScheduleUpdate {
			return p.getUpdate(p.cells.Get(cellName), sequence)
		})
	}
	p.flags.Observe(change, func(platform string) {
		flags := p.flags.MakeFlags(platform)
		for _, cell := range p.byPlatform[platform] {
			p.getUpdate(cell, sequence).Flags = flags
		}
	})
}

// updateBlock is an update with capacity for the exits that most have.
type updateBlock struct {
	update         agentpb.ScheduleUpdate
	removedTaskIDs [2]uint64
}

// getUpdate returns the cell's pending update, advanced to sequence, or nil if cell is nil.
func (p *publisher) getUpdate(cell *attachedCell, sequence uint64) *agentpb.ScheduleUpdate {
	if cell == nil {
		return nil
	}
	if cell.update == nil {
		block := p.updates.New()
		block.update.Cell, block.update.RemovedTaskIds = cell.name, block.removedTaskIDs[:0]
		p.addUpdate(cell, &block.update)
	}
	cell.update.Sequence = sequence
	return cell.update
}
