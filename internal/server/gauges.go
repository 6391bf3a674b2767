package server

import (
	"context"
	"maps"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/admission"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/balance"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// stateCollector reads gauges at each scrape. Only a shard's leader reports the shard's members and cells.
type stateCollector struct {
	*localReplicas
	submissions    *submission.Router
	submissionPool *admission.Pool[string]
	loadMonitor    *balance.Monitor
	callsInFlight  *atomic.Int64
	checkReadiness func() error
}

// Describe describes nothing, which makes this an unchecked collector.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func (c stateCollector) Collect(output chan<- prometheus.Metric) {
	gauges := gaugeWriter{output: output}
	current := c.loadView()
	gauges.write("umbra_server_ready", "1 if the server is ready.", countTrue(c.checkReadiness() == nil))
	gauges.write("umbra_server_directory_revision", "Revision of the server's copy of the directory.", float64(current.Revision))
	gauges.write("umbra_server_certificate_expiry_timestamp_seconds", "Expiry of the server's certificate.", float64(c.credentials.Certificate().NotAfter.Unix()))
	gauges.write("umbra_api_calls_in_flight", "Unary calls and submission batches in progress.", float64(c.callsInFlight.Load()))
	submissions := c.submissionPool.ReadUsage()
	gauges.write("umbra_api_submission_capacity", "Submissions that the server may work on at once. It falls while the server lacks CPU time.", float64(submissions.Capacity))
	gauges.write("umbra_api_peak_submissions_in_progress", "Most submissions that the server has worked on at once since its start.", float64(submissions.PeakHeld))
	if usage, err := c.config.FS.GetDiskUsage(c.config.DataDirectory); err == nil {
		gauges.write("umbra_server_disk_available_bytes", "Free space on the file system of the data directory.", float64(usage.AvailBytes))
	}
	for shard := range current.ShardCount {
		if replica := c.router.Replica(shard); replica != nil {
			collectOutcomes(gauges.withLabel("shard", strconv.Itoa(int(shard))), replica.Store().Outcomes())
		}
		gauges.withLabel("shard", strconv.Itoa(int(shard))).write("umbra_server_shard_available", "1 if the server's last read of the shard succeeded.", countTrue(c.submissions.IsAvailable(shard)))
	}
	for _, load := range c.loadMonitor.ListLoads() {
		gauges.withLabel("shard", strconv.Itoa(int(load.Shard))).write("umbra_shard_saturation", "Share of the last seconds in which submissions waited for the shard or its leader.", load.Saturation)
	}
	for shard, group := range c.listLedGroups() {
		shardGauges := gauges.withLabel("shard", strconv.Itoa(int(shard)))
		for _, member := range group.Status().Members {
			memberGauges := shardGauges.withLabel("replica", member.Name)
			memberGauges.write("umbra_replica_active", "1 if the replica is a voter that has caught up.", countTrue(!member.Learner && member.RecoveryState == consensus.RecoveryActive))
			if member.RecoveryState != consensus.RecoveryUnknown {
				memberGauges.write("umbra_replica_clock_trusted", "1 if the replica's clock agrees with a majority.", countTrue(member.ClockTrusted))
				memberGauges.write("umbra_replica_clock_step_seconds", "The replica's wall clock minus the time that the shard uses.", member.ClockStep.Seconds())
				memberGauges.write("umbra_replica_disk_healthy", "1 if the replica's disk syncs in time.", countTrue(member.DiskHealthy))
			}
		}
		c.collectFleet(shardGauges, shard)
	}
}

func collectOutcomes(writer gaugeWriter, outcomes *store.Outcomes) {
	for status := ledgerpb.Status_STATUS_SUCCEEDED; status <= ledgerpb.Status_STATUS_REJECTED; status++ {
		writer.withLabel("state", formatLabel(status.String(), "STATUS_")).writeCounter("umbra_tasks_finished_total", "Finished tasks by state.", outcomes.ByStatus[status].Load())
	}
	writer.writeCounter("umbra_tasks_late_total", "Tasks that started, and then missed their deadline.", outcomes.Late.Load())
}

func (c stateCollector) collectFleet(gauges gaugeWriter, shard uint32) {
	var stateCounts [umbrav1.CellState_CELL_STATE_CORDONED + 1]float64
	var alarmCount, staleCount, sensorlessCount, duplicatedCount, missingCopyCount, jobCount, limitWatts, reservedWatts float64
	var outOfContactCount, slowedCount, cellRiskWattHours, platformRiskWattHours float64
	if c.shards.QueryEveryPage(context.Background(), shard, &shardpb.Query{Kind: &shardpb.Query_Cells{}, IncludeJobs: true}, func(page *shardpb.QueryResult) {
		for _, summary := range page.Cells {
			cell := convert.SummarizeCell(summary, shard, page, false)
			stateCounts[cell.State]++
			if summary.Record.NextContactAt > page.Time {
				outOfContactCount, cell.MissingCopyCount = outOfContactCount+1, 0 // Its copies need no repair.
			}
			slowedCount += float64(cell.SlowedJobCount)
			cellRiskWattHours += cell.CellRiskWattHours
			platformRiskWattHours += cell.PlatformRiskWattHours
			missingCopyCount += float64(cell.MissingCopyCount)
			sensorlessCount += countTrue(cell.SensorLost)
			duplicatedCount += countTrue(cell.DuplicateAgent != "")
			alarmCount, staleCount, jobCount = alarmCount+countTrue(cell.SafetyAlarm), staleCount+countTrue(cell.TelemetryStale), jobCount+float64(cell.JobCount)
			limitWatts, reservedWatts = limitWatts+cell.PowerLimitWatts, reservedWatts+cell.ReservedPowerWatts
		}
	}) != nil {
		return
	}
	for state := 1; state < len(stateCounts); state++ {
		gauges.withLabel("state", formatLabel(umbrav1.CellState(state).String(), "CELL_STATE_")).write("umbra_fleet_cells", "Cells by state.", stateCounts[state])
	}
	gauges.write("umbra_fleet_out_of_contact_cells", "Unreachable cells that are in a planned gap with an end.", outOfContactCount)
	gauges.write("umbra_fleet_safety_alarm_cells", "Cells with a limit below the safety share.", alarmCount)
	gauges.write("umbra_fleet_stale_telemetry_cells", "Cells on the fallback limits.", staleCount)
	gauges.write("umbra_fleet_sensor_lost_cells", "Cells whose agent has no sensor.", sensorlessCount)
	gauges.write("umbra_fleet_duplicate_agent_cells", "Cells that a second agent process keeps registering.", duplicatedCount)
	gauges.write("umbra_fleet_missing_copies", "Copies that repairs and moves have yet to make.", missingCopyCount)
	gauges.write("umbra_fleet_jobs", "Started jobs.", jobCount)
	gauges.write("umbra_fleet_slowed_jobs", "Jobs that are throttled or suspended.", slowedCount)
	for failure, wattHours := range map[string]float64{"cell": cellRiskWattHours, "platform": platformRiskWattHours} {
		gauges.withLabel("failure", failure).write("umbra_fleet_work_at_risk_watt_hours", "Sum over the jobs of the work that each would repeat after that failure.", wattHours)
	}
	gauges.write("umbra_fleet_power_limit_watts", "Sum of the cells' power limits.", limitWatts)
	gauges.write("umbra_fleet_reserved_power_watts", "Sum of the reserved power, safety shares included.", reservedWatts)
}

type gaugeWriter struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (w gaugeWriter) withLabel(name, value string) gaugeWriter {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, w.labels)
	return gaugeWriter{w.output, labels}
}

func (w gaugeWriter) write(name, help string, value float64) {
	w.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, w.labels), prometheus.GaugeValue, value)
}

func (w gaugeWriter) writeCounter(name, help string, value uint64) {
	w.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, w.labels), prometheus.CounterValue, float64(value))
}

func countTrue(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
