package shard

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// pendingNotice is a notice that this replica has given to fewer than ledger.RequiredCopies cells.
type pendingNotice struct {
	notice     *ledgerpb.TaskNotice
	commitTime int64
	holders    []*attachedCell
}

// publishNotices gives each notice of change to ledger.RequiredCopies of the attached cells, or keeps it for those that attach later.
func (p *publisher) publishNotices(change *ledger.Change) {
	cellCount := len(p.attachedCells)
	copyCount := min(ledger.RequiredCopies, cellCount)
	for _, notice := range ledger.ListNotices(change) {
		if copyCount < ledger.RequiredCopies {
			p.pendingNotices = appendWithinNoticeLimit(p.pendingNotices, &pendingNotice{notice, change.Transaction.Time, slices.Clone(p.attachedCells)})
		}
		p.noticeIndex = (p.noticeIndex + 1) % max(1, cellCount)
		// The cells of one agent process are adjacent, so the copies are spaced evenly.
		for copyIndex := range copyCount {
			update := p.getUpdate(p.attachedCells[(p.noticeIndex+copyIndex*cellCount/copyCount)%cellCount], notice.Sequence)
			update.Notices = appendWithinNoticeLimit(update.Notices, notice)
		}
	}
}

// appendWithinNoticeLimit appends item, and drops the oldest items beyond ledger.MaxNoticesPerCell.
func appendWithinNoticeLimit[Item any](items []Item, item Item) []Item {
	return append(items[max(0, len(items)+1-ledger.MaxNoticesPerCell):], item)
}

// addPendingNotices adds to fullUpdate, the first update of cell, the pending notices that its session has not got.
func (p *publisher) addPendingNotices(cell *attachedCell, fullUpdate *agentpb.ScheduleUpdate) {
	p.pendingNotices = slices.DeleteFunc(p.pendingNotices, func(pending *pendingNotice) bool {
		if !slices.ContainsFunc(pending.holders, func(holder *attachedCell) bool { return holder.name == cell.name || holder.session == cell.session }) {
			pending.holders = append(pending.holders, cell)
			fullUpdate.Notices = append(fullUpdate.Notices, pending.notice)
		}
		return len(pending.holders) >= ledger.RequiredCopies
	})
}

// discardSentNotices lets a follower keep only the notices that its leader may not have sent by ledgerTime.
func (p *publisher) discardSentNotices(ledgerTime int64) {
	for len(p.pendingNotices) > 0 && p.pendingNotices[0].commitTime < ledgerTime-sendTimeout {
		p.pendingNotices[0], p.pendingNotices = nil, p.pendingNotices[1:]
	}
}
