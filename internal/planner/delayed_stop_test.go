package planner_test

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

func TestStoppedJobIsDecidedAlthoughItsReportWaitsInTheQueue(t *testing.T) {
	d := newConfirmingDataPlane(t)
	id := d.submitStoppableProgram(hour, true)
	accepted := d.state.Task(id).Decision.Version
	cutAllPower(d, id)
	if task := d.state.Task(id); !ledger.IsStopping(task) {
		t.Fatalf("task = %v, expected it to await its StopReport", task)
	}

	d.advance(5 * second)

	var violation error
	if task := d.state.Task(id); task.Decision.Version == accepted {
		violation = fmt.Errorf("decision = %v, expected a new one within 5 s of the loss of power", task.Decision)
	}
	require.ExpectedFailure(t, "saturated-leader-delays-stop", violation)
}
