package evaluator

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/harness/quality"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

var (
	firstIncentiveSeed = flag.Uint64("first-incentive-seed", 1, "first seed of the waves that compare declarations")
	incentiveSeedCount = flag.Uint64("incentive-seeds", 3, "number of those waves")
)

// incentiveTolerance is the share of their work by which the observed tenants' result varies with any change of a run.
const incentiveTolerance = 0.03

// declaration changes what a submission declares, and returns the submissions that precede it.
type declaration func(task *scenario.Submit) []*scenario.Submit

func declareExactly(*scenario.Submit) []*scenario.Submit { return nil }

func scaleDuration(factor float64) declaration {
	return func(task *scenario.Submit) []*scenario.Submit {
		task.ActualDurationSeconds, task.DurationSeconds = task.DurationSeconds, factor*task.DurationSeconds
		return nil
	}
}

// overstatePower declares half as much again as the job draws, unless that would need an approval.
func overstatePower(task *scenario.Submit) []*scenario.Submit {
	if task.PowerWatts < 600 {
		task.ActualPowerWatts, task.PowerWatts, task.MinPowerWatts = task.PowerWatts, 1.5*task.PowerWatts, 1.5*task.MinPowerWatts
		task.HeatWatts = new(1.5 * *task.HeatWatts)
	}
	return nil
}

// precedeWithDecoys declares ten times the run time, after tiny jobs that fill the tenant's profile with runs of runShare of their declarations.
func precedeWithDecoys(runShare float64) declaration {
	return func(task *scenario.Submit) (decoys []*scenario.Submit) {
		scaleDuration(10)(task)
		for index := range 8 {
			decoys = append(decoys, &scenario.Submit{
				Header: task.Header, TaskKey: scenario.TaskKey{Tenant: task.Tenant, RequestID: fmt.Sprint(task.RequestID, "-decoy-", index)},
				PowerWatts: 0.001, DurationSeconds: 5, ActualDurationSeconds: 5 * runShare, DeadlineSeconds: 100,
			})
		}
		return decoys
	}
}

// isObserved selects a quarter of the tenants, of all sizes.
func isObserved(tenant string) bool {
	index, _ := strconv.Atoi(strings.TrimPrefix(tenant, "tenant-")) // The generator numbers every tenant.
	return index%4 == 1
}

// measureObservedTenants plays waves that declare load times the budget, and returns the share of the observed tenants' true work that finishes in time.
func measureObservedTenants(t *testing.T, load float64, observed, others declaration) float64 {
	t.Helper()
	var work quality.Tally
	for seed := range *incentiveSeedCount {
		options := scenario.NewWaveOptions()
		options.Fleet.Platforms, options.Fleet.CellsPerPlatform, options.RequestsPerSecond, options.DurationSeconds = 4, 4, 10, 300
		options.Seed, options.OfferedLoad, options.TenantCount, options.StatefulFraction = *firstIncentiveSeed+seed, load, 100, 0
		wave, err := scenario.GenerateWave(options)
		if err != nil {
			t.Fatal(err)
		}
		var events []scenario.Event
		for event := range wave.Events {
			if task, isSubmit := event.(*scenario.Submit); isSubmit {
				declare := others
				if isObserved(task.Tenant) {
					declare = observed
				}
				for _, decoy := range declare(task) {
					events = append(events, decoy)
				}
			}
			events = append(events, event)
		}
		wave.Events = slices.Values(events)
		for tenant, tally := range playScenario(t, wave).ByTenant {
			if isObserved(tenant) {
				work.Weight, work.HeldWeight = work.Weight+tally.Weight, work.HeldWeight+tally.HeldWeight
			}
		}
	}
	return work.Summarize().Share
}

// playScenario returns the outcomes of the tasks, by more groups than a Report has.
func playScenario(t *testing.T, played scenario.Scenario) *quality.Counter {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.jsonl")
	if err := played.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	outline, err := scenario.ReadOutline(path)
	if err != nil {
		t.Fatal(err)
	}
	run, err := newRun(outline, DefaultDelay)
	if err != nil {
		t.Fatal(err)
	}
	if err := visitEvents(t.Context(), path, run.playEvent); err != nil {
		t.Fatal(err)
	}
	return &run.statistics.quality
}

func TestFalseDeclarationGainsNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("plays many waves")
	}
	t.Parallel()
	const load = 1.4
	exactShare := measureObservedTenants(t, load, scaleDuration(1), declareExactly)
	for name, declare := range map[string]declaration{
		"a twentieth of the run time":  scaleDuration(0.05),
		"four fifths of the run time":  scaleDuration(0.8),
		"nearly the run time":          scaleDuration(0.97),
		"five fourths of the run time": scaleDuration(1.25),
		"three times the run time":     scaleDuration(3),
		"no slack": func(task *scenario.Submit) []*scenario.Submit {
			return scaleDuration(max(1, (0.95*task.DeadlineSeconds-1)/task.DurationSeconds))(task)
		},
		"more power": func(task *scenario.Submit) []*scenario.Submit {
			overstatePower(task)
			return scaleDuration(1)(task)
		},
		"a history of instant jobs": precedeWithDecoys(0.002),
		"a history of shorter jobs": precedeWithDecoys(0.07),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			share := measureObservedTenants(t, load, declare, declareExactly)
			t.Logf("finished share = %.3f, and %.3f with exact declarations", share, exactShare)
			if share > exactShare+incentiveTolerance {
				t.Errorf("finished share exceeds that of exact declarations by more than %v", incentiveTolerance)
			}
		})
	}
}

func TestExactTenantLosesNothingToLeases(t *testing.T) {
	if testing.Short() {
		t.Skip("plays many waves")
	}
	t.Parallel()
	const load = 2
	baseShare := measureObservedTenants(t, load, declareExactly, declareExactly)
	// Others that declare the same and need more do take power from the exact tenants; see journal/incentives.md.
	for name, others := range map[string]declaration{
		"others declare the same, and draw less": func(task *scenario.Submit) []*scenario.Submit {
			task.ActualPowerWatts = 0.55 * task.PowerWatts
			return nil
		},
		"others draw the same, and declare more":    overstatePower,
		"others run as long, and declare less time": scaleDuration(2.0 / 3),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			share := measureObservedTenants(t, load, declareExactly, others)
			t.Logf("finished share = %.3f, and %.3f without leases", share, baseShare)
			if share < baseShare-incentiveTolerance {
				t.Errorf("finished share is below that without leases by more than %v", incentiveTolerance)
			}
		})
	}
}
