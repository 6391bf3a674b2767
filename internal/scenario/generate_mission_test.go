package scenario

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

func generateSmallMission(t *testing.T, edit func(*MissionOptions)) Scenario {
	options := NewMissionOptions()
	options.Fleet.Platforms, options.Fleet.CellsPerPlatform = 3, 4
	edit(&options)
	scenario, err := GenerateMission(options)
	if err != nil {
		t.Fatal(err)
	}
	return scenario
}

func TestMissionHasTheStatedMix(t *testing.T) {
	scenario := generateSmallMission(t, func(*MissionOptions) {})
	bound, err := ComputeBound(writeScenario(t, scenario))
	if err != nil {
		t.Fatal(err)
	}
	var overestimates []float64
	var pipelineWork, gpuWork, declaredWork, sceneBytes float64
	for _, task := range listEvents[*Submit](scenario) {
		overestimates = append(overestimates, task.DurationSeconds/task.ActualDurationSeconds)
		gpuWork += float64(task.GPUCount) * task.GetWattSeconds()
		if declaredWork += task.PowerWatts * task.ActualDurationSeconds; task.Group != "" {
			pipelineWork += task.GetWattSeconds()
		}
	}
	for _, scene := range listEvents[*Ingest](scenario) {
		sceneBytes += float64(scene.SizeBytes)
	}
	slices.Sort(overestimates)
	tooShortCount, _ := slices.BinarySearch(overestimates, 1)
	// Runs that could not finish by the end are left out, which lowers the scenes and the work in pipelines.
	for name, figure := range map[string][3]float64{
		"load":                {bound.Offered / bound.Budget, 1.15, 1.25},
		"work in pipelines":   {pipelineWork / bound.Offered, 0.62, 0.72},
		"work on GPUs":        {gpuWork / bound.Offered, 0.06, 0.14},
		"median overestimate": {overestimates[len(overestimates)/2], 2.5, 3.6},
		"share too short":     {float64(tooShortCount) / float64(len(overestimates)), 0.06, 0.14},
		"share of the power":  {bound.Offered / declaredWork, 0.48, 0.58},
		"TB for 16 cells":     {sceneBytes / 1e12 * 16 / 12, 0.7, 1.05},
	} {
		if figure[0] < figure[1] || figure[0] > figure[2] {
			t.Errorf("%s = %.3f, expected %g to %g", name, figure[0], figure[1], figure[2])
		}
	}
}

func TestMissionKeepsItsWorkWithoutADifficultyAndAtAnyScale(t *testing.T) {
	sumWork := func(edit func(*MissionOptions)) float64 {
		scenario := generateSmallMission(t, func(options *MissionOptions) {
			options.DurationSeconds = 4 * 3600
			edit(options)
		})
		bound, err := ComputeBound(writeScenario(t, scenario))
		if err != nil {
			t.Fatal(err)
		}
		return bound.Offered
	}
	expected := sumWork(func(*MissionOptions) {})
	actual := map[string]float64{"a scale of 100": 100 * sumWork(func(options *MissionOptions) { options.TimeScale, options.ByteScale = 100, 1e5 })}
	for _, difficulty := range MissionDifficulties {
		actual[fmt.Sprint("no ", difficulty)] = sumWork(func(options *MissionOptions) { options.Without = []string{difficulty} })
	}
	for name, work := range actual {
		if math.Abs(work/expected-1) > 0.05 {
			t.Errorf("work with %s = %g, expected %g", name, work, expected)
		}
	}
}

func TestSubmitWithUnusableGPUCountIsRefused(t *testing.T) {
	fleet := NewFleet(1, 4)
	fleet.GPUs = &GPUs{CellInterval: 4, Count: 2, PowerWatts: 30}
	for _, test := range []struct {
		fleet    Fleet
		submit   Submit
		expected string
	}{
		{NewFleet(1, 4), Submit{PowerWatts: 100, GPUCount: 1}, "the fleet has no gpus"},
		{fleet, Submit{PowerWatts: 100, GPUCount: 3}, "gpu_count is 3"},
		{fleet, Submit{PowerWatts: 100, ActualPowerWatts: 60, GPUCount: 2}, "draws 60 W"},
	} {
		if err := test.submit.validateGPUs(&test.fleet); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("validateGPUs(%+v) = %v, expected an error with %q", test.submit, err, test.expected)
		}
	}
}

func TestImportDeclaresTheRequestedRunTime(t *testing.T) {
	jobs := []TraceJob{{TaskKey: TaskKey{"t", "a"}, DurationSeconds: 10, RequestedSeconds: 900, PowerWatts: 1}, {TaskKey: TaskKey{"t", "b"}, ArrivalSeconds: 216, DurationSeconds: 1, PowerWatts: 1}}
	for declarations, isExpected := range map[string]func(*Submit) bool{
		DeclarationsRequested: func(s *Submit) bool { return s.DurationSeconds == 900 && s.ActualDurationSeconds == 10 },
		DeclarationsFitted:    func(s *Submit) bool { return s.DurationSeconds < s.DeadlineSeconds && s.ActualDurationSeconds == 10 },
		DeclarationsExact:     func(s *Submit) bool { return s.DurationSeconds == 10 && s.ActualDurationSeconds == 0 },
	} {
		options := NewImportOptions()
		options.OfferedLoad, options.Declarations = 0, declarations
		scenario, err := ConvertTrace(jobs, options)
		if err != nil {
			t.Fatal(err)
		}
		if task := listEvents[*Submit](scenario)[0]; !isExpected(task) {
			t.Errorf("with declarations=%s, the first task is %+v", declarations, task)
		}
	}
}
