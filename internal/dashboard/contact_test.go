package dashboard_test

import (
	"fmt"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func TestPageShowsWhoIsOutOfContactAndUntilWhen(t *testing.T) {
	t.Parallel()
	page := openStubbedPage(t)
	// p0-c0 is in a planned gap, and p1-c0 is unreachable without one.
	page.overrides.Store("fleet.json", fmt.Sprintf(`{"time": "2100-01-01T12:00:00Z", "columns": ["name", "platform", "state", "contactAt", "missingCopyCount"], "rows": [["p0-c0", "p0", %[1]d, %[2]d, 3], ["p1-c0", "p1", %[1]d, 0, 2]]}`,
		umbrav1.CellState_CELL_STATE_UNREACHABLE, stubTime.Add(90*time.Minute).UnixMilli()))
	page.overrides.Store("GetCell", `{"cell": {"name": "p0-c0", "state": "CELL_STATE_UNREACHABLE", "missingCopyCount": 3, "outOfContact": {"end": "2100-01-01T13:30:00Z"}}}`)
	page.overrides.Store("ListTasks", `{}`)
	const reason = "the platform is out of contact until 2100-01-01T13:30:00Z, and the result is expected from 2100-01-01T15:00:00Z"
	page.overrides.Store("ExplainTask", `{"task": {"tenant": "example", "requestId": "job", "state": "TASK_STATE_SUSPENDED", "cell": "p0-c0",
		"spec": {"powerWatts": 400}, "dispatch": {"start": "2100-01-01T12:40:00Z", "partnerCell": "p0-c2"}},
		"outlook": {"outcome": "OUTCOME_ACCEPTED", "reason": {"code": "REASON_CODE_CELL_UNREACHABLE", "message": "`+reason+`"}}}`)

	page.expectPresence(page.openRoute("view=fleet", "#totals", "1 out of contact"), map[string]bool{"of 2 cells": true})
	page.expectPresence(page.openRoute("view=cells", "#lists", "copies to receive: 2"), map[string]bool{"p1-c0": true, "p0-c0": false})
	page.expectPresence(page.openRoute("view=cells&cell=p0-c0", "#details", "Conditions"), map[string]bool{"out of contact until 13:30:00 UTC": true, "copies to receive": false})
	page.expectPresence(page.openRoute("view=cells&tenant=example&task=job", "#details", "Partner"), map[string]bool{
		reason: true, "dispatched": true, "suspended": false, "12:40:00": true, "p0-c2": true,
	})
}
