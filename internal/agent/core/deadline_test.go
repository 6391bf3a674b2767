package core_test

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestProgramWhoseReservationEndsIsNotEndedBeforeItsDeadline(t *testing.T) {
	task := newTask(1, watt, 10*second)
	task.Spec.Exec, task.Spec.MayOverrun = &umbrav1.ExecJob{}, true
	task.Spec.Deadline = task.Reservation[0].End + 900
	h := newHarness(t, task, newObject(1, nil))
	h.complete(core.OperationStart, core.Result{})

	h.elapse(10*second + 300)

	var violation error
	if operation := h.findOperation(core.OperationCapture); operation != nil {
		violation = fmt.Errorf("operation = %+v, expected no result before the deadline", operation)
	}
	require.ExpectedFailure(t, "deadline-ends-job-early", violation)
}
