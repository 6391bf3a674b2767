package evaluator

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// phaseCount is the number of equal parts of a run whose use of the budget is reported apart.
const phaseCount = 10

// BudgetUse divides the customers' true power budget into shares that sum to 1.
type BudgetUse struct {
	// Finished is the goodput, and Unfinished the draw of the other tasks.
	Finished   float64 `json:"finished"`
	Unfinished float64 `json:"unfinished"`
	UndrawnPower
	// Phases divides UndrawnPower among the parts of the run.
	Phases [phaseCount]UndrawnPower `json:"phases"`
}

// UndrawnPower divides the power that no job drew by its cause.
type UndrawnPower struct {
	// Padding was reserved and not drawn: start delays, exit delays and local throttling.
	Padding float64 `json:"padding"`
	// Unpublished lay above the ledger's limit: the steps of a ramp, and wrong forecasts.
	Unpublished float64 `json:"unpublished"`
	// HeatBound and Fragmented were free while tasks waited, without and with the heat to use it.
	HeatBound  float64 `json:"heat_bound"`
	Fragmented float64 `json:"fragmented"`
	// Idle was free while no task waited.
	Idle float64 `json:"idle"`
}

func (u *UndrawnPower) addScaled(other UndrawnPower, factor float64) {
	u.Padding += factor * other.Padding
	u.Unpublished += factor * other.Unpublished
	u.HeatBound += factor * other.HeatBound
	u.Fragmented += factor * other.Fragmented
	u.Idle += factor * other.Idle
}

// budgetMeter sums samples of the cells, in milliwatts.
type budgetMeter struct {
	total, drawn float64
	phases       [phaseCount]UndrawnPower
}

// addSample counts a cell whose true limit is limit and whose ledger shows step.
func (m *budgetMeter) addSample(phaseIndex int64, limit timeline.Load, step timeline.Step, draw timeline.Load, isWorkWaiting bool) {
	published := max(draw.Power, min(limit.Power, step.Limit.Power))
	reserved := max(draw.Power, min(published, step.Reserved.Power))
	free, phase := published-reserved, &m.phases[phaseIndex]
	m.total += float64(max(limit.Power, published))
	m.drawn += float64(draw.Power)
	phase.Padding += float64(reserved - draw.Power)
	phase.Unpublished += float64(max(0, limit.Power-published))
	if !isWorkWaiting {
		phase.Idle += float64(free)
		return
	}
	usable := min(free, step.Free().Heat)
	phase.Fragmented += float64(usable)
	phase.HeatBound += float64(free - usable)
}

// summarize returns the shares of the budget, of which finishedShare is goodput.
func (m *budgetMeter) summarize(finishedShare float64) BudgetUse {
	factor := 1 / cmp.Or(m.total, 1)
	use := BudgetUse{Finished: finishedShare, Unfinished: max(0, m.drawn*factor-finishedShare)}
	for index, phase := range m.phases {
		use.Phases[index].addScaled(phase, factor)
		use.addScaled(phase, factor)
	}
	return use
}
