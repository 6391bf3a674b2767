package replication

import (
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// A cell's first disk can return as its third.
	minReturningIncarnation = 3
	// diskSearchTime is how many milliseconds a cell that is out of service gets to find a last copy.
	diskSearchTime = 30_000
)

// returningDisks is what the manager needs to find the last copy of an object on a disk that had been replaced.
type returningDisks struct {
	// lostIDs holds the objects that had no copy at their last repair.
	lostIDs btree.Set[uint64]
	// searchDeadlines holds, by cell, the end of diskSearchTime.
	searchDeadlines map[string]int64
}

// hasNoCopy reports whether object, which may be nil, has data of which no present disk has a verified copy.
func (m *Manager) hasNoCopy(object *ledgerpb.Object) bool {
	return ledger.HasData(object.GetContent()) && !slices.ContainsFunc(object.Replicas, m.state.HasCopy)
}

// SearchNewDisk makes a cell that has just registered another disk a replica of each object without a copy.
// That must precede the cell's first schedule, since it deletes what the schedule omits.
func (m *Manager) SearchNewDisk(now int64, cell *ledger.Cell) {
	if cell.Record.Incarnation < minReturningIncarnation {
		return
	}
	m.returning.searchDeadlines[cell.Name] = now + diskSearchTime
	for _, id := range m.returning.lostIDs.Keys() {
		old := m.state.Object(id)
		if !m.hasNoCopy(old) {
			m.returning.lostIDs.Delete(id)
		} else if ledger.FindReplica(old, cell.Name) == nil && old.ReservedBytes <= cell.GetVacancy().Storage {
			object := proto.CloneOf(old)
			m.DesignateReplica(object, cell.Record)
			m.commitObject(now, object)
		}
	}
}
