// Package timeline is the budget arithmetic of one cell: piecewise-constant
// limits on a resource vector against the sum of the cell's reservations.
//
// The package is pure. Times are Unix milliseconds, and power and heat are milliwatts.
package timeline

import (
	"math"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
)

// Forever is the end of the last step.
const Forever = math.MaxInt64

// Step holds from Start until the next step's Start.
type Step struct {
	Start    int64
	Limit    Load
	Reserved Load
}

// Free returns the unreserved part of the limit. It is negative in an overcommitted step.
func (s Step) Free() Load { return s.Limit.Minus(s.Reserved) }

// lacksFootprint reports whether the step has less of a resource free than footprint, even of one that is 0 there.
// Scans call it before findShortResource, because it is inlined and has one branch.
func (s *Step) lacksFootprint(footprint *Footprint) bool {
	limit, reserved := &s.Limit.footprint, &s.Reserved.footprint
	return (limit[0]-reserved[0]-footprint[0])|(limit[1]-reserved[1]-footprint[1])|(limit[2]-reserved[2]-footprint[2])|(limit[3]-reserved[3]-footprint[3]) < 0
}

// Limit holds from Start until the next limit's Start.
type Limit struct {
	Start int64
	Load  Load
}

// Timeline is a step function with no two equal adjacent steps. It is exact
// from the start of its first step, and ignores changes before that time.
//
// Most changes concern the near future, and must not cost more when distant
// reservations exist. So the steps lie inside a larger buffer, where an
// insertion or deletion shifts only the shorter side, and the search for an
// overcommit is skipped unless a change has caused one.
type Timeline struct {
	// steps is buffer[offset:offset+len(steps)].
	steps, buffer []Step
	offset        int
	// mayBeOvercommitted is false only if no step has an overcommit of power or heat.
	mayBeOvercommitted bool
	// batch is nil unless it holds the reservations that wait for EndBatch.
	batch *[]Grant
	// deferred holds the calls of DeferStorage that steps lacks.
	deferred []storageGrant
	// changeCount rises with each change of steps but Trim.
	changeCount uint64
}

// New returns a timeline with zero limits and no reservations.
func New() Timeline {
	var t Timeline
	t.store([]Step{{}})
	return t
}

// store makes t hold a copy of steps, which may be its own, with room at both ends.
func (t *Timeline) store(steps []Step) {
	if size := len(steps) + len(steps)/4 + 4; len(t.buffer) < size {
		t.buffer = make([]Step, size+len(steps)/4)
	}
	t.offset = (len(t.buffer) - len(steps)) / 2
	t.steps = t.buffer[t.offset : t.offset+len(steps)]
	copy(t.steps, steps)
}

// CopyFrom makes t a copy of other from the time from on, reusing the storage of t. It only reads other.
func (t *Timeline) CopyFrom(other *Timeline, from int64) {
	t.store(other.steps[other.findStep(from):])
	t.steps[0].Start, t.mayBeOvercommitted, t.deferred = max(t.steps[0].Start, from), other.mayBeOvercommitted, nil
	if other.deferred != nil {
		t.mergeStorage(other.deferred)
	}
}

// Clone returns an independent copy.
func (t *Timeline) Clone() Timeline {
	var clone Timeline
	clone.CopyFrom(t, t.steps[0].Start)
	return clone
}

// Steps returns the steps from the one that contains the time from. The slice
// is read-only, and valid until the timeline changes.
func (t *Timeline) Steps(from int64) []Step {
	if t.deferred != nil {
		t.applyDeferred()
	}
	return t.steps[t.findStep(from):]
}

// Prefetch loads the first stepCount steps into the processor's caches.
func (t *Timeline) Prefetch(stepCount int) {
	prefetch.Slice(t.steps[:min(stepCount, len(t.steps))])
}

// At returns the step that contains time.
func (t *Timeline) At(time int64) Step { return t.Steps(time)[0] }

// GetLimit returns the limit at time.
func (t *Timeline) GetLimit(time int64) Load { return t.steps[t.findStep(time)].Limit }

// Add reserves load over [start, end).
func (t *Timeline) Add(start, end int64, load Load) {
	start = max(start, t.steps[0].Start)
	if start >= end || load.isZero() {
		return
	}
	if t.batch != nil {
		*t.batch = append(*t.batch, Grant{start, end, load})
		return
	}
	t.changeCount++
	first := t.splitAt(start)
	// Scanning to the end touches only steps that change. A search would miss the cache on others.
	last := first + 1
	for last < len(t.steps) && t.steps[last].Start < end {
		last++
	}
	if last == len(t.steps) || t.steps[last].Start > end {
		step := t.steps[last-1]
		step.Start = end
		t.insertStep(last, step)
	}
	steps, minFree := t.steps[first:last], int64(0)
	for index := range steps {
		step := &steps[index]
		step.Reserved.Power += load.Power
		step.Reserved.Heat += load.Heat
		minFree = min(minFree, step.Limit.Power-step.Reserved.Power, step.Limit.Heat-step.Reserved.Heat)
	}
	if !load.footprint.isZero() {
		for index := range steps {
			steps[index].Reserved.footprint.add(&load.footprint)
		}
	}
	t.mayBeOvercommitted = t.mayBeOvercommitted || minFree < 0
	t.mergeWithPrevious(last)
	t.mergeWithPrevious(first)
}

// Remove releases a load that Add reserved.
func (t *Timeline) Remove(start, end int64, load Load) { t.Add(start, end, load.Times(-1)) }

// SetLimits replaces the limits, which are in ascending order. The first one
// also holds before its Start, and no limits means zero.
func (t *Timeline) SetLimits(limits []Limit) {
	for index, limit := range limits {
		if index > 0 && limit.Start > t.steps[0].Start {
			t.splitAt(limit.Start)
		}
	}
	steps, count := t.steps, 0
	t.mayBeOvercommitted = false
	t.changeCount++
	for index := range steps {
		step := &steps[index]
		limits = skipLimits(limits, step.Start)
		if step.Reserved.exceedsDrawLimit(&limits[0].Load) {
			t.mayBeOvercommitted = true
		}
		step.Limit = limits[0].Load
		if count == 0 || !haveEqualLoads(&steps[count-1], step) {
			steps[count] = *step
			count++
		}
	}
	t.steps = steps[:count]
}

// FitsLimits reports whether SetLimits would leave no overcommit from the time from on. It only reads t.
func (t *Timeline) FitsLimits(limits []Limit, from int64) bool {
	steps := t.steps[t.findStep(from):]
	for index := range steps {
		step := &steps[index]
		limits = skipLimits(limits, max(from, step.Start))
		for limitIndex := range limits {
			if limitIndex > 0 && index+1 < len(steps) && limits[limitIndex].Start >= steps[index+1].Start {
				break
			}
			if step.Reserved.exceedsDrawLimit(&limits[limitIndex].Load) {
				return false
			}
		}
	}
	return true
}

var zeroLimits = []Limit{{}}

// skipLimits returns limits from the one that holds at time. The result is not empty.
func skipLimits(limits []Limit, time int64) []Limit {
	if len(limits) == 0 {
		return zeroLimits
	}
	for len(limits) > 1 && limits[1].Start <= time {
		limits = limits[1:]
	}
	return limits
}

// Start returns the time from which the timeline is exact.
func (t *Timeline) Start() int64 { return t.steps[0].Start }

// Trim discards the steps that end at or before now.
func (t *Timeline) Trim(now int64) {
	count := t.findStep(now)
	t.steps, t.offset = t.steps[count:], t.offset+count
	_, t.mayBeOvercommitted = t.FindOvercommit(now)
}

// FindOvercommit returns the first step that contains or follows the time
// from and whose reservations exceed its limit on power or heat.
func (t *Timeline) FindOvercommit(from int64) (Step, bool) {
	if !t.mayBeOvercommitted {
		return Step{}, false
	}
	steps := t.Steps(from)
	for index := range steps {
		if step := &steps[index]; step.Reserved.exceedsDrawLimit(&step.Limit) {
			return *step, true
		}
	}
	return Step{}, false
}

// MinimumFree returns the load that is free throughout [start, end).
func (t *Timeline) MinimumFree(start, end int64) Load {
	steps := t.Steps(start)
	free := steps[0].Free()
	for index := 1; index < len(steps) && steps[index].Start < end; index++ {
		limit, reserved := &steps[index].Limit, &steps[index].Reserved
		free.Power = min(free.Power, limit.Power-reserved.Power)
		free.Heat = min(free.Heat, limit.Heat-reserved.Heat)
		for resource := range free.footprint {
			free.footprint[resource] = min(free.footprint[resource], limit.footprint[resource]-reserved.footprint[resource])
		}
	}
	return free
}

// MinimumFreeDraw is MinimumFree for power and heat alone.
func (t *Timeline) MinimumFreeDraw(start, end int64) Load {
	steps, power, heat := t.steps[t.findStep(start):], int64(Forever), int64(Forever)
	for index := 0; index == 0 || index < len(steps) && steps[index].Start < end; index++ {
		limit, reserved := &steps[index].Limit, &steps[index].Reserved
		power, heat = min(power, limit.Power-reserved.Power), min(heat, limit.Heat-reserved.Heat)
	}
	return Load{Power: power, Heat: heat}
}

// FindShortfall returns the first shortfall of grant in the free load of its interval, and when that begins.
func (t *Timeline) FindShortfall(grant Grant) (Shortfall, int64) {
	step := t.findShortStep(grant.Start, grant.End, &grant.Load)
	if step == nil {
		return noShortfall, Forever
	}
	return grant.Load.findShortfall(&step.Limit, &step.Reserved), max(step.Start, grant.Start)
}

// MeasureGrant returns the shortfall of FindShortfall, or else the power that is free throughout the interval of grant.
func (t *Timeline) MeasureGrant(grant Grant) (shortfall Shortfall, freePower int64) {
	steps, load, hasFootprint := t.Steps(grant.Start), &grant.Load, !grant.Load.footprint.isZero()
	freePower = Forever
	for index := 0; index == 0 || index < len(steps) && steps[index].Start < grant.End; index++ {
		step := &steps[index]
		if step.lacksDraw(load) || hasFootprint && step.lacksFootprint(&load.footprint) {
			if shortfall := load.findShortfall(&step.Limit, &step.Reserved); shortfall.IsFound() {
				return shortfall, 0
			}
		}
		freePower = min(freePower, step.Limit.Power-step.Reserved.Power)
	}
	return noShortfall, freePower
}

// FindConflict is FindShortfall for a grant that the timeline already contains.
func (t *Timeline) FindConflict(grant Grant) (Shortfall, int64) {
	steps := t.Steps(grant.Start)
	for index := 0; index < len(steps) && max(steps[index].Start, grant.Start) < grant.End; index++ {
		// Only an overcommitted step can have a conflict, and most are not.
		if step := &steps[index]; step.Reserved.exceedsDrawLimit(&step.Limit) || step.lacksFootprint(&noLoad.footprint) {
			others := step.Reserved.Minus(grant.Load)
			if shortfall := grant.Load.findShortfall(&step.Limit, &others); shortfall.IsFound() {
				return shortfall, max(step.Start, grant.Start)
			}
		}
	}
	return noShortfall, Forever
}

// CanReserve reports whether the load of grant is free throughout its interval.
func (t *Timeline) CanReserve(grant Grant) bool {
	return t.findShortStep(grant.Start, grant.End, &grant.Load) == nil
}

// findShortStep returns the first step of [start, end) in which load is not free, or nil.
func (t *Timeline) findShortStep(start, end int64, load *Load) *Step {
	steps := t.Steps(start)
	for index := 0; index < len(steps) && max(steps[index].Start, start) < end; index++ {
		if step := &steps[index]; (step.lacksDraw(load) || step.lacksFootprint(&load.footprint)) && load.findShortResource(&step.Limit, &step.Reserved) != NoResource {
			return step
		}
	}
	return nil
}

// findStep returns the index of the step that contains time, or 0 for an earlier time.
func (t *Timeline) findStep(time int64) int {
	// Galloping from the front touches few cache lines for a time in the near future.
	low, high := 0, 1
	for high < len(t.steps) && t.steps[high].Start <= time {
		low, high = high, 2*high+1
	}
	high = min(high, len(t.steps))
	for high-low > 1 {
		middle := (low + high) / 2
		if t.steps[middle].Start <= time {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// splitAt returns the index of a step that starts at time, inserting one if necessary.
func (t *Timeline) splitAt(time int64) int {
	index := t.findStep(time)
	step := t.steps[index]
	if step.Start == time {
		return index
	}
	step.Start = time
	t.insertStep(index+1, step)
	return index + 1
}

func (t *Timeline) insertStep(index int, step Step) {
	count := len(t.steps)
	isNearFront := index < count/2
	if isNearFront && t.offset == 0 || !isNearFront && t.offset+count == len(t.buffer) {
		t.store(t.steps)
	}
	if isNearFront {
		t.offset--
		t.steps = t.buffer[t.offset : t.offset+count+1]
		copy(t.steps, t.steps[1:index+1])
	} else {
		t.steps = t.steps[:count+1]
		copy(t.steps[index+1:], t.steps[index:])
	}
	t.steps[index] = step
}

func (t *Timeline) mergeWithPrevious(index int) {
	switch {
	case index == 0 || !haveEqualLoads(&t.steps[index-1], &t.steps[index]):
	case index < len(t.steps)/2:
		copy(t.steps[1:], t.steps[:index])
		t.steps, t.offset = t.steps[1:], t.offset+1
	default:
		t.steps = slices.Delete(t.steps, index, index+1)
	}
}

func haveEqualLoads(a, b *Step) bool {
	// Most adjacent steps differ in power or storage, and comparing those takes no call.
	return a.Reserved.Power == b.Reserved.Power && a.Reserved.footprint[Storage] == b.Reserved.footprint[Storage] && a.Reserved == b.Reserved && a.Limit == b.Limit
}
