package history

import "sort"

// healthIndex answers what the ledger knew of the cells' health at a commit.
// It stores changes of state only.
type healthIndex struct {
	cells  map[string]*cellHealth
	shards map[uint32]*shardHealth
}

type cellHealth struct {
	platform string
	states   []sequenced[string]
}

type shardHealth struct {
	readyByPlatform map[string]int
	counts          []sequenced[readyCounts]
}

type readyCounts struct{ cellCount, platformCount int }

// sequenced is a value that holds from a commit on.
type sequenced[T any] struct {
	sequence uint64
	value    T
}

// findValue returns the value in force after the commit with the given sequence.
func findValue[T any](values []sequenced[T], sequence uint64) (value T) {
	if count := sort.Search(len(values), func(index int) bool { return values[index].sequence > sequence }); count > 0 {
		return values[count-1].value
	}
	return value
}

func (h *healthIndex) addRecord(position Position, record CellRecord) {
	if h.cells == nil {
		h.cells, h.shards = map[string]*cellHealth{}, map[uint32]*shardHealth{}
	}
	if h.cells[record.Name] == nil {
		h.cells[record.Name] = &cellHealth{platform: record.Platform}
	}
	if h.shards[position.Shard] == nil {
		h.shards[position.Shard] = &shardHealth{readyByPlatform: map[string]int{}}
	}
	cell, shard := h.cells[record.Name], h.shards[position.Shard]
	oldState := findValue(cell.states, position.Sequence)
	if oldState == record.State {
		return
	}
	cell.states = append(cell.states, sequenced[string]{position.Sequence, record.State})
	counts := findValue(shard.counts, position.Sequence)
	if record.State == CellReady {
		counts.cellCount++
		shard.readyByPlatform[cell.platform]++
	} else if oldState == CellReady {
		counts.cellCount--
		shard.readyByPlatform[cell.platform]--
		if shard.readyByPlatform[cell.platform] == 0 {
			delete(shard.readyByPlatform, cell.platform)
		}
	}
	counts.platformCount = len(shard.readyByPlatform)
	shard.counts = append(shard.counts, sequenced[readyCounts]{position.Sequence, counts})
}

// getCell returns the cell's state at a commit and its platform. Both are empty for an unknown cell.
func (h *healthIndex) getCell(name string, at Position) (state, platform string) {
	cell := h.cells[name]
	if cell == nil {
		return "", ""
	}
	return findValue(cell.states, at.Sequence), cell.platform
}

// GetPlatform returns the platform of the named cell, or "".
func (r *Run) GetPlatform(cellName string) string {
	_, platform := r.health.getCell(cellName, Position{})
	return platform
}

func (h *healthIndex) countReady(at Position) readyCounts {
	if shard := h.shards[at.Shard]; shard != nil {
		return findValue(shard.counts, at.Sequence)
	}
	return readyCounts{}
}
