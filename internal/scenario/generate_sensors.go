package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
)

// SensorOptions configures GenerateSensors.
type SensorOptions struct {
	Fleet           Fleet
	Seed            uint64
	DurationSeconds float64
	// OfferedLoad is the requested energy divided by the power budget.
	OfferedLoad float64
	// SensorCount platforms produce scenes, which amount to LinkLoad of one passage over each one's backplane.
	SensorCount int
	LinkLoad    float64
	TenantCount int
}

// NewSensorOptions returns five minutes on eight platforms, two of which produce data at 70% of their backplane's rate.
func NewSensorOptions() SensorOptions {
	fleet := NewFleet(8, 4)
	fleet.BackplaneBitsPerSecond = 100e6
	return SensorOptions{Fleet: fleet, Seed: 1, DurationSeconds: 300, OfferedLoad: 0.6, SensorCount: 2, LinkLoad: 0.7, TenantCount: 20}
}

const (
	// The mean scene takes sceneWireSeconds of a backplane.
	sceneWireSeconds = 0.7
	// A scene has 1 to maxSceneConsumers consumers, which run for about meanConsumerSeconds.
	maxSceneConsumers   = 3
	meanConsumerSeconds = 20
)

// GenerateSensors returns a scenario of pipelines over data that originates on some platforms. docs/scenarios.md lists its distributions.
func GenerateSensors(options SensorOptions) (Scenario, error) {
	if err := cmp.Or(options.Fleet.Validate(), errors.Join(
		checkRange("duration in seconds", options.DurationSeconds, 120, 86400),
		checkRange("offered load", options.OfferedLoad, 0.01, 100),
		checkRange("sensor count", float64(options.SensorCount), 1, float64(options.Fleet.Platforms)),
		checkRange("link load", options.LinkLoad, 0.01, 10),
		checkRange("tenant count", float64(options.TenantCount), 1, 1e7),
	)); err != nil {
		return Scenario{}, err
	}
	return newScenario(options.Fleet, options.DurationSeconds, options.emitScenes), nil
}

func (o *SensorOptions) getScenesPerSecond() float64 {
	return float64(o.SensorCount) * o.LinkLoad / sceneWireSeconds
}

func (o *SensorOptions) emitScenes(merger *eventMerger) {
	random, tenants := newRandom(o.Seed, streamTasks), NewZipf(o.TenantCount, 1)
	for index, at := 0, 1.0; at < o.DurationSeconds; index++ {
		header, tenant := atTime(at), formatTenantName(tenants.DrawIndex(random))
		for _, stage := range o.drawScenePipeline(random, fmt.Sprint("scene-", index)) {
			stage.Header, stage.Tenant = header, tenant
			if header.At+stage.DeadlineSeconds <= o.DurationSeconds && !merger.emit(stage) {
				return
			}
		}
		at += random.ExpFloat64() / o.getScenesPerSecond()
	}
}

// drawScenePipeline returns a capture on a sensor's platform, its consumers, and the stage that merges their outputs.
func (o *SensorOptions) drawScenePipeline(random *rand.Rand, group string) []*Submit {
	newStage := func(name string, watts, seconds float64, outputBytes int64, producers ...*Submit) *Submit {
		stage := &Submit{
			TaskKey: TaskKey{RequestID: group + "-" + name}, Group: group, PowerWatts: math.Round(watts), HeatWatts: new(math.Round(0.9 * watts)),
			DurationSeconds: roundToMillis(seconds), StateBytes: outputBytes, OutputBytes: outputBytes,
		}
		for _, producer := range producers {
			stage.Inputs = append(stage.Inputs, Input{Task: producer.RequestID})
		}
		return stage
	}
	sceneBytes := 100 + int64(drawUniform(random, 0.2, 1.8)*sceneWireSeconds*o.Fleet.BackplaneBitsPerSecond/8)
	capture := newStage("capture", 20, 2, sceneBytes)
	capture.Platforms = []string{FormatPlatformName(random.IntN(o.SensorCount))}

	cellWatts := o.Fleet.CellPowerWatts - o.Fleet.SafetyPowerWatts
	consumerWatts := o.OfferedLoad * cellWatts * float64(o.Fleet.CountCells()) / o.getScenesPerSecond() / meanConsumerSeconds / (1 + maxSceneConsumers) * 2
	stages, longestSeconds := []*Submit{capture}, 0.0
	for index := range 1 + random.IntN(maxSceneConsumers) {
		watts := min(max(1, consumerWatts*drawUniform(random, 0.5, 1.5)), cellWatts/2)
		consumer := newStage(fmt.Sprint("process-", index), watts, meanConsumerSeconds*drawUniform(random, 0.5, 1.5), sceneBytes/10, capture)
		stages, longestSeconds = append(stages, consumer), max(longestSeconds, consumer.DurationSeconds)
	}
	stages = append(stages, newStage("merge", 20, 2, sceneBytes/100, stages[1:]...))
	deadlineSeconds := roundToMillis((longestSeconds+4)*drawUniform(random, 1.5, 3) + 10)
	for _, stage := range stages {
		stage.DeadlineSeconds = deadlineSeconds
	}
	return stages
}
