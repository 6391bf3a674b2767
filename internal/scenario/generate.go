package scenario

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"

	"github.com/tidwall/btree"
)

// maxGeneratedTasks is the largest number of tasks that a generator emits.
const maxGeneratedTasks = 1e9

// Independent random streams of one seed. Keeping them apart lets an option
// change one aspect of a scenario and leave the others as they were.
const (
	streamLimits = iota
	streamTasks
	streamPopularity
	streamArrays
	streamDisturbances
	streamContacts
)

func newRandom(seed, stream uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, stream)) }

func drawUniform(random *rand.Rand, low, high float64) float64 {
	return low + (high-low)*random.Float64()
}

// drawPareto draws from a Pareto distribution that is clipped at high.
func drawPareto(random *rand.Rand, low, high, shape float64) float64 {
	return min(high, low*math.Pow(1-random.Float64(), -1/shape))
}

func drawPriority(random *rand.Rand) string {
	switch value := random.Float64(); {
	case value < 0.05:
		return PriorityCritical
	case value < 0.65:
		return PriorityStandard
	}
	return PriorityBatch
}

// Zipf draws index i with a probability proportional to (i+1)^-exponent. Unlike
// rand.Zipf, it allows exponents of 1 and below.
type Zipf struct{ cumulativeWeights []float64 }

// NewZipf returns the distribution over count indexes.
func NewZipf(count int, exponent float64) Zipf {
	weights, total := make([]float64, count), 0.0
	for i := range weights {
		total += math.Pow(float64(i+1), -exponent)
		weights[i] = total
	}
	return Zipf{weights}
}

// DrawIndex is safe for concurrent use.
func (z Zipf) DrawIndex(random *rand.Rand) int {
	return sort.SearchFloat64s(z.cumulativeWeights, random.Float64()*z.cumulativeWeights[len(z.cumulativeWeights)-1])
}

func formatTenantName(index int) string { return fmt.Sprintf("tenant-%d", index) }

// roundToMillis keeps seconds and watts exact in the API's units, and files short.
func roundToMillis(value float64) float64 { return math.Round(value*1000) / 1000 }

func atTime(seconds float64) Header { return Header{At: roundToMillis(seconds)} }

func listPlatformNames(fleet Fleet) []string {
	names := make([]string, fleet.Platforms)
	for i := range names {
		names[i] = FormatPlatformName(i)
	}
	return names
}

// eventMerger merges a sorted stream of submissions with events that are
// scheduled for later, and holds only the latter in memory.
type eventMerger struct {
	yield         func(Event) bool
	pending       *btree.BTreeG[pendingEvent]
	scheduleCount int
	stopped       bool
}

type pendingEvent struct {
	event Event
	order int
}

func newEventMerger(yield func(Event) bool) *eventMerger {
	return &eventMerger{yield: yield, pending: btree.NewBTreeG(func(a, b pendingEvent) bool {
		aTime, bTime := a.event.getHeader().At, b.event.getHeader().At
		return aTime < bTime || aTime == bTime && a.order < b.order
	})}
}

// newScenario returns a scenario of the events that generate emits and
// schedules, up to an end event at endSeconds.
func newScenario(fleet Fleet, endSeconds float64, generate func(*eventMerger)) Scenario {
	return Scenario{Fleet: fleet, Events: func(yield func(Event) bool) {
		merger := newEventMerger(yield)
		generate(merger)
		merger.emit(&End{atTime(endSeconds)})
	}}
}

func (m *eventMerger) schedule(event Event) {
	m.scheduleCount++
	m.pending.Set(pendingEvent{event, m.scheduleCount})
}

// emit yields the scheduled events that are due and then event. It reports whether the consumer wants more.
func (m *eventMerger) emit(event Event) bool {
	for !m.stopped {
		next, ok := m.pending.Min()
		if !ok || next.event.getHeader().At > event.getHeader().At {
			m.stopped = !m.yield(event)
			break
		}
		m.pending.PopMin()
		m.stopped = !m.yield(next.event)
	}
	return !m.stopped
}

// scheduleLimits schedules copies, so that iterations of a scenario share no event.
func (m *eventMerger) scheduleLimits(limits []*Limit) {
	for _, limit := range limits {
		clone := *limit
		clone.Targets = slices.Clone(limit.Targets)
		m.schedule(&clone)
	}
}

// scheduleLeaderKill schedules a crash of the leader, unless atSeconds is zero.
func (m *eventMerger) scheduleLeaderKill(atSeconds float64) {
	if atSeconds > 0 {
		m.schedule(&Fault{Header: atTime(atSeconds), Action: ActionKill, Target: TargetLeader, ForSeconds: new(10.0)})
	}
}

// scheduleApproval approves a task a second after its submission, if it needs approval.
func (m *eventMerger) scheduleApproval(fleet *Fleet, task *Submit) {
	if fleet.NeedsApproval(task.PowerWatts) {
		m.schedule(&Approve{Header: atTime(task.At + 1), TaskKey: task.TaskKey, Approved: true})
	}
}

const (
	// The length of a job array follows a Pareto distribution with shape 1 between these values.
	minArrayLength, maxArrayLength = 10, 500
	// maxArrayPowerWatts keeps one array from being a large part of a scenario's energy.
	maxArrayPowerWatts = 400
)

// drawTasks yields count tasks. drawTask returns the one with an index, unless it continues a job array:
// about arrayFraction of the tasks belong to arrays, whose members differ only in their request IDs.
func drawTasks(seed uint64, count int, arrayFraction float64, drawTask func(random *rand.Rand, index int) *Submit) iter.Seq[*Submit] {
	meanLength := minArrayLength * (1 + math.Log(maxArrayLength/minArrayLength))
	arrayProbability := arrayFraction / (arrayFraction + (1-arrayFraction)*meanLength)
	return func(yield func(*Submit) bool) {
		random, arrays := newRandom(seed, streamTasks), newRandom(seed, streamArrays)
		for index := 0; index < count; {
			first, length := drawTask(random, index), 1
			if arrays.Float64() < arrayProbability && first.PowerWatts <= maxArrayPowerWatts {
				length = int(drawPareto(arrays, minArrayLength, maxArrayLength, 1))
			}
			for end := min(count, index+length); index < end; index++ {
				task := *first
				task.RequestID = "task-" + strconv.Itoa(index)
				if !yield(&task) {
					return
				}
			}
		}
	}
}
