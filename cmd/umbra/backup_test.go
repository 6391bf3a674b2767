package main

import (
	"regexp"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestReportDoesNotCallTheOutcomeOfEndedTasksUnknown(t *testing.T) {
	var output strings.Builder
	rows := newTable(&output)

	addRestoreRows(rows, []*umbrav1.RestoreReport{{EndedTasks: []*umbrav1.TaskName{{Tenant: "default", RequestId: "succeeded"}}}})
	require.NoError(t, rows.writer.Flush())

	if row := regexp.MustCompile(`(?m)^Ended.* succeeded$`).FindString(output.String()); row == "" || strings.Contains(row, "unknown") {
		t.Errorf("report = %q, expected a row for the ended task that claims no outcome", output.String())
	}
}
