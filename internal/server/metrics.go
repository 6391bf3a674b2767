package server

import (
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// metrics holds the API's counters. No label has a value that a client chooses.
type metrics struct {
	registry  *prometheus.Registry
	failures  *prometheus.CounterVec
	durations *prometheus.HistogramVec
	// durationByMethod spares the hot path the hashing and locking of a label lookup.
	durationByMethod sync.Map
	answers          [umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL + 1]prometheus.Counter
}

func newMetrics(registry *prometheus.Registry) *metrics {
	m := &metrics{registry: registry}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(m.registry)
	m.failures = factory.NewCounterVec(prometheus.CounterOpts{Name: "umbra_api_failures_total", Help: "Calls and streams that ended with an error."}, []string{"method", "code"})
	m.durations = factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "umbra_api_call_duration_seconds", Help: "Duration of unary calls.",
		Buckets: []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5},
	}, []string{"method"})
	answers := factory.NewCounterVec(prometheus.CounterOpts{Name: "umbra_api_submissions_total", Help: "Submissions answered with a decision, retries included."}, []string{"outcome"})
	for outcome := 1; outcome < len(m.answers); outcome++ {
		m.answers[outcome] = answers.WithLabelValues(formatLabel(umbrav1.Outcome(outcome).String(), "OUTCOME_"))
	}
	return m
}

func formatLabel(enumName, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(enumName, prefix))
}

func (m *metrics) recordCall(method string, err error, duration time.Duration) {
	observer, isCached := m.durationByMethod.Load(method)
	if !isCached {
		observer, _ = m.durationByMethod.LoadOrStore(method, m.durations.WithLabelValues(method))
	}
	observer.(prometheus.Observer).Observe(duration.Seconds())
	m.recordStream(method, err)
}

func (m *metrics) recordStream(method string, err error) {
	if err != nil {
		m.failures.WithLabelValues(method, status.Code(err).String()).Inc()
	}
}

func (m *metrics) recordDecision(decision *ledgerpb.Decision) {
	if outcome := decision.GetOutcome(); outcome > 0 && int(outcome) < len(m.answers) {
		m.answers[outcome].Inc()
	}
}
