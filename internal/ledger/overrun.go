package ledger

import (
	"fmt"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// OverrunGrace is the milliseconds that are added to Spec.MaxDuration, for the start-up of a program that then needs all of it.
const OverrunGrace = 1_000

// IsOverrunning reports whether the job has used up the run time that it requested,
// and continues only on capacity that no other task needs.
func IsOverrunning(task *ledgerpb.Task) bool {
	spec := task.Spec
	return spec.MayOverrun && task.WorkDone >= spec.Power*(spec.Duration+OverrunGrace)
}

// DescribeTimeout returns the failure of a job that is ended because it can get no more run time.
func DescribeTimeout(spec *ledgerpb.Spec) string {
	if spec.MayOverrun {
		return "job did not exit by its deadline"
	}
	return fmt.Sprintf("job did not exit within max_duration=%v and its deadline", time.Duration(spec.MaxDuration)*time.Millisecond)
}
