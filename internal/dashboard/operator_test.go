package dashboard_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestDashboardShowsWhatIsWrong(t *testing.T) {
	page, shape := startBrowser(t), devcluster.NewShape(3, 4)
	shape.CellsPerProcess = 1
	cluster := clustertest.Start(t, shape)
	run := func(commandLine string, arguments ...string) {
		t.Helper()
		require.Value(cluster.RunCommand(t, append(strings.Fields(commandLine), arguments...)...))
	}
	const submit = "task submit --duration 1h --deadline 1d --synthetic --platform p0 --power 1500W "
	const longID = "a-long-request-id-with-a-shared-beginning-0017"
	for _, id := range []string{"elastic-0", "elastic-1", "elastic-2"} {
		run(submit+"--min-power 500W --id", id)
	}
	run(submit+"--id", longID)
	page.perform(chromedp.Navigate(cluster.Config.Endpoints[0]))
	page.submitField("#token", "пароль")
	page.waitForText("#sign-in-error", "This is not a token")
	page.submitField("#token", cluster.Config.OperatorToken)
	page.waitForText("#totals", "UTC")

	// A cut, its jobs and the work at risk.
	run("limit set --target p0 --power-factor 0.65")
	for _, text := range []string{"1,300 W, rated 2,000 W", "short of power", "throttled", "1,100 W of 1,500 W", "suspended", "limit"} {
		page.waitForText("#lists", text)
	}
	page.waitForText("#totals", "Short of power or heat\n4")
	page.waitForText("#totals", "with platform p0")
	page.saveScreenshot("cut")
	page.clickText("nav a", "Slowed")
	page.waitUntil("document.querySelectorAll('#lists tbody tr').length === 4")
	page.clickText("#lists a", longID)
	page.waitForText("#details", "Resumes")
	page.waitForText("#details", "Waits for")
	page.saveScreenshot("slowed")

	// The keyboard.
	page.waitUntil("document.activeElement.id === 'details'")
	page.perform(chromedp.KeyEvent(kb.Escape))
	page.waitUntil("document.getElementById('details').hidden")
	page.clickText("nav a", "Fleet")
	page.waitForText("#lists", "short of power")
	evaluate[bool](page, "document.querySelector('canvas').focus() ?? true")
	page.perform(chromedp.KeyEvent(kb.ArrowRight + kb.ArrowRight + kb.Enter))
	page.waitForText("#details", "p0-c1")
	page.waitForText("#details", "of 1,500 W")

	// Every sick cell is listed, the worst first.
	run("limit set --target p1 --power-factor 0.05")
	cluster.FindProcess("p2-c3").Kill()
	page.waitUntil("document.querySelector('#lists table').tBodies[0].rows.length === 9")
	page.waitForText("#lists tbody tr", "p2-c3")
	page.waitForText("#lists", "limit below the safety share")
	page.saveScreenshot("health")
	run("cell drain p2-c2")
	page.waitForText("#lists", "safe to switch off")

	// A failed program, on a narrow screen.
	if output := require.Value(cluster.RunCommand(t, "cell", "get", "p2-c0")); strings.Contains(output, "No exec jobs") {
		sandboxtest.SkipIfUnavailable(t, errors.New(output))
	}
	run("task submit --duration 1m --deadline 1h --power 10W --platform p2 --id", "fails-\u202eok", "--", "sh", "-c", "echo oops >&2; kill -SEGV $$")
	page.perform(chromedp.EmulateViewport(390, 700))
	page.clickText("nav a", "Tasks")
	page.submitField("#task-filter [name=filterId]", "ails-")
	page.waitUntil("document.querySelectorAll('#lists tbody tr').length === 1")
	page.clickText("#lists a", "fails-<U+202E>ok")
	for _, text := range []string{"sh -c 'echo oops >&2; kill -SEGV $$'", "SIGSEGV", "1 of 1 failed", "End of the error output\noops"} {
		page.waitForText("#details", text)
	}
	page.waitUntil("Math.abs(document.getElementById('details').getBoundingClientRect().top) < innerHeight / 2")
	page.saveScreenshot("narrow")

	// A server that stops answering.
	server := cluster.Processes[slices.IndexFunc(cluster.Processes, func(process *devcluster.Process) bool { return process.Endpoint == cluster.Config.Endpoints[0] })]
	evaluate[bool](page, "scrollTo(0, document.body.scrollHeight) === 0")
	server.SendSignal(syscall.SIGSTOP)
	defer server.SendSignal(syscall.SIGCONT)
	page.waitForText("#banner", "slow to answer")
	page.waitUntil("document.getElementById('banner').getBoundingClientRect().top >= 0")
	page.clickText("nav a", "Moves")
	page.waitForText("#lists", "Loading")
	server.SendSignal(syscall.SIGCONT)
	page.waitUntil("document.getElementById('banner').hidden")
}
