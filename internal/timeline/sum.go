package timeline

import "math"

// NoMinimum is the minDraw with which CopySum adds a layer as it is.
const NoMinimum = math.MinInt64

// CopySum is CopyFrom of base, followed by Add of each reservation of layer, with a power and a heat of at least minDraw.
// It only reads base and layer, neither of which may be t. layer has no deferred storage.
func (t *Timeline) CopySum(base, layer *Timeline, from, minDraw int64) {
	from = max(from, base.Start())
	baseSteps, layerSteps := base.steps[base.findStep(from):], layer.steps[layer.findStep(from):]
	maxCount := len(baseSteps) + len(layerSteps)
	if size := maxCount + maxCount/4 + 4; len(t.buffer) < size {
		t.buffer = make([]Step, size+maxCount/4)
	}
	t.offset = (len(t.buffer) - maxCount) / 2
	steps, count, minFree := t.buffer[t.offset:t.offset+maxCount], 0, int64(0)
	for time := from; len(baseSteps) > 0; time, baseSteps, layerSteps = advanceSteps(baseSteps, layerSteps) {
		step := &steps[count]
		*step = baseSteps[0]
		step.Start = time
		added := &layerSteps[0].Reserved
		step.Reserved.Power += max(minDraw, added.Power)
		step.Reserved.Heat += max(minDraw, added.Heat)
		step.Reserved.footprint.add(&added.footprint)
		minFree = min(minFree, step.Limit.Power-step.Reserved.Power, step.Limit.Heat-step.Reserved.Heat)
		if count == 0 || !haveEqualLoads(&steps[count-1], step) {
			count++
		}
	}
	t.steps, t.mayBeOvercommitted, t.deferred = steps[:count], minFree < 0, nil
	if base.deferred != nil {
		t.mergeStorage(base.deferred)
	}
}

// CheckLayer reports whether the limits of t cover its reservations plus those of layer from the time from on, for power and heat and for the footprint.
func (t *Timeline) CheckLayer(layer *Timeline, from int64) (fitsDraw, fitsFootprint bool) {
	steps, layerSteps := t.Steps(from), layer.Steps(from)
	minFree, fitsFootprint := int64(0), true
	for ; len(steps) > 0; _, steps, layerSteps = advanceSteps(steps, layerSteps) {
		step, added := &steps[0], &layerSteps[0].Reserved
		minFree = min(minFree, step.Limit.Power-step.Reserved.Power-added.Power, step.Limit.Heat-step.Reserved.Heat-added.Heat)
		if step.lacksFootprint(&added.footprint) {
			fitsFootprint = false
		}
	}
	return minFree >= 0, fitsFootprint
}

// advanceSteps returns the next time at which a or b changes, and both from the step that contains that time. They are empty if neither changes.
func advanceSteps(a, b []Step) (int64, []Step, []Step) {
	switch {
	case len(a) > 1 && (len(b) == 1 || a[1].Start < b[1].Start):
		return a[1].Start, a[1:], b
	case len(b) == 1:
		return Forever, nil, nil
	case len(a) > 1 && a[1].Start == b[1].Start:
		a = a[1:]
	}
	return b[1].Start, a, b[1:]
}
