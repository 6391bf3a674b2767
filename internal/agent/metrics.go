package agent

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// metrics holds the totals of a process. They have no cell label, because a
// production agent has one cell.
type metrics struct {
	// events and reportResults are indexed by enum value, since they are on the path of every job.
	events            []prometheus.Counter
	reportResults     []prometheus.Counter
	operationDuration *prometheus.HistogramVec
	sentBytes         *prometheus.CounterVec
}

func newMetrics(a *agent) (*metrics, error) {
	events := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "umbra_agent_job_events_total", Help: "Starts, pauses, captures, exits and other events of jobs and their copies.",
	}, []string{"kind"})
	reportResults := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "umbra_agent_reports_total", Help: "Reports that the planner has answered.",
	}, []string{"refusal"})
	m := &metrics{
		events:        listEnumCounters(events, umbrav1.JobEventKind_name, "JOB_EVENT_KIND_"),
		reportResults: listEnumCounters(reportResults, ledgerpb.Refusal_name, "REFUSAL_"),
		operationDuration: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "umbra_agent_operation_duration_seconds", Help: "Duration of restores, captures, transfers, checks and deletions.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 11),
		}, []string{"operation", "status"}),
		sentBytes: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "umbra_agent_sent_bytes_total", Help: "Bytes of this agent's own checkpoints sent to the first hop of a chain.",
		}, []string{"purpose"}),
	}
	if a.Metrics == nil {
		return m, nil
	}
	var err error
	for _, collector := range []prometheus.Collector{events, reportResults, m.operationDuration, m.sentBytes, newSummaryCollector(a)} {
		err = errors.Join(err, a.Metrics.Register(collector))
	}
	return m, err
}

// listEnumCounters returns one counter for each value of an enum, indexed by value. A gap in the values is nil.
func listEnumCounters(vector *prometheus.CounterVec, names map[int32]string, prefix string) []prometheus.Counter {
	counters := make([]prometheus.Counter, 1+slices.Max(slices.Collect(maps.Keys(names))))
	for value, name := range names {
		counters[value] = vector.WithLabelValues(strings.ToLower(strings.TrimPrefix(name, prefix)))
	}
	return counters
}

func (m *metrics) recordEvent(kind umbrav1.JobEventKind) { m.events[kind].Inc() }

func (m *metrics) recordReportResult(refusal ledgerpb.Refusal) {
	if refusal >= 0 && int(refusal) < len(m.reportResults) { // A newer server may know more.
		m.reportResults[refusal].Inc()
	}
}

func (m *metrics) recordOperation(operation *core.Operation, result core.Result, duration time.Duration) {
	m.operationDuration.WithLabelValues(operation.Kind.String(), result.Status.String()).Observe(duration.Seconds())
	if result.BytesSent > 0 {
		m.sentBytes.WithLabelValues(operation.Purpose.String()).Add(float64(result.BytesSent))
	}
}

// summaryCollector reports sums over the cells at the time of a scrape.
type summaryCollector struct {
	agent  *agent
	gauges []summaryGauge
}

type summaryGauge struct {
	description *prometheus.Desc
	getValue    func(core.Summary) float64
}

func newSummaryCollector(a *agent) summaryCollector {
	collector := summaryCollector{agent: a}
	addGauge := func(name, help string, getValue func(core.Summary) float64) {
		collector.gauges = append(collector.gauges, summaryGauge{prometheus.NewDesc("umbra_agent_"+name, help, nil, nil), getValue})
	}
	addGauge("disconnected_cells", "Cells without a session with their shard's leader.", func(s core.Summary) float64 {
		if s.IsSynchronized {
			return 0
		}
		return 1
	})
	addGauge("instances", "Job instances, suspended ones included.", func(s core.Summary) float64 { return float64(s.InstanceCount) })
	addGauge("shed_instances", "Instances held below their reservation by a sensed limit.", func(s core.Summary) float64 { return float64(s.ShedCount) })
	addGauge("pending_exits", "Exits that the ledger has not accepted.", func(s core.Summary) float64 { return float64(s.PendingExitCount) })
	addGauge("moves", "Moves from this agent, queued ones included.", func(s core.Summary) float64 { return float64(s.MoveCount) })
	addGauge("objects", "Objects stored or to be stored.", func(s core.Summary) float64 { return float64(s.ObjectCount) })
	addGauge("job_power_watts", "Power granted to jobs.", func(s core.Summary) float64 { return float64(s.Draw.Power) / 1000 })
	addGauge("job_heat_watts", "Heat granted to jobs.", func(s core.Summary) float64 { return float64(s.Draw.Heat) / 1000 })
	addGauge("sensed_power_watts", "Sensed power limit less the safety share.", func(s core.Summary) float64 { return float64(s.Reading.Power) / 1000 })
	addGauge("sensed_heat_watts", "Sensed heat limit less the safety share.", func(s core.Summary) float64 { return float64(s.Reading.Heat) / 1000 })
	return collector
}

func (c summaryCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, gauge := range c.gauges {
		descriptions <- gauge.description
	}
}

func (c summaryCollector) Collect(samples chan<- prometheus.Metric) {
	totals := make([]float64, len(c.gauges))
	for _, cell := range c.agent.cells {
		cell.mutex.Lock()
		summary := cell.core.Summarize()
		cell.mutex.Unlock()
		for index, gauge := range c.gauges {
			totals[index] += gauge.getValue(summary)
		}
	}
	for index, gauge := range c.gauges {
		samples <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, totals[index])
	}
}
