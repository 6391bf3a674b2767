package shard

import "github.com/kobalt-orbital/umbra/internal/ledger"

// publishNotices gives each cancellation and update in change to ledger.RequiredCopies of the attached cells.
func (p *publisher) publishNotices(change *ledger.Change) {
	cellCount := len(p.attachedCells)
	copyCount := min(ledger.RequiredCopies, cellCount)
	for index, task := range change.Transaction.Tasks {
		notice := ledger.MakeNotice(change.Transaction.Sequence, change.Tasks[index].Old, task)
		if notice == nil {
			continue
		}
		p.noticeIndex = (p.noticeIndex + 1) % cellCount
		// The cells of one agent process are adjacent, so the copies are spaced evenly.
		for copyIndex := range copyCount {
			update := p.getUpdate(p.attachedCells[(p.noticeIndex+copyIndex*cellCount/copyCount)%cellCount], notice.Sequence)
			update.Notices = append(update.Notices[max(0, len(update.Notices)+1-ledger.MaxNoticesPerCell):], notice)
		}
	}
}
