package scenario

import "math"

// fluidJob may draw any power up to powerWatts within its window, on any number
// of cells, and gets credit for unfinished work.
type fluidJob struct {
	release, deadline float64
	powerWatts        float64
	// heatRatio is the job's heat divided by its power.
	heatRatio   float64
	wattSeconds float64
}

func (j fluidJob) getSlack() float64 { return j.deadline - j.release - j.wattSeconds/j.powerWatts }

// relaxation computes how much work a pool of cells must lose, by energetic
// reasoning. A job whose window overlaps an interval by more than its slack must
// do the difference, at full power, inside that interval. Where that mandatory
// work exceeds the interval's budget, the excess is lost. The losses of disjoint
// intervals add up, because a job can spend its slack only once.
//
// Intervals start and end on a grid. For a fixed start, a job's mandatory work is
// a function of the end with two corners, so adding a job updates two counters
// for each start, and memory does not depend on the number of jobs.
type relaxation struct {
	gridSize    int
	gridSeconds float64
	// corners[start*(gridSize+1)+end] sums the corners between grid points end-1 and end.
	corners     []cornerSum
	heatClasses [heatClassCount]heatClass
}

// cornerSum adds slope*t + offset to the mandatory work of every interval that ends at a later time t.
type cornerSum struct{ powerSlope, powerOffset, heatSlope, heatOffset float64 }

// heatClass totals the jobs whose heat ratio lies in one range of width 1/heatClassesPerUnit.
type heatClass struct{ heatWattSeconds, maxHeatRatio float64 }

const (
	heatClassesPerUnit = 50
	heatClassCount     = 3 * heatClassesPerUnit
)

func newRelaxation(gridSize int, endSeconds float64) *relaxation {
	return &relaxation{gridSize: gridSize, gridSeconds: endSeconds / float64(gridSize), corners: make([]cornerSum, gridSize*(gridSize+1))}
}

func (r *relaxation) addJob(job fluidJob) {
	class := &r.heatClasses[int(min(job.heatRatio*heatClassesPerUnit, heatClassCount-1))]
	class.heatWattSeconds += job.wattSeconds * job.heatRatio
	class.maxHeatRatio = max(class.maxHeatRatio, job.heatRatio)

	slack := max(0, job.getSlack())
	for start := range r.gridSize {
		mandatoryFrom := max(float64(start)*r.gridSeconds, job.release) + slack
		if mandatoryFrom >= job.deadline {
			break
		}
		r.addCorner(start, mandatoryFrom, job.powerWatts, job.heatRatio)
		r.addCorner(start, job.deadline, -job.powerWatts, job.heatRatio)
	}
}

func (r *relaxation) addCorner(start int, at, powerSlope, heatRatio float64) {
	end := min(max(int(math.Ceil(at/r.gridSeconds)), start+1), r.gridSize)
	sum := &r.corners[start*(r.gridSize+1)+end]
	sum.powerSlope += powerSlope
	sum.powerOffset -= powerSlope * at
	sum.heatSlope += powerSlope * heatRatio
	sum.heatOffset -= powerSlope * heatRatio * at
}

// computePowerLoss returns the watt-seconds that cannot be served. budget holds
// the watt-seconds of equal intervals, whose count is a multiple of gridSize.
func (r *relaxation) computePowerLoss(budget []float64) float64 {
	return r.computeExcess(budget, func(sum cornerSum) (float64, float64) { return sum.powerSlope, sum.powerOffset })
}

// computeHeatLoss returns the fewest watt-seconds of work whose removal removes
// the excess of heat: those of the jobs with the most heat for their power.
func (r *relaxation) computeHeatLoss(budget []float64) float64 {
	excess := r.computeExcess(budget, func(sum cornerSum) (float64, float64) { return sum.heatSlope, sum.heatOffset })
	loss := 0.0
	for i := heatClassCount - 1; i >= 0; i-- {
		if removed := min(excess, r.heatClasses[i].heatWattSeconds); removed > 0 {
			loss += removed / r.heatClasses[i].maxHeatRatio
			excess -= removed
		}
	}
	return loss
}

// computeExcess returns the largest total of mandatory work less budget over any set of disjoint intervals.
func (r *relaxation) computeExcess(budget []float64, selectResource func(cornerSum) (slope, offset float64)) float64 {
	budgetBefore := make([]float64, r.gridSize+1)
	for i, total := 0, 0.0; i < len(budget); i++ {
		total += budget[i]
		budgetBefore[i*r.gridSize/len(budget)+1] = total
	}
	excessBefore := make([]float64, r.gridSize+1)
	for start := range r.gridSize {
		var slope, offset float64
		for end := start + 1; end <= r.gridSize; end++ {
			addedSlope, addedOffset := selectResource(r.corners[start*(r.gridSize+1)+end])
			slope, offset = slope+addedSlope, offset+addedOffset
			excess := slope*float64(end)*r.gridSeconds + offset - (budgetBefore[end] - budgetBefore[start])
			excessBefore[end] = max(excessBefore[end], excessBefore[start]+max(0, excess))
		}
	}
	return excessBefore[r.gridSize]
}
