package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
)

// PipelineOptions configures GeneratePipelines.
type PipelineOptions struct {
	Fleet           Fleet
	Seed            uint64
	DurationSeconds float64
	// OfferedLoad is the requested energy divided by the power budget.
	OfferedLoad float64
	TenantCount int
	// IndependentFraction is the share of the submissions that are one task without a group.
	IndependentFraction float64
}

// NewPipelineOptions returns half an hour at 1.2 times the budget of 32 cells.
func NewPipelineOptions() PipelineOptions {
	return PipelineOptions{Fleet: NewFleet(4, 8), Seed: 1, DurationSeconds: 1800, OfferedLoad: 1.2, TenantCount: 200}
}

// pipelineEclipseShare is the share of the run that each platform spends in its one eclipse.
const pipelineEclipseShare = 0.3

// GeneratePipelines returns a scenario of pipelines of many shapes, while forecast eclipses cross the fleet. docs/scenarios.md lists its distributions.
func GeneratePipelines(options PipelineOptions) (Scenario, error) {
	if err := cmp.Or(options.Fleet.Validate(), errors.Join(
		checkRange("duration in seconds", options.DurationSeconds, 120, 86400),
		checkRange("offered load", options.OfferedLoad, 0.01, 100),
		checkRange("tenant count", float64(options.TenantCount), 1, 1e7),
		checkRange("independent fraction", options.IndependentFraction, 0, 1),
	)); err != nil {
		return Scenario{}, err
	}
	return newScenario(options.Fleet, options.DurationSeconds, func(merger *eventMerger) {
		options.scheduleEclipses(merger)
		options.emitPipelines(merger)
	}), nil
}

func (o *PipelineOptions) scheduleEclipses(merger *eventMerger) {
	for index, name := range listPlatformNames(o.Fleet) {
		start := o.DurationSeconds * (0.05 + 0.6*float64(index)/float64(o.Fleet.Platforms))
		for step, factor := range [...]float64{EclipsePowerFactor, 1} {
			header := atTime(start + float64(step)*pipelineEclipseShare*o.DurationSeconds)
			merger.schedule(&Limit{Header: header, Targets: []string{name}, PowerFactor: new(factor), NoticeSeconds: header.At})
		}
	}
}

func (o *PipelineOptions) emitPipelines(merger *eventMerger) {
	random, tenants := newRandom(o.Seed, streamTasks), NewZipf(o.TenantCount, 1)
	cellWatts := o.Fleet.CellPowerWatts*(1-pipelineEclipseShare*(1-EclipsePowerFactor)) - o.Fleet.SafetyPowerWatts
	offeredWatts := o.OfferedLoad * max(1, cellWatts) * float64(o.Fleet.CountCells())
	for index, at := 0, 1.0; at < o.DurationSeconds; index++ {
		edges := [][]int{nil}
		if random.Float64() >= o.IndependentFraction {
			edges = drawPipelineEdges(random)
		}
		stages := drawPipelineStages(random, fmt.Sprint("pipeline-", index), edges)
		header, tenant, priority := atTime(at), formatTenantName(tenants.DrawIndex(random)), drawPriority(random)
		for _, stage := range stages {
			stage.Header, stage.Tenant, stage.Priority = header, tenant, priority
			if header.At+stage.DeadlineSeconds <= o.DurationSeconds && !merger.emit(stage) {
				return
			}
			at += random.ExpFloat64() * stage.GetWattSeconds() / offeredWatts
		}
	}
}

// drawPipelineEdges returns the indexes of the dependencies of each stage: a chain, a fan-in, a fan-out, a diamond, or layers of random widths.
func drawPipelineEdges(random *rand.Rand) (edges [][]int) {
	var widths []int
	switch shape, width := random.IntN(5), 2+random.IntN(7); shape {
	case 0:
		widths = []int{width, 1}
	case 1:
		widths = []int{1, width}
	case 2:
		widths = []int{1, width, 1}
	case 3:
		for range width {
			widths = append(widths, 1)
		}
	default:
		for range 3 + random.IntN(3) {
			widths = append(widths, 1+random.IntN(4))
		}
	}
	var previous []int
	for _, width := range widths {
		var layer []int
		for range width {
			layer, edges = append(layer, len(edges)), append(edges, previous)
		}
		previous = layer
	}
	return edges
}

// drawPipelineStages returns a stage for each element of edges. They share a deadline of 1.5 to 4 times the critical path, plus 10 s.
func drawPipelineStages(random *rand.Rand, group string, edges [][]int) []*Submit {
	stages, finishes, pathSeconds := make([]*Submit, len(edges)), make([]float64, len(edges)), 0.0
	for index, dependencies := range edges {
		stage := &Submit{
			TaskKey:    TaskKey{RequestID: fmt.Sprint(group, "-", index)},
			PowerWatts: math.Round(min(max(math.Exp(5+0.7*random.NormFloat64()), 10), 800)), DurationSeconds: roundToMillis(drawPareto(random, 5, 60, 1.4)),
		}
		stage.HeatWatts = new(roundToMillis(stage.PowerWatts * drawUniform(random, 0.7, 1.1)))
		if len(edges) > 1 {
			stage.Group = group
		}
		if random.Float64() < 0.6 {
			stage.MinPowerWatts = roundToMillis(0.6 * stage.PowerWatts)
		}
		for _, dependency := range dependencies {
			stage.DependsOn, finishes[index] = append(stage.DependsOn, stages[dependency].RequestID), max(finishes[index], finishes[dependency])
		}
		finishes[index] += stage.DurationSeconds
		stages[index], pathSeconds = stage, max(pathSeconds, finishes[index])
	}
	deadlineSeconds := roundToMillis(pathSeconds*drawUniform(random, 1.5, 4) + 10)
	for _, stage := range stages {
		stage.DeadlineSeconds = deadlineSeconds
	}
	return stages
}
