package load

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	windowDuration = 10 * time.Second
	// unansweredLatency stands for the infinite latency of a request without a decision.
	unansweredLatency = 1000 * time.Second
)

// Answer is the end of one request.
type Answer struct {
	Request *Request
	// Outcome is the first decision's, or empty if the request failed.
	Outcome string
	// IsReserved reports whether the decision holds a reservation.
	IsReserved bool
	Err        error
}

// Recorder collects the answers of one phase. It is safe for concurrent use.
type Recorder struct {
	start    time.Time
	duration time.Duration

	mutex       sync.Mutex
	outstanding int
	// windows holds the requests that were due in each windowDuration.
	windows        []window
	outcomes       map[string]int64
	reservedCount  int64
	timelyCount    int64
	retryCount     int64
	failedCount    int64
	firstError     error
	lastAnswerTime time.Time
	longestGap     time.Duration
}

type window struct {
	requestCount int64
	microseconds *hdrhistogram.Histogram
}

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, unansweredLatency.Microseconds(), 3)
}

func newRecorder(start time.Time, duration time.Duration) *Recorder {
	r := &Recorder{start: start, duration: duration, lastAnswerTime: start, outcomes: map[string]int64{}}
	for range (duration + windowDuration - 1) / windowDuration {
		r.windows = append(r.windows, window{microseconds: newHistogram()})
	}
	return r
}

// findWindow returns nil for a request of the warmup.
func (r *Recorder) findWindow(request *Request) *window {
	if request.Scheduled.Before(r.start) {
		return nil
	}
	return &r.windows[request.Scheduled.Sub(r.start)/windowDuration]
}

// admitRequests counts the requests, and reports whether to send them.
func (r *Recorder) admitRequests(requests []*Request, maxOutstanding int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, request := range requests {
		if window := r.findWindow(request); window != nil {
			window.requestCount++
		}
	}
	if r.outstanding >= maxOutstanding {
		return false
	}
	r.outstanding += len(requests)
	return true
}

func (r *Recorder) countOutstanding() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.outstanding
}

// RecordRetries counts requests that are sent again.
func (r *Recorder) RecordRetries(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retryCount += int64(count)
}

// RecordAnswers ends requests at the present time.
func (r *Recorder) RecordAnswers(answers ...Answer) {
	now := time.Now()
	isMeasuring := now.After(r.start) && now.Sub(r.start) <= r.duration
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outstanding -= len(answers)
	for _, answer := range answers {
		if answer.Err != nil {
			if r.firstError == nil {
				r.firstError = answer.Err
			}
			if r.findWindow(answer.Request) != nil {
				r.failedCount++
			}
			continue
		}
		if isMeasuring {
			r.timelyCount++
			r.longestGap, r.lastAnswerTime = max(r.longestGap, now.Sub(r.lastAnswerTime)), now
		}
		if window := r.findWindow(answer.Request); window != nil {
			_ = window.microseconds.RecordValue(min(now.Sub(answer.Request.Scheduled), unansweredLatency).Microseconds()) // It is in range.
			r.outcomes[answer.Outcome]++
			if answer.IsReserved {
				r.reservedCount++
			}
		}
	}
}

// Result describes the measured part of a phase. A request without a decision has a latency of 1,000 s.
type Result struct {
	OfferedRate float64 `json:"offered_per_second"`
	// DecisionRate counts the first decisions that arrived during the measurement.
	DecisionRate    float64          `json:"decisions_per_second"`
	RequestCount    int64            `json:"requests"`
	UnansweredCount int64            `json:"unanswered"`
	RetryCount      int64            `json:"retries"`
	FirstError      string           `json:"first_error,omitempty"`
	Outcomes        map[string]int64 `json:"outcomes"`
	ReservedShare   float64          `json:"reserved_share"`
	P50             float64          `json:"p50_ms"`
	P99             float64          `json:"p99_ms"`
	P999            float64          `json:"p999_ms"`
	Max             float64          `json:"max_ms"`
	// FailedCount is the part of UnansweredCount that ended with an error. DecidedP50 and DecidedP99 omit all of the latter.
	FailedCount int64   `json:"failed"`
	DecidedP50  float64 `json:"decided_p50_ms"`
	DecidedP99  float64 `json:"decided_p99_ms"`
	// WindowP99 has one value for each 10 s.
	WindowP99  []float64 `json:"window_p99_ms"`
	LongestGap float64   `json:"longest_gap_ms"`
}

func (r *Recorder) summarize(offeredRate float64) *Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getMilliseconds := func(histogram *hdrhistogram.Histogram, percentile float64) float64 {
		return float64(histogram.ValueAtPercentile(percentile)) / 1000
	}
	result := &Result{
		OfferedRate: offeredRate, DecisionRate: float64(r.timelyCount) / r.duration.Seconds(),
		RetryCount: r.retryCount, FailedCount: r.failedCount, Outcomes: maps.Clone(r.outcomes),
		LongestGap: float64(max(r.longestGap, r.start.Add(r.duration).Sub(r.lastAnswerTime)).Microseconds()) / 1000,
	}
	if r.firstError != nil {
		result.FirstError = r.firstError.Error()
	}
	total, decided := newHistogram(), newHistogram()
	for _, window := range r.windows {
		decided.Merge(window.microseconds)
		unanswered := window.requestCount - window.microseconds.TotalCount()
		if unanswered > 0 {
			_ = window.microseconds.RecordValues(unansweredLatency.Microseconds(), unanswered) // It is in range.
		}
		total.Merge(window.microseconds)
		result.RequestCount += window.requestCount
		result.UnansweredCount += unanswered
		result.WindowP99 = append(result.WindowP99, getMilliseconds(window.microseconds, 99))
	}
	result.ReservedShare = float64(r.reservedCount) / float64(max(1, result.RequestCount-result.UnansweredCount))
	result.P50, result.P99 = getMilliseconds(total, 50), getMilliseconds(total, 99)
	result.P999, result.Max = getMilliseconds(total, 99.9), getMilliseconds(total, 100)
	result.DecidedP50, result.DecidedP99 = getMilliseconds(decided, 50), getMilliseconds(decided, 99)
	return result
}

// WriteSummary prints the result for a terminal.
func (r *Result) WriteSummary(output io.Writer) {
	fmt.Fprintf(output, "offered %.0f/s, decided %.0f/s; latency ms: p50 %.2f, p99 %.2f, p99.9 %.1f, max %.1f, worst 10 s p99 %.2f\n",
		r.OfferedRate, r.DecisionRate, r.P50, r.P99, r.P999, r.Max, slices.Max(r.WindowP99))
	fmt.Fprintf(output, "  %d unanswered, %d retries, longest gap %.0f ms, %.1f%% reserved;", r.UnansweredCount, r.RetryCount, r.LongestGap, 100*r.ReservedShare)
	for _, outcome := range slices.Sorted(maps.Keys(r.Outcomes)) {
		fmt.Fprintf(output, " %s %d", outcome, r.Outcomes[outcome])
	}
	fmt.Fprintln(output)
	if len(r.WindowP99) > 1 {
		fmt.Fprintf(output, "  p99 of each 10 s: %.0f\n", r.WindowP99)
	}
	if r.UnansweredCount > 0 {
		fmt.Fprintf(output, "  %d of the unanswered failed; the decided had p50 %.2f, p99 %.2f ms\n", r.FailedCount, r.DecidedP50, r.DecidedP99)
	}
	if r.FirstError != "" {
		fmt.Fprintf(output, "  first error: %s\n", r.FirstError)
	}
}
