package planner

import (
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/placement"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// placementBatch is the cell that the last sample chose for a task without constraints.
type placementBatch struct {
	cell   *cellEntry
	time   int64
	length int
}

// continuePlacementBatch returns the cell to try first for an unconstrained task, or nil.
func (f *fleet) continuePlacementBatch(now int64) *cellEntry {
	f.placementBatch.length++
	if f.placementBatch.time != now || f.placementBatch.length >= maxPlacementBatchLength || len(f.all.members) < minBatchingCellCount {
		return nil
	}
	return f.placementBatch.cell
}

// sampler chooses the cells that a search tries, so that the cost of a search
// does not depend on the size of the fleet. In order, it yields:
//
//  1. The fullest cells with enough free load (best fit), which keeps others
//     empty. It does so only while large tasks are live, because spreading
//     otherwise leaves every cell the most headroom for a cut.
//  2. The emptiest cells.
//  3. Pseudorandom cells, where load may be free later.
type sampler struct {
	fleet *fleet
	seed  int
	// remaining is how many more cells of the present pool may be yielded.
	remaining int
}

// sampleCells calls visit for up to count distinct schedulable cells that the
// task may use, until visit returns true. With isForNow, it stops early if
// no cell has capacity at present.
func (f *fleet) sampleCells(now int64, task *ledgerpb.Task, count int, isForNow bool, visit func(*cellEntry) bool) {
	if selected := f.findSelection(task.Spec); selected != nil {
		f.sampleSelection(now, task, selected, count, visit)
		return
	}
	// The present load says little about a task that starts later.
	if task.Spec.EarliestStart > now+freeWindow {
		f.sampleRandomCells(now, task, count, visit)
		return
	}
	var buffer [4]*pool
	s, spec, pools := f.newSampler(now, task), task.Spec, f.listPools(task.Spec, buffer[:0])
	count = max(2, count/max(1, len(pools)))
	lowestBucket := 0
	if isForNow {
		lowestBucket = getLoadBucket(getMinLoad(spec))
	}
	for index := range pools {
		pool := pools[(s.seed+index)%len(pools)]
		s.remaining = count
		if f.hasLargeTasks() && s.visitFullest(&pool.byFreeLoad, getLoadBucket(lifecycle.GetLoad(spec)), count/2, visit) ||
			s.visitEmptiest(&pool.byFreeLoad, lowestBucket, max(1, count/4), visit) {
			return
		}
		if len(pool.members) <= count {
			s.remaining = count
		} else if isForNow && pool.byFreeLoad.FindNext(getLoadBucket(lifecycle.GetLoad(spec))+1) == placement.BucketCount {
			continue
		}
		if s.visitSome(pool.members, s.remaining, visit) {
			return
		}
	}
}

// sampleRandomCells is sampleCells without regard to the load that is free now.
func (f *fleet) sampleRandomCells(now int64, task *ledgerpb.Task, count int, visit func(*cellEntry) bool) {
	if selected := f.findSelection(task.Spec); selected != nil {
		f.sampleSelection(now, task, selected, count, visit)
		return
	}
	var buffer [4]*pool
	s, pools := f.newSampler(now, task), f.listPools(task.Spec, buffer[:0])
	for index := range pools {
		s.remaining = max(2, count/len(pools))
		if s.visitSome(pools[(s.seed+index)%len(pools)].members, s.remaining, visit) {
			return
		}
	}
}

func (f *fleet) newSampler(now int64, task *ledgerpb.Task) sampler {
	f.rankCells(now)
	f.sampleCount++
	return sampler{fleet: f, seed: int(replication.HashID(task.Id + replication.HashID(uint64(now))))}
}

func getLoadBucket(load timeline.Load) int { return placement.GetBucket(min(load.Power, load.Heat)) }

// visitFullest visits about count cells, two from each bucket from lowestBucket upward.
func (s *sampler) visitFullest(index *loadIndex, lowestBucket, count int, visit func(*cellEntry) bool) bool {
	visitUnlessFull := func(cell *cellEntry) bool { return cell.TaskCount() < maxPackedTasks && visit(cell) }
	end := s.remaining - count
	for bucket := index.FindNext(lowestBucket); bucket < placement.BucketCount && s.remaining > end; bucket = index.FindNext(bucket + 1) {
		if s.visitSome(index.ListCells(bucket), 2, visitUnlessFull) {
			return true
		}
	}
	return false
}

// visitEmptiest visits up to count cells from the highest buckets down to lowestBucket, and at least one.
func (s *sampler) visitEmptiest(index *loadIndex, lowestBucket, count int, visit func(*cellEntry) bool) bool {
	end, highest := s.remaining-count, index.FindPrevious(placement.BucketCount-1)
	if highest < lowestBucket {
		end, lowestBucket = s.remaining-1, max(0, highest)
	}
	for bucket := highest; bucket >= lowestBucket && s.remaining > end; bucket = index.FindPrevious(bucket - 1) {
		if s.visitSome(index.ListCells(bucket), s.remaining-end, visit) {
			return true
		}
	}
	return false
}

// visitSome visits up to count of cells, at equal strides from a pseudorandom offset.
func (s *sampler) visitSome(cells []*cellEntry, count int, visit func(*cellEntry) bool) bool {
	count = min(count, s.remaining, len(cells))
	getCell := func(position int) *cellEntry { return cells[(s.seed+position*(len(cells)/count))%len(cells)] }
	for position := range count {
		// On a fleet that is not full, the first cell suffices.
		if position%probeChunkLength == 1 && count-position > 1 {
			chunk := make([]*cellEntry, 0, probeChunkLength)
			for next := position; next < min(count, position+probeChunkLength); next++ {
				chunk = append(chunk, getCell(next))
			}
			prefetchProbes(chunk)
		}
		cell := getCell(position)
		if _, isIndexed := cell.positions.FindBucket(); isIndexed && cell.sampledAt != s.fleet.sampleCount {
			cell.sampledAt = s.fleet.sampleCount
			s.remaining--
			if visit(cell) {
				return true
			}
		}
	}
	return false
}

// probeChunkLength cells are prefetched together.
const probeChunkLength = 8

func prefetchProbes(cells []*cellEntry) {
	prefetch.Structs(cells)
	for _, cell := range cells {
		prefetch.Struct(&cell.Timeline)
	}
	for _, cell := range cells {
		cell.Timeline.Prefetch(4)
	}
}
