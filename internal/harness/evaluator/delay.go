package evaluator

import (
	"math"
	"math/rand/v2"
	"time"
)

// DefaultDelay is the median message delay of a cluster on one idle host.
const DefaultDelay = 2 * time.Millisecond

// These ratios were measured with 640 agent processes on a contended host. See journal/margins.md.
const (
	// delaySigma is the standard deviation of the logarithm of a delay.
	delaySigma = 1.1
	// dataDelayFactor times a message's delay is that of a report whose data must first be replicated.
	dataDelayFactor = 10
	// reportConcurrency is how many reports the cluster processes at once.
	reportConcurrency = 24
)

// delayModel draws the delays between the leader and the agents. Reports also
// queue, so a burst of exits takes longer to commit than a single one.
type delayModel struct {
	// median is in milliseconds.
	median float64
	random *rand.Rand
	// queueEnds holds when the queued reports, without and with data, have been processed.
	queueEnds [2]float64
}

func newDelayModel(median time.Duration) delayModel {
	return delayModel{median: median.Seconds() * 1000, random: rand.New(rand.NewPCG(1, 1))}
}

func (m *delayModel) drawDelay(median float64) int64 {
	return int64(math.Ceil(median * math.Exp(delaySigma*m.random.NormFloat64())))
}

// drawDeliveryTime returns when a transaction of the time now reaches an agent.
func (m *delayModel) drawDeliveryTime(now int64) int64 { return now + m.drawDelay(m.median) }

// drawReportTime returns when the leader executes a report that an agent begins at now.
func (m *delayModel) drawReportTime(now int64, hasData bool) int64 {
	median, queueEnd := m.median, &m.queueEnds[0]
	if hasData {
		median, queueEnd = dataDelayFactor*m.median, &m.queueEnds[1]
	}
	*queueEnd = max(*queueEnd, float64(now)) + median/reportConcurrency
	return int64(*queueEnd) + m.drawDelay(median)
}
