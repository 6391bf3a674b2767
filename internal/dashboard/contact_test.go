package dashboard_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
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

func TestPageShowsACellWithACopyAndAPlatformInAGap(t *testing.T) {
	t.Parallel()
	page, shape := startBrowser(t), devcluster.NewShape(3, 1)
	shape.CellsPerProcess = 1
	cluster := clustertest.Start(t, shape)
	run := func(commandLine string) string {
		t.Helper()
		return require.Value(cluster.RunCommand(t, strings.Fields(commandLine)...))
	}
	page.perform(chromedp.Navigate(cluster.Config.Endpoints[0]))
	page.submitField("#token", cluster.Config.OperatorToken)

	run("task submit --id saved --platform p0 --power 100W --duration 1s --deadline 1h --synthetic --state 1MB --wait")
	run("task submit --id long --platform p0 --power 100W --duration 1h --deadline 1d --synthetic --state 1MB")
	page.submitField("#cell-search input", "p0-c0")
	page.waitForText("#details .chart + h3", "Heat")
	if axis := evaluate[string](page, "document.querySelector('#details .chart').textContent"); !strings.HasSuffix(axis, " min") {
		t.Errorf("the chart's labels are %q, expected it to end after about an hour", axis)
	}
	page.clickText("#details button", "Cordon")
	page.clickText("dialog button", "Cordon")
	page.waitForText("#details", "Restore")
	page.waitUntil("document.getElementById('details').contains(document.activeElement)")
	run("cell restore p0-c0")

	// The job's planned run ends in the gap.
	const planGap = "link set p2 --ground-link "
	run(planGap + "1h=0,30h=1Gb/s")
	run("task submit --id brief --platform p2 --power 100W --duration 4s --deadline 3d --synthetic")
	agent := cluster.FindProcess("p2-c0")
	agent.SendSignal(syscall.SIGSTOP)
	defer agent.SendSignal(syscall.SIGCONT)
	run(planGap + "0s=0,30h=1Gb/s")
	page.clickText("nav a", "Tasks")
	page.clickText("#lists a", "brief")
	page.waitForText("#details", "the result is expected at contact")
	if listing := run("task list --state suspended"); !strings.Contains(listing, "brief") {
		t.Errorf("the list of suspended tasks is %q, expected the task whose state that is", listing)
	}
	page.clickText("nav a", "Slowed")
	page.waitForText("#lists", "No job is throttled or suspended")
	page.clickText("nav a", "Attention")
	page.waitForText("#lists", "Out of contact as planned: 1 cell.")
	page.clickText("nav a", "Fleet")
	page.waitForText("#totals", "Throttled or suspended\n0")
	page.submitField("#cell-search input", "p2-c0")
	page.waitUntil(`/out of contact until \d{4}-/.test(document.getElementById("details").innerText)`)

	run(planGap + "0s=0")
	page.waitForText("#details", "no contact is planned")
	page.waitForText("#lists", "no contact is planned")
}
