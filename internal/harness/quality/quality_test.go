package quality

import (
	"testing"
	"time"
)

func TestFirstDecisionsAreComparedWithOutcomes(t *testing.T) {
	var counter Counter
	for _, edit := range []func(*Task){
		func(task *Task) { task.HasStarted, task.StartedAt = true, 49*time.Second }, // Accurate.
		func(task *Task) { task.HasStarted, task.StartedAt = true, 29*time.Second }, // Too early.
		func(task *Task) { task.HasStarted, task.StartedAt = true, 51*time.Second }, // Too late.
		func(task *Task) { task.IsRejected = true },                                 // Inaccurate, and not warned.
		func(task *Task) { task.IsRejected, task.WindowStart = true, 95*time.Second },
		func(task *Task) { task.IsRejected, task.IsUnlikely = true, true },
		func(task *Task) { task.IsFinishedInTime, task.IsUnlikely = true, true },
		func(task *Task) { task.IsRejected, task.IsRejectedInitially = true, true },
		func(task *Task) { task.IsReserved = true },
		func(task *Task) { task.IsOpen = true },
	} {
		task := Task{IsDeferred: true, WindowStart: 40 * time.Second, Duration: 10 * time.Second, Deadline: 100 * time.Second}
		edit(&task)
		counter.AddTask(task)
	}
	figures := counter.Summarize()
	actual := [...]Share{figures.AccurateEstimates, figures.WarnedRejections, figures.CorrectWarnings}
	if expected := [...]Share{{Share: 0.25, Count: 4}, {Share: 0.75, Count: 4}, {Share: 0.75, Count: 4}}; actual != expected {
		t.Errorf("accurate estimates, warned rejections and correct warnings = %+v, expected %+v", actual, expected)
	}
}

func TestOnlyTenantsFarBelowTheFairShareAreSmall(t *testing.T) {
	var counter Counter
	// Of 350 finished watt-seconds, the fair share is (350 - 20 - 30 - 100) / 1 = 200.
	for tenant, counts := range map[string]struct{ requested, finished int }{"a": {20, 5}, "b": {30, 30}, "c": {100, 0}, "d": {1000, 315}} {
		for index := range counts.requested {
			counter.AddTask(Task{Tenant: tenant, WattSeconds: 1, Priority: "PRIORITY_STANDARD", IsFinishedInTime: index < counts.finished})
		}
	}
	figures := counter.Summarize()
	actual := [...]Share{figures.SmallTenantWork, figures.WorstSmallTenant}
	if expected := [...]Share{{Share: 0.7, Count: 50}, {Share: 0.25, Count: 2}}; actual != expected {
		t.Errorf("small tenants' work and the worst small tenant = %+v, expected %+v", actual, expected)
	}
}
