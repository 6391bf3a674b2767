package scenario

import (
	"iter"
	"math"
	"math/rand/v2"
	"strconv"
)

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
