package main

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

// addRecoveryRows shows the task's recovery points, and the run time that each kind of failure would cost it.
func addRecoveryRows(rows *table, task *umbrav1.Task, now time.Time) {
	format := func(duration *durationpb.Duration) string {
		return units.FormatDuration(duration.AsDuration().Round(time.Second))
	}
	for _, point := range task.RecoveryPoints {
		location := "on a lost cell"
		if len(point.Holders) > 0 {
			location = "verified on " + strings.Join(point.Holders, ", ")
		}
		rows.addField("Recovery point", fmt.Sprintf("%d, recorded %s, %s", point.Sequence, formatDistance(point.CommittedAt, now), location))
	}
	if task.LossWithCell != nil {
		rows.addField("Would lose", fmt.Sprintf("%s in a reset, %s with its cell, %s with its platform",
			format(task.LossOnReset), format(task.LossWithCell), format(task.LossWithPlatform)))
	}
}
