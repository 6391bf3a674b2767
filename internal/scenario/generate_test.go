package scenario

import (
	"math"
	"slices"
	"testing"
)

func newSmallWaveOptions() WaveOptions {
	options := NewWaveOptions()
	options.Fleet.CellsPerPlatform, options.RequestsPerSecond = 2, 50
	return options
}

func listEvents[Type Event](scenario Scenario) []Type {
	var events []Type
	for event := range scenario.Events {
		if typed, ok := event.(Type); ok {
			events = append(events, typed)
		}
	}
	return events
}

func TestWaveDependsOnlyOnItsOptions(t *testing.T) {
	generate := func(seed uint64) Scenario {
		options := newSmallWaveOptions()
		options.Seed = seed
		scenario, err := GenerateWave(options)
		if err != nil {
			t.Fatal(err)
		}
		return scenario
	}
	scenario := generate(1)
	text := formatScenario(t, scenario)
	if formatScenario(t, scenario) != text || formatScenario(t, generate(1)) != text {
		t.Error("one seed gave two different scenarios")
	}
	if formatScenario(t, generate(2)) == text {
		t.Error("two seeds gave the same scenario")
	}
}

func TestWaveHasTheStatedMix(t *testing.T) {
	scenario, err := GenerateWave(newSmallWaveOptions())
	if err != nil {
		t.Fatal(err)
	}
	bound, err := ComputeBound(writeScenario(t, scenario))
	if load := bound.Offered / bound.Budget; err != nil || math.Abs(load-1.2) > 0.005 {
		t.Errorf("offered load = %g, error %v, expected 1.2", load, err)
	}
	tasks := listEvents[*Submit](scenario)
	for name, test := range map[string]struct {
		matches   func(*Submit) bool
		low, high float64
	}{
		"elastic":        {func(s *Submit) bool { return s.MinPowerWatts > 0 }, 0.45, 0.55},
		"pinned":         {func(s *Submit) bool { return len(s.Platforms) > 0 }, 0.17, 0.23},
		"critical":       {func(s *Submit) bool { return s.Priority == PriorityCritical }, 0.03, 0.07},
		"whole cell":     {func(s *Submit) bool { return s.PowerWatts == 1800 }, 0.005, 0.02},
		"busiest tenant": {func(s *Submit) bool { return s.Tenant == "tenant-0" }, 0.12, 0.2},
		"beyond the end": {func(s *Submit) bool { return s.At+s.DeadlineSeconds > 151 }, 0, 0},
	} {
		matching := slices.DeleteFunc(slices.Clone(tasks), func(task *Submit) bool { return !test.matches(task) })
		if share := float64(len(matching)) / float64(len(tasks)); share < test.low || share > test.high {
			t.Errorf("share of %s tasks = %.3f, expected %g to %g", name, share, test.low, test.high)
		}
	}
	var forecastCount, wrongCount int
	for _, limit := range listEvents[*Limit](scenario) {
		if getOrDefault(limit.PowerFactor, 1) < 1 && limit.NoticeSeconds > 0 {
			forecastCount++
		}
		if limit.ForecastPowerFactor != nil {
			wrongCount++
		}
	}
	if forecastCount != 20 || wrongCount == 0 {
		t.Errorf("%d cuts are forecast and %d wrongly, expected 20 and some", forecastCount, wrongCount)
	}
}

func TestWaveRefusesUnreachableLoad(t *testing.T) {
	options := NewWaveOptions()
	options.RequestsPerSecond = 1
	if _, err := GenerateWave(options); err == nil {
		t.Error("GenerateWave accepted a load that 135 tasks cannot offer")
	}
}

func TestCutFillsEveryCellUntilAfterTheCut(t *testing.T) {
	options := NewCutOptions()
	options.Fleet, options.KillLeader, options.IsolatePlatform = NewFleet(2, 3), true, true
	scenario, err := GenerateCut(options)
	if err != nil {
		t.Fatal(err)
	}
	writeScenario(t, scenario)
	cutTime, wattsByCell := listEvents[*Limit](scenario)[0].At, map[string]float64{}
	for _, task := range listEvents[*Submit](scenario) {
		if task.At < cutTime && task.At+task.DurationSeconds > cutTime+5 {
			wattsByCell[task.Cells[0]] += task.PowerWatts
		}
	}
	for cellIndex := range 6 {
		if watts := wattsByCell[options.Fleet.FormatCellName(cellIndex)]; watts < 1780 || watts > 1800 {
			t.Errorf("cell %d runs %g W through the cut, expected 1780 to 1800", cellIndex, watts)
		}
	}
}

func TestEvacuatedJobsOutliveTheirCell(t *testing.T) {
	for variant := range 4 {
		options := NewEvacuationOptions()
		options.Warm, options.Pinned = variant&1 != 0, variant&2 != 0
		scenario, err := GenerateEvacuation(options)
		if err != nil {
			t.Fatal(err)
		}
		writeScenario(t, scenario)
		degrade := listEvents[*Degrade](scenario)[0]
		for _, task := range listEvents[*Submit](scenario) {
			isCheckpointed := task.At+task.CheckpointIntervalSeconds < degrade.At
			if task.At+task.DurationSeconds <= degrade.At+*degrade.FailAfterSeconds || isCheckpointed != options.Warm {
				t.Fatalf("variant %d: task %+v does not match the degrade event %+v", variant, task, degrade)
			}
		}
	}
}

func TestBacklogArrivesWhileCustomersHaveNoPower(t *testing.T) {
	options := NewBacklogOptions()
	options.TaskCount, options.KillLeader = 500, true
	scenario, err := GenerateBacklog(options)
	if err != nil {
		t.Fatal(err)
	}
	writeScenario(t, scenario)
	model := newTestModel(t, scenario.Fleet, listEvents[*Limit](scenario)...)
	for _, task := range listEvents[*Submit](scenario)[:options.TaskCount] {
		if limit := model.GetLimits(0, task.GetTime()).PowerMilliwatts; limit != 200_000 {
			t.Fatalf("the limit at %g s is %d mW, expected only the safety share", task.At, limit)
		}
	}
}

func TestOverloadOffersTheSameLoadAtAnyRate(t *testing.T) {
	for _, rate := range []float64{120, 600} {
		options := NewOverloadOptions()
		options.Fleet.Platforms, options.RequestsPerSecond = 10, rate
		scenario, err := GenerateOverload(options)
		if err != nil {
			t.Fatal(err)
		}
		bound, err := ComputeBound(writeScenario(t, scenario))
		if load := bound.Offered / bound.Budget; err != nil || load < 0.95 || load > 1.25 {
			t.Errorf("rate=%g: offered load = %g, error %v, expected 0.95 to 1.25", rate, load, err)
		}
	}
}

func TestStampedeHasArraysBurstsAndSharedDeadlines(t *testing.T) {
	options := NewStampedeOptions()
	options.Fleet.CellsPerPlatform, options.RequestsPerSecond = 8, 200
	scenario, err := GenerateWave(options)
	if err != nil {
		t.Fatal(err)
	}
	writeScenario(t, scenario)
	// The end of the run is a shared deadline of its own.
	tasks := slices.DeleteFunc(listEvents[*Submit](scenario), func(task *Submit) bool { return task.At+task.DeadlineSeconds > 149 })
	counts := map[string]float64{}
	for index, task := range tasks[1:] {
		if previous := tasks[index]; task.At == previous.At && task.Tenant == previous.Tenant && task.DurationSeconds == previous.DurationSeconds {
			counts["arrays"]++
		}
		if math.Mod(task.At, 45) < 4.5 {
			counts["bursts"]++
		}
		if math.Abs(math.Remainder(task.At+task.DeadlineSeconds, 30)) < 0.01 {
			counts["shared deadlines"]++
		}
	}
	for name, expected := range map[string]float64{"arrays": 0.7, "bursts": 0.6, "shared deadlines": 0.7} {
		if share := counts[name] / float64(len(tasks)); math.Abs(share-expected) > 0.12 {
			t.Errorf("share of tasks with %s = %.2f, expected about %g", name, share, expected)
		}
	}
}
