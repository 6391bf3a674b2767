package runner

import (
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/harness/report"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newSubmit(at float64, requestID string, powerWatts, durationSeconds float64) *scenario.Submit {
	return &scenario.Submit{Header: atSecond(at), TaskKey: newKey(requestID), PowerWatts: powerWatts, DurationSeconds: durationSeconds, DeadlineSeconds: 600}
}

func newKey(requestID string) scenario.TaskKey {
	return scenario.TaskKey{Tenant: "Zoë & <co>", RequestID: requestID}
}

func TestRunFollowsEdgeRulesOnRunningCluster(t *testing.T) {
	t.Parallel()
	shape := devcluster.NewShape(2, 2)
	cluster := clustertest.Start(t, shape)
	shape.Fleet.ApprovalThresholdWatts = 900
	externalFaultsPath := filepath.Join(t.TempDir(), "faults.jsonl")
	if err := os.WriteFile(externalFaultsPath, []byte(`{"action":"pause","targets":["p1","server-1"],"start":"2020-01-01T00:00:00Z","end":"2020-01-01T00:00:01Z"}`+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	pastDeadline := newSubmit(0, "past-deadline", 10, 1)
	pastDeadline.DeadlineSeconds = -5
	result, directory := runScenario(t, Options{Shape: shape, ConfigPath: cluster.ConfigPath, ExternalFaultsPath: externalFaultsPath}, sortEvents([]scenario.Event{
		&scenario.Quota{Tenant: "other", MaxRunningWatts: 100},
		newSubmit(0, "retried", 100, 1), newSubmit(0, "retried", 200, 500), newSubmit(1, "retried", 100, 1),
		newSubmit(0, "cancelled", 100, 500), &scenario.Cancel{TaskKey: newKey("cancelled")}, &scenario.Cancel{TaskKey: newKey("unknown")},
		newSubmit(0, "approved", 1000, 1), &scenario.Approve{TaskKey: newKey("approved"), Approved: true},
		newSubmit(0, "denied", 1000, 1), &scenario.Approve{TaskKey: newKey("denied")}, &scenario.Approve{Header: atSecond(1), TaskKey: newKey("denied"), Approved: true},
		newSubmit(0, "too-large", 5000, 1), pastDeadline, newSubmit(0, "unfinished", 100, 500), &scenario.End{Header: atSecond(10)},
	}))

	outcomes := map[string][2]string{}
	for _, task := range readTaskLines(t, directory) {
		outcomes[task.RequestID] = [2]string{task.FirstOutcome, task.FinalState}
	}
	expected := map[string][2]string{
		"retried":       {history.OutcomeAccepted, history.StateSucceeded},
		"cancelled":     {history.OutcomeAccepted, history.StateCancelled},
		"approved":      {history.OutcomeNeedsApproval, history.StateSucceeded},
		"denied":        {history.OutcomeNeedsApproval, history.StateRejected},
		"too-large":     {history.OutcomeRejected, history.StateRejected},
		"past-deadline": {history.OutcomeRejected, history.StateRejected},
		"unfinished":    {history.OutcomeAccepted, history.StateRunning},
	}
	if !reflect.DeepEqual(outcomes, expected) {
		t.Errorf("first outcomes and final states = %v, expected %v", outcomes, expected)
	}
	if len(result.FindingCounts) > 0 || result.GoodputWattSeconds != 1100 {
		t.Errorf("findings = %v and goodput = %g, expected none and 1100", result.FindingCounts, result.GoodputWattSeconds)
	}
	if repeated, err := report.Write(directory); err != nil || !reflect.DeepEqual(repeated, result) {
		t.Errorf("repeated check = %+v, %v, expected %+v", repeated, err, result)
	}
}

// TestCheckerCatchesFalseTelemetry publishes limits that the cell does not have.
// A delayed copy of an old publication must be dropped. A newer one misleads the
// ledger, which shows that a real run can end in a violation.
func TestCheckerCatchesFalseTelemetry(t *testing.T) {
	t.Parallel()
	shape := devcluster.NewShape(1, 2)
	cluster := clustertest.Start(t, shape)
	publishFullLimit := func(cell string, incarnation uint64) {
		if _, err := cluster.Operator.Telemetry.PublishTelemetry(t.Context(), newPublication(cell, incarnation, 1, 2000, time.Minute)); err != nil {
			t.Error(err)
		}
	}
	published := make(chan struct{})
	startPublishing := sync.OnceFunc(func() {
		go func() {
			defer close(published)
			publishFullLimit("p0-c0", 1)
			publishFullLimit("p0-c1", falseIncarnation)
		}()
	})
	result, _ := runScenario(t, Options{Shape: shape, ConfigPath: cluster.ConfigPath, OnRecord: func(record history.Record) {
		if record.Call != nil {
			startPublishing()
		}
	}}, []scenario.Event{newPowerStep(0, 0.2, "p0"), newSubmit(1, "first", 1500, 100), newSubmit(1, "second", 1500, 100), &scenario.End{Header: atSecond(12)}})
	<-published

	if len(result.Violations) == 0 {
		t.Error("violations are empty, expected reservations over the limit of p0-c1")
	}
	for _, violation := range result.Violations {
		if violation.Rule != history.RuleReservedOverLimit || violation.Subject != "p0-c1" {
			t.Errorf("violation = %v, expected only %s on p0-c1", violation, history.RuleReservedOverLimit)
		}
	}
}
