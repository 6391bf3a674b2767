package convert

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// lowPowerPercent of the highest forecast power separates an eclipse or a cut from the variation in sunlight.
const lowPowerPercent = 90

// ToAPIPlatform summarizes the cells of a platform as of page, the last one that listed them.
func ToAPIPlatform(name string, cells []*ledgerpb.Cell, page *shardpb.QueryResult) *umbrav1.Platform {
	platform, now := &umbrav1.Platform{Name: name, NextLinkGap: toAPIGap(page.GapStart, page.GapEnd)}, page.Time
	for _, cell := range cells {
		platform.InEclipse = platform.InEclipse || cell.Telemetry.GetInEclipse()
		if period := findLowPowerPeriod(cell.Limits, now); period != nil && (platform.NextLowPower == nil || period.Start.AsTime().Before(platform.NextLowPower.Start.AsTime())) {
			platform.NextLowPower = period
		}
		if platform.Ground = platform.Ground || ledger.IsGround(cell); cell.Agent == nil || platform.Ground {
			continue
		}
		labels, devices := ledger.ToLabelMap(cell.Agent.Labels), toAPIDevices(cell.Agent.Devices)
		index := slices.IndexFunc(platform.CellClasses, func(class *umbrav1.CellClass) bool {
			return maps.Equal(class.Labels, labels) && proto.Equal(class.Devices, devices)
		})
		if index < 0 {
			index = len(platform.CellClasses)
			platform.CellClasses = append(platform.CellClasses, &umbrav1.CellClass{Labels: labels, Devices: devices})
		}
		platform.CellClasses[index].CellCount++
	}
	return platform
}

// findLowPowerPeriod returns the first period that ends after now and has less than lowPowerPercent of the highest power of limits, or nil.
func findLowPowerPeriod(limits []*ledgerpb.LimitStep, now int64) (period *umbrav1.Period) {
	var highest int64
	for _, step := range limits {
		highest = max(highest, step.Power)
	}
	for index, step := range limits {
		switch isLow := 100*step.Power < lowPowerPercent*highest; {
		case index+1 < len(limits) && limits[index+1].Start <= now:
		case isLow && period == nil:
			period = &umbrav1.Period{Start: ToTimestamp(max(now, step.Start))}
		case !isLow && period != nil:
			period.End = ToTimestamp(step.Start)
			return period
		}
	}
	return period
}
