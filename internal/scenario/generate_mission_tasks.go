package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	// missionPipelineShare of the work is in pipelines.
	missionPipelineShare = 0.7
	// A tenant has this many recurring pipelines, and as many recurring jobs.
	missionTemplateCount = 3
	missionMedianSeconds = 1200
	// A job's declared run time divided by its true one has the median missionOverestimate, and is below 1 for a tenth.
	// These are the standard deviations of its logarithm among tenants, among a tenant's programs, and among a program's runs.
	missionOverestimate                                      = 3
	missionTenantSigma, missionProgramSigma, missionRunSigma = 0.6, 0.53, 0.3
	// A program draws between these shares of its declared power.
	minDrawShare, maxDrawShare = 0.35, 0.75
	// One run draws between these multiples of its program's typical draw.
	minRunDrawFactor, maxRunDrawFactor = 0.9, 1.1
	// missionGPUShare of the programs need a device. It doubles their draw, so they have about a tenth of the work.
	missionGPUShare = 0.05
)

// missionStage is a program that a tenant runs again and again, with the same declaration.
type missionStage struct {
	dependencies                    []int
	typicalSeconds, declaredSeconds float64
	typicalWatts, declaredWatts     float64
	stateBytes, sourceBytes         float64
	isElastic                       bool
	gpuCount                        int
}

// missionTemplate is a recurring pipeline, or a recurring job if it has one stage.
type missionTemplate struct {
	stages   []missionStage
	priority string
	// deadlineSeconds leaves room for the typical critical path and an orbit.
	pathSeconds, deadlineSeconds float64
}

type missionWorkload struct {
	*MissionOptions
	offeredWatts float64
	random       *rand.Rand
	tenants      Zipf
}

func newMissionWorkload(options *MissionOptions, offeredWatts float64) *missionWorkload {
	return &missionWorkload{options, offeredWatts, newRandom(options.Seed, streamTasks), NewZipf(options.TenantCount, 1)}
}

// emitTasks yields the submissions as a Poisson process. The next is a pipeline whenever pipelines have less than their share of the work.
func (w *missionWorkload) emitTasks(merger *eventMerger) {
	var pipelineWork, totalWork, sceneBytes float64
	for index, at := 0, w.TimeScale; at < w.DurationSeconds; index++ {
		isPipeline, tenantIndex := pipelineWork <= missionPipelineShare*totalWork, w.tenants.DrawIndex(w.random)
		template := w.drawTemplate(tenantIndex, w.random.IntN(missionTemplateCount), isPipeline)
		header, key := atTime(at/w.TimeScale), TaskKey{formatTenantName(tenantIndex), fmt.Sprint("run-", index)}
		var scene *Ingest
		size, cellIndex := drawUniform(w.random, missionMinSceneBytes, missionMaxSceneBytes), w.random.IntN(w.Fleet.CountCells())
		if isPipeline && w.hasDifficulty(difficultyData) && sceneBytes < at*missionSceneBytesPerCellSecond*float64(w.Fleet.CountCells()) {
			scene, sceneBytes = w.newScene(header, key, size, cellIndex), sceneBytes+size
		}
		deadlineSeconds := min(template.deadlineSeconds, w.DurationSeconds-at-w.TimeScale)
		tasks, work := w.drawRun(template, key, scene)
		if deadlineSeconds >= 2*template.pathSeconds {
			if scene != nil && !merger.emit(scene) {
				return
			}
			for _, task := range tasks {
				task.Header, task.DeadlineSeconds = header, w.scaleTime(deadlineSeconds)
				if merger.scheduleApproval(&w.Fleet, task); !merger.emit(task) {
					return
				}
			}
		}
		if totalWork += work; isPipeline {
			pipelineWork += work
		}
		at += w.random.ExpFloat64() * work / w.offeredWatts
	}
}

func (w *missionWorkload) newScene(header Header, key TaskKey, byteCount float64, cellIndex int) *Ingest {
	return &Ingest{Header: header, Tenant: key.Tenant, Artifact: key.RequestID + "-scene", SizeBytes: w.scaleSize(byteCount), Cell: w.Fleet.FormatCellName(cellIndex)}
}

// drawTemplate returns the same template for the same arguments.
func (w *missionWorkload) drawTemplate(tenantIndex, templateIndex int, isPipeline bool) missionTemplate {
	const streamsPerTenant = 2*missionTemplateCount + 1
	firstStream := uint64(1+tenantIndex) * streamsPerTenant << 8
	tenantBias, edges := missionTenantSigma*newRandom(w.Seed, firstStream).NormFloat64(), [][]int{nil}
	if isPipeline {
		templateIndex += missionTemplateCount
	}
	random := newRandom(w.Seed, firstStream+uint64(1+templateIndex))
	gpuRandom := newRandom(w.Seed, firstStream+uint64(streamsPerTenant+templateIndex))
	if isPipeline {
		edges = drawPipelineEdges(random)
	}
	template, finishes := missionTemplate{priority: drawPriority(random)}, make([]float64, len(edges))
	cellWatts := w.Fleet.CellPowerWatts - w.Fleet.SafetyPowerWatts
	for index, dependencies := range edges {
		stage := missionStage{
			dependencies: dependencies, typicalSeconds: min(max(missionMedianSeconds*math.Exp(0.9*random.NormFloat64()), 120), 4*3600),
			typicalWatts: cellWatts * min(0.2, math.Exp(0.5*random.NormFloat64()-0.125)/float64(w.JobsPerCell)),
			stateBytes:   drawUniform(random, failureMinStateBytes, failureMaxStateBytes), sourceBytes: drawUniform(random, 1e8, 1e9), isElastic: random.Float64() < 0.5,
		}
		if gpuRandom.Float64() < missionGPUShare && w.hasDifficulty(difficultyGPUs) {
			// Its least draw must exceed that of its device, which nothing throttles.
			stage.gpuCount, stage.isElastic, stage.typicalWatts = 1, false, stage.typicalWatts+w.describeGPUs().PowerWatts/minRunDrawFactor
		}
		stage.declaredSeconds = 60 * math.Ceil(stage.typicalSeconds*missionOverestimate*math.Exp(tenantBias+missionProgramSigma*random.NormFloat64())/60)
		stage.declaredWatts = math.Ceil(stage.typicalWatts / drawUniform(random, minDrawShare, maxDrawShare))
		for _, dependency := range dependencies {
			finishes[index] = max(finishes[index], finishes[dependency])
		}
		finishes[index] += stage.typicalSeconds
		template.stages, template.pathSeconds = append(template.stages, stage), max(template.pathSeconds, finishes[index])
	}
	template.deadlineSeconds = template.pathSeconds*drawUniform(random, 2, 5) + missionOrbitSeconds
	return template
}

// drawRun returns the tasks of one run of template without their times, and their true work at the true scale. scene may be nil.
func (w *missionWorkload) drawRun(template missionTemplate, key TaskKey, scene *Ingest) (tasks []*Submit, wattSeconds float64) {
	for index, stage := range template.stages {
		seconds := stage.typicalSeconds * math.Exp(missionRunSigma*w.random.NormFloat64())
		watts := roundToMillis(stage.typicalWatts * drawUniform(w.random, minRunDrawFactor, maxRunDrawFactor))
		wattSeconds += watts * seconds
		task := &Submit{
			TaskKey: TaskKey{key.Tenant, fmt.Sprint(key.RequestID, "-", index)}, Priority: template.priority, PowerWatts: watts, DurationSeconds: w.scaleTime(seconds),
			GPUCount: stage.gpuCount,
		}
		if w.hasDifficulty(difficultyDurations) {
			task.DurationSeconds, task.ActualDurationSeconds = w.scaleTime(stage.declaredSeconds), task.DurationSeconds
		}
		if w.hasDifficulty(difficultyPower) {
			task.PowerWatts, task.ActualPowerWatts = stage.declaredWatts, watts
		}
		task.HeatWatts = new(roundToMillis(0.9 * task.PowerWatts))
		if stage.isElastic {
			task.MinPowerWatts = roundToMillis(task.PowerWatts / 2)
		}
		var producers []*Submit
		if len(template.stages) > 1 && w.hasDifficulty(difficultyPipelines) {
			task.Group = key.RequestID
			for _, dependency := range stage.dependencies {
				task.DependsOn, producers = append(task.DependsOn, tasks[dependency].RequestID), append(producers, tasks[dependency])
			}
		}
		if w.hasDifficulty(difficultyData) {
			w.addData(task, stage, producers, scene)
		}
		tasks = append(tasks, task)
	}
	return tasks, wattSeconds
}

// addData gives task its state, its inputs, and an output of a tenth of those. A first stage reads scene, unless that is nil.
func (w *missionWorkload) addData(task *Submit, stage missionStage, producers []*Submit, scene *Ingest) {
	var inputBytes int64
	for _, producer := range producers {
		task.Inputs, inputBytes = append(task.Inputs, Input{Task: producer.RequestID}), inputBytes+producer.OutputBytes
	}
	if len(stage.dependencies) == 0 && scene != nil {
		task.Inputs, inputBytes = []Input{{Artifact: scene.Artifact}}, scene.SizeBytes
	} else if len(producers) == 0 {
		inputBytes = w.scaleSize(stage.sourceBytes)
	}
	task.DependsOn, task.StateBytes, task.OutputBytes = nil, w.scaleSize(stage.stateBytes), 1+inputBytes/10
	if w.TimeScale > 1 {
		task.CheckpointIntervalSeconds = w.scaleTime(failureCheckpointSeconds)
	}
}
