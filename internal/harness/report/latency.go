package report

import (
	"math"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/history"
)

// windowSeconds is the length of the sliding window of Latency.WorstWindowP99.
const windowSeconds = 10

// Latency is the time from a task's first submit event to its answer.
type Latency struct {
	Distribution
	WorstWindowP99 float64 `json:"worst_window_p99"`
	// WorstWindowAt is the second at which that window begins.
	WorstWindowAt int `json:"worst_window_at"`
}

// answerLog collects when first submissions were sent and answered.
type answerLog struct {
	// bySecond groups latencies by the second in which the request was due.
	bySecond []samples
	// byShard has an entry for each millisecond, because one shard's answers say nothing about another's.
	byShard map[uint32][]millisecondEntry
}

type millisecondEntry struct {
	// waitingChange is the number of requests that became due less the number that ended.
	waitingChange int32
	hasAnswer     bool
}

func growSlice[T any](values []T, index int) []T {
	return append(values, make([]T, max(0, index+1-len(values)))...)
}

func (b *builder) observeAnswer(task *history.Task) {
	call, log := task.FirstSubmit, &b.answers
	b.report.Requests++
	latency := toMilliseconds(call.Returned - call.Scheduled)
	isAnswered := call.Code != history.CodeUnanswered
	if !isAnswered {
		b.report.Unanswered++
		latency = math.Inf(1)
	} else if call.Code != history.CodeOK {
		b.report.Refused++
		return
	}
	second := max(0, int(call.Scheduled/time.Second))
	log.bySecond = growSlice(log.bySecond, second)
	log.bySecond[second].add(latency)

	var shard uint32
	if len(task.Revisions) > 0 {
		shard = task.Revisions[0].Shard
	}
	if log.byShard == nil {
		log.byShard = map[uint32][]millisecondEntry{}
	}
	first := max(0, int(call.Scheduled/time.Millisecond))
	last := max(first, int(call.Returned/time.Millisecond))
	entries := growSlice(log.byShard[shard], last)
	entries[first].waitingChange++
	entries[last].waitingChange--
	entries[last].hasAnswer = entries[last].hasAnswer || isAnswered
	log.byShard[shard] = entries
}

func (l *answerLog) summarizeLatency() Latency {
	latency := Latency{Distribution: slices.Concat(l.bySecond...).summarize()}
	for start := range max(1, len(l.bySecond)-windowSeconds+1) {
		window := slices.Concat(l.bySecond[start:min(len(l.bySecond), start+windowSeconds)]...)
		if p99 := window.summarize().P99; p99 > latency.WorstWindowP99 {
			latency.WorstWindowP99, latency.WorstWindowAt = p99, start
		}
	}
	return latency
}

// findLongestGap returns the longest time in which a request was waiting and its shard answered none.
func (l *answerLog) findLongestGap() time.Duration {
	var longest time.Duration
	for _, entries := range l.byShard {
		var waitingCount int32
		var gap time.Duration
		for _, entry := range entries {
			if entry.hasAnswer || waitingCount == 0 {
				gap = 0
			}
			waitingCount += entry.waitingChange
			if waitingCount > 0 {
				gap += time.Millisecond
				longest = max(longest, gap)
			}
		}
	}
	return longest
}
