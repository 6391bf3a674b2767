package require

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectedFailureFailsOnlyWithoutViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("wrong result")} {
		recorder := &failureRecorder{TB: t}

		ExpectedFailure(recorder, "example", violation)

		if expected := violation == nil; recorder.hasFailed != expected {
			t.Errorf("violation=%v: hasFailed = %t, expected %t", violation, recorder.hasFailed, expected)
		}
	}
}
