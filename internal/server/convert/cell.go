package convert

import (
	"fmt"
	"math"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/publication"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const (
	maxPublishedCells         = 16384
	maxForecastSteps          = 1024
	maxRepeatedSteps          = 1 << 20
	maxBackplaneBitsPerSecond = 1e13
)

// ToAPICell converts a cell's own record at the ledger time now. The totals that tasks imply stay unset.
func ToAPICell(cell *ledgerpb.Cell, shard uint32, now int64) *umbrav1.Cell {
	telemetry, limit := cell.Telemetry, findLimit(cell, now)
	var windows []*umbrav1.MaintenanceWindow
	for _, window := range cell.MaintenanceWindows {
		windows = append(windows, &umbrav1.MaintenanceWindow{Start: ToTimestamp(window.Start), End: ToTimestamp(window.End)})
	}
	return &umbrav1.Cell{
		Name:                 cell.Name,
		Platform:             cell.Platform,
		State:                computeCellState(cell),
		PowerLimitWatts:      toWatts(limit.GetPower()),
		HeatLimitWatts:       toWatts(limit.GetHeat()),
		RatedPowerWatts:      toWatts(telemetry.GetRatedPower()),
		RatedHeatWatts:       toWatts(telemetry.GetRatedHeat()),
		Ground:               ledger.IsGround(cell),
		Draining:             cell.Draining,
		Cordoned:             cell.Cordoned,
		MaintenanceWindows:   windows,
		SafetyPowerWatts:     toWatts(telemetry.GetSafetyPower()),
		SafetyHeatWatts:      toWatts(telemetry.GetSafetyHeat()),
		SafetyAlarm:          limit.GetPower() < telemetry.GetSafetyPower() || limit.GetHeat() < telemetry.GetSafetyHeat(),
		TelemetryStale:       cell.TelemetryStale,
		InEclipse:            telemetry.GetInEclipse(),
		Shard:                shard,
		Incarnation:          cell.Incarnation,
		StorageBytes:         cell.Agent.GetStorageBytes(),
		SensorLost:           cell.Agent.GetSensorLost(),
		QuarantineReason:     cell.Quarantine.GetReason(),
		DuplicateAgent:       describeDuplicate(cell.DuplicateAgent),
		ExecUnavailable:      cell.Agent.GetExecUnavailable(),
		Limiter:              cell.Agent.GetLimiter(),
		Labels:               ledger.ToLabelMap(cell.Agent.GetLabels()),
		Devices:              toAPIDevices(cell.Agent.GetDevices()),
		ProcessEngine:        describeEngine(cell.Agent.GetEngine()),
		ProcessUnavailable:   cell.Agent.GetEngineUnavailable(),
		PublisherIncarnation: telemetry.GetPublisherIncarnation(),
		PublicationSequence:  telemetry.GetSequence(),
	}
}

func describeDuplicate(duplicate *ledgerpb.DuplicateAgent) string {
	if duplicate == nil {
		return ""
	}
	return fmt.Sprintf("address=%s disk_id=%d", duplicate.Agent.GetAddress(), duplicate.Agent.GetDiskId())
}

// ToAPILimits returns a timeline of the cell's limits, without reservations.
func ToAPILimits(cell *ledgerpb.Cell) []*umbrav1.TimelineStep {
	steps := make([]*umbrav1.TimelineStep, len(cell.Limits))
	for index, step := range cell.Limits {
		steps[index] = &umbrav1.TimelineStep{Start: ToTimestamp(step.Start), PowerLimitWatts: toWatts(step.Power), HeatLimitWatts: toWatts(step.Heat)}
	}
	return steps
}

// SummarizeCell is ToAPICell with the totals, and with the timeline if withTimeline is set. summary is from page.
func SummarizeCell(summary *shardpb.CellSummary, shard uint32, page *shardpb.QueryResult, withTimeline bool) *umbrav1.Cell {
	now := page.Time
	cell := ToAPICell(summary.Record, shard, now)
	cell.JobCount, cell.CopyCount, cell.MoveCount = summary.JobCount, summary.ObjectCount, summary.MoveCount
	cell.MissingCopyCount = summary.MissingCopyCount
	// During a reconciliation, the cell may hold versions that CopyCount lacks.
	cell.SafeToSwitchOff = cell.Draining && !page.Reconciling && cell.JobCount+cell.CopyCount+cell.MoveCount == 0 && DescribeStagedFiles(summary.Record) == ""
	cell.OutOfContact = toAPIGap(summary.GapStart, summary.GapEnd)
	cell.SlowedJobCount = summary.SlowedJobCount
	cell.CellRiskWattHours = float64(summary.CellRiskWork) / microjoulesPerWattHour
	cell.PlatformRiskWattHours = float64(summary.PlatformRiskWork) / microjoulesPerWattHour
	cell.ReservedStorageBytes = summary.ReservedStorage
	cell.ReservedDevices = ToDeviceCount(summary.ReservedDevices)
	for index, step := range summary.Timeline {
		converted := toAPITimelineStep(summary.Record, step, max(step.Start, now))
		if index == 0 {
			cell.ReservedPowerWatts, cell.ReservedHeatWatts = converted.ReservedPowerWatts, converted.ReservedHeatWatts
		}
		// The storage of a copy is reserved until timeline.Forever, which is no time of the API.
		if withTimeline && step.Start != timeline.Forever {
			cell.Timeline = append(cell.Timeline, converted)
		}
	}
	return cell
}

// toAPITimelineStep adds the safety share, which gets all of a limit that is below it.
func toAPITimelineStep(cell *ledgerpb.Cell, step *shardpb.TimelineStep, start int64) *umbrav1.TimelineStep {
	limit := findLimit(cell, start)
	return &umbrav1.TimelineStep{
		Start:              ToTimestamp(start),
		PowerLimitWatts:    toWatts(limit.GetPower()),
		HeatLimitWatts:     toWatts(limit.GetHeat()),
		ReservedPowerWatts: toWatts(step.ReservedPower + min(limit.GetPower(), ledger.GetPlatformLoad(cell).Power)),
		ReservedHeatWatts:  toWatts(step.ReservedHeat + min(limit.GetHeat(), ledger.GetPlatformLoad(cell).Heat)),
	}
}

// findLimit returns the step that holds at time, or nil if the cell has no limits.
func findLimit(cell *ledgerpb.Cell, time int64) *ledgerpb.LimitStep {
	for index, step := range slices.Backward(cell.Limits) {
		if step.Start <= time || index == 0 {
			return step
		}
	}
	return nil
}

func computeCellState(cell *ledgerpb.Cell) umbrav1.CellState {
	switch {
	case ledger.IsQuarantined(cell) && cell.Liveness != ledgerpb.Liveness_LIVENESS_UNREACHABLE && !cell.Deleted:
		return umbrav1.CellState_CELL_STATE_QUARANTINED
	case cell.Liveness == ledgerpb.Liveness_LIVENESS_LOST || cell.Deleted:
		return umbrav1.CellState_CELL_STATE_LOST
	case cell.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE:
		return umbrav1.CellState_CELL_STATE_UNREACHABLE
	case cell.Telemetry.GetDegraded():
		return umbrav1.CellState_CELL_STATE_DEGRADED
	case cell.Draining:
		return umbrav1.CellState_CELL_STATE_DRAINING
	case cell.Cordoned:
		return umbrav1.CellState_CELL_STATE_CORDONED
	default:
		return umbrav1.CellState_CELL_STATE_READY
	}
}

// ListDrainBlockers says what an evacuating cell is waiting for, given the tasks and objects that name it.
func ListDrainBlockers(cell *ledgerpb.Cell, tasks []*ledgerpb.Task, objects []*ledgerpb.Object, isReconciling bool) []string {
	if !ledger.IsEvacuating(cell) {
		return nil
	}
	var blockers []string
	if isReconciling {
		blockers = append(blockers, "the shard is being restored, and the cell may hold copies that it does not list; run `umbra backup finish`")
	}
	if cell.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED && len(tasks)+len(objects) > 0 {
		blockers = append(blockers, "the cell's agent is not connected")
	}
	if staged := DescribeStagedFiles(cell); staged != "" {
		blockers = append(blockers, staged)
	}
	queuedCount, unreplacedCount := 0, 0
	for _, task := range tasks {
		if ledger.IsStarted(task) && task.Cell == cell.Name && task.Move == nil {
			queuedCount++
		}
	}
	for _, object := range objects {
		if ledger.HasData(object.Content) && !slices.ContainsFunc(object.Replicas, (*ledgerpb.Replica).GetFetching) {
			unreplacedCount++
		}
	}
	if queuedCount > 0 {
		blockers = append(blockers, fmt.Sprintf("%d jobs wait for a target cell or for the backplane", queuedCount))
	}
	if unreplacedCount > 0 {
		blockers = append(blockers, fmt.Sprintf("copies that wait for another holder or for the backplane: %d", unreplacedCount))
	}
	return blockers
}

// ToPublications validates request, and returns the publication of each cell.
func ToPublications(request *umbrav1.PublishTelemetryRequest) ([]*ledgerpb.Publication, error) {
	var c Checker
	c.requireField("valid_until", request.ValidUntil != nil)
	validUntil := max(1, c.ConvertTimestamp("valid_until", request.ValidUntil)) // The ledger reads 0 as never.
	cells, err := publication.ReadCells(request)
	if err != nil {
		c.Fail("compressed_cells", "%v", err)
	}
	if c.CheckCount("cells", len(cells), maxPublishedCells); c.err != nil {
		return nil, c.err
	}
	publications := make([]*ledgerpb.Publication, len(cells))
	seen := make(map[string]bool, len(cells))
	var forecast []*umbrav1.ForecastStep
	repeatedStepCount := 0
	for index, cell := range cells {
		if !cell.RepeatsForecast {
			forecast = cell.Forecast
		} else if index == 0 || len(cell.Forecast) > 0 {
			c.Fail("repeats_forecast", "needs a previous cell, and an empty forecast")
		} else if repeatedStepCount += len(forecast); repeatedStepCount > maxRepeatedSteps {
			c.Fail("repeats_forecast", "takes the request beyond %d repeated steps", maxRepeatedSteps)
		}
		publication := c.convertPublication(cell)
		if c.err == nil && cell.RepeatsForecast && cell.PowerLimitWatts == cells[index-1].PowerLimitWatts && cell.HeatLimitWatts == cells[index-1].HeatLimitWatts {
			publication.Forecast = publications[index-1].Forecast
		} else {
			publication.Forecast = c.convertForecast(publication.Telemetry, forecast)
		}
		if seen[cell.Cell] {
			c.Fail("cell", "%q appears twice", cell.Cell)
		}
		if c.err != nil {
			return nil, prefixField(fmt.Sprintf("cells[%d].", index), c.err)
		}
		seen[cell.Cell] = true
		publication.Telemetry.PublisherIncarnation, publication.Telemetry.Sequence = request.Incarnation, request.Sequence
		publication.Telemetry.ValidUntil = validUntil
		publications[index] = publication
	}
	return publications, nil
}

func (c *Checker) convertPublication(cell *umbrav1.CellTelemetry) *ledgerpb.Publication {
	c.CheckName("cell", cell.Cell)
	c.CheckName("platform", cell.Platform)
	telemetry := &ledgerpb.Telemetry{
		PowerLimit:              c.ConvertWatts("power_limit_watts", cell.PowerLimitWatts, MaxCellWatts),
		HeatLimit:               c.ConvertWatts("heat_limit_watts", cell.HeatLimitWatts, MaxCellWatts),
		SafetyPower:             c.ConvertWatts("safety_power_watts", cell.SafetyPowerWatts, MaxCellWatts),
		SafetyHeat:              c.ConvertWatts("safety_heat_watts", cell.SafetyHeatWatts, MaxCellWatts),
		RatedPower:              c.ConvertWatts("rated_power_watts", cell.RatedPowerWatts, MaxCellWatts),
		RatedHeat:               c.ConvertWatts("rated_heat_watts", cell.RatedHeatWatts, MaxCellWatts),
		TransferHeat:            c.ConvertWatts("transfer_heat_watts", cell.TransferHeatWatts, MaxCellWatts),
		BackplaneBytesPerSecond: c.CheckRange("backplane_bits_per_second", cell.BackplaneBitsPerSecond, maxBackplaneBitsPerSecond) / 8,
		Degraded:                cell.Degraded,
		InEclipse:               cell.InEclipse,
	}
	return &ledgerpb.Publication{Cell: cell.Cell, Platform: cell.Platform, Telemetry: telemetry}
}

func describeEngine(engine *ledgerpb.Engine) string {
	if engine == nil {
		return ""
	}
	return fmt.Sprintf("%s, %d CPU features, system directories %016x", engine.Version, len(engine.CpuFeatures), engine.SystemDigest)
}

// convertForecast rounds steps to the ledger's milliseconds without ever exceeding
// them: a cut starts with its millisecond, and a rise only with the next one.
func (c *Checker) convertForecast(present *ledgerpb.Telemetry, steps []*umbrav1.ForecastStep) []*ledgerpb.LimitStep {
	c.CheckCount("forecast", len(steps), maxForecastSteps)
	forecast := []*ledgerpb.LimitStep{{Start: math.MinInt64, Power: present.PowerLimit, Heat: present.HeatLimit}}
	for index, step := range steps {
		c.requireField("forecast.start", step.Start != nil)
		converted := &ledgerpb.LimitStep{
			Start: c.ConvertTimestamp("forecast.start", step.Start),
			Power: c.ConvertWatts("forecast.power_limit_watts", step.PowerLimitWatts, MaxCellWatts),
			Heat:  c.ConvertWatts("forecast.heat_limit_watts", step.HeatLimitWatts, MaxCellWatts),
		}
		if index > 0 && step.Start.AsTime().Before(steps[index-1].Start.AsTime()) {
			c.Fail("forecast", "is not in ascending order of start at index %d", index)
		}
		if c.err != nil {
			return nil
		}
		if step.Start.Nanos%1e6 == 0 {
			forecast = append(dropStepsFrom(forecast, converted.Start), converted)
		} else {
			forecast = appendStepWithinMillisecond(forecast, converted)
		}
	}
	return forecast[1:]
}

// appendStepWithinMillisecond adds a step whose true start lies between step.Start and the next millisecond.
func appendStepWithinMillisecond(forecast []*ledgerpb.LimitStep, step *ledgerpb.LimitStep) []*ledgerpb.LimitStep {
	forecast = dropStepsFrom(forecast, step.Start+1)
	previous := forecast[len(forecast)-1]
	lower := &ledgerpb.LimitStep{Start: step.Start, Power: min(previous.Power, step.Power), Heat: min(previous.Heat, step.Heat)}
	if lower.Power < previous.Power || lower.Heat < previous.Heat {
		forecast = append(dropStepsFrom(forecast, step.Start), lower)
	}
	if lower.Power < step.Power || lower.Heat < step.Heat {
		forecast = append(forecast, &ledgerpb.LimitStep{Start: step.Start + 1, Power: step.Power, Heat: step.Heat})
	}
	return forecast
}

func dropStepsFrom(forecast []*ledgerpb.LimitStep, start int64) []*ledgerpb.LimitStep {
	for forecast[len(forecast)-1].Start >= start {
		forecast = forecast[:len(forecast)-1]
	}
	return forecast
}
