package dashboard_test

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kobalt-orbital/umbra/internal/dashboard"
)

// stubTime is the clock of stubServer, which is decades ahead of the browser's.
var stubTime = time.Date(2100, time.January, 1, 12, 0, 0, 0, time.UTC)

const (
	quotaDecision = `{"outcome": "OUTCOME_DEFERRED", "decidedAt": "2100-01-01T11:50:00Z", "window": {"start": "2100-01-01T11:58:00Z"},
		"reason": {"code": "REASON_CODE_QUOTA_EXCEEDED", "resource": "RESOURCE_POWER", "requested": 400, "available": 100}}`
	runningTask = `{"tenant": "example", "requestId": "job", "state": "TASK_STATE_RUNNING", "startedAt": "2100-01-01T12:00:00Z", "exitCode": 130,
		"spec": {"powerWatts": 400, "exec": {"command": ["true"]}}, "verdict": {"approver": "first", "decidedAt": "2100-01-01T11:10:00Z"},
		"reservation": [{"start": "2100-01-01T12:00:00Z", "end": "2100-01-01T13:00:00Z", "powerWatts": 400}]}`
)

var stubResponses = map[string]string{
	"GetIdentity": `{"info": {"name": "operator", "role": "ROLE_OPERATOR"}}`,
	"ListTasks":   `{"tasks": [{"tenant": "example", "requestId": "waiting", "state": "TASK_STATE_PENDING", "decision": ` + quotaDecision + `}]}`,
	"ExplainTask": `{"task": ` + runningTask + `, "outlook": {"outcome": "OUTCOME_ACCEPTED", "window": {"end": "2100-01-01T13:00:00Z"},
		"reason": {"code": "REASON_CODE_CELL_UNREACHABLE", "message": "its cell does not answer"}}}`,
	"ListDecisions": `{"decisions": [{"version": 1, "outcome": "OUTCOME_NEEDS_APPROVAL", "decidedAt": "2100-01-01T11:00:00Z"},
		{"version": 2, "outcome": "OUTCOME_REJECTED", "decidedAt": "2100-01-01T11:10:00Z"}, {"version": 3, "outcome": "OUTCOME_NEEDS_APPROVAL", "decidedAt": "2100-01-01T11:20:00Z"},
		{"version": 4, "outcome": "OUTCOME_REJECTED", "decidedAt": "2100-01-01T11:30:00Z", "verdict": {"approver": "second", "decidedAt": "2100-01-01T11:30:00Z"}}]}`,
	"fleet.json": `{"columns": ["name", "platform", "state", "powerLimitWatts", "ratedPowerWatts"], "rows": [["p0-c0", "p0", 1, 1300, 2000]]}`,
}

// stubServer serves the page and stubResponses. It never answers another call.
type stubServer struct {
	// failureStatus, if nonzero, is the HTTP status of every call.
	failureStatus atomic.Int32
	// overrides replaces stubResponses. A value is a response, or an HTTP status.
	overrides sync.Map
}

func (s *stubServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Date", stubTime.Format(http.TimeFormat))
	name := path.Base(request.URL.Path)
	override, _ := s.overrides.Load(name)
	response, _ := override.(string)
	httpStatus, _ := override.(int)
	response, httpStatus = cmp.Or(response, stubResponses[name]), cmp.Or(int(s.failureStatus.Load()), httpStatus)
	switch {
	case strings.HasPrefix(request.URL.Path, dashboard.Prefix) && response == "":
		dashboard.NewPageHandler().ServeHTTP(writer, request)
	case httpStatus != 0:
		http.Error(writer, http.StatusText(httpStatus), httpStatus)
	case response == "":
		_, _ = io.Copy(io.Discard, request.Body) // Only then does the context end with the connection.
		<-request.Context().Done()
	default:
		_, _ = io.WriteString(writer, response) // An error means that the browser has left.
	}
}

// stubbedPage is the page of a stubServer, signed in as an operator.
type stubbedPage struct {
	*browser
	stubServer
}

func openStubbedPage(t *testing.T) *stubbedPage {
	page := &stubbedPage{}
	server := httptest.NewServer(&page.stubServer)
	t.Cleanup(server.Close)
	page.browser = startBrowser(t)
	page.perform(chromedp.Navigate(server.URL + dashboard.Prefix + "#view=moves"))
	page.submitField("#token", "token")
	return page
}

// openRoute returns the text of selector once that includes loadedText.
func (p *stubbedPage) openRoute(route, selector, loadedText string) string {
	p.t.Helper()
	evaluate[string](p.browser, fmt.Sprintf("location.hash = %q", route))
	p.waitForText(selector, loadedText)
	return evaluate[string](p.browser, fmt.Sprintf("document.querySelector(%q).innerText", selector))
}

func (p *stubbedPage) expectPresence(text string, isExpected map[string]bool) {
	p.t.Helper()
	for part, expected := range isExpected {
		if strings.Contains(text, part) != expected {
			p.t.Errorf("presence of %q = %t in %q", part, !expected, text)
		}
	}
}

func TestPagePresentsResponsesTruly(t *testing.T) {
	t.Parallel()
	page := openStubbedPage(t)
	openRoute, expectPresence := page.openRoute, page.expectPresence

	expectPresence(openRoute("view=backlog", "#lists", "Deferred backlog"), map[string]bool{"its cell does not answer": true, "quota": false})
	page.overrides.Store("ExplainTask", http.StatusTooManyRequests)
	expectPresence(openRoute("view=backlog", "#lists", "10 min ago: quota"), map[string]bool{"out of date": true, "2 min ago": false})
	page.overrides.Clear()
	expectPresence(openRoute("view=cells&page=500", "#lists", "need attention"), map[string]bool{"p0-c0": true, "Every cell is ready": false})
	details := openRoute("view=backlog&tenant=example&task=job", "#details", "version 3")
	expectPresence(details, map[string]bool{
		"its cell does not answer": true, "Finish": false, "Loading": true, "Not available": false, "throttled": false, "Possible signal": true,
	})
	if strings.Index(details, "Denied by first") < strings.Index(details, "version 2") {
		t.Errorf("the denial is listed as newer than its rejection in %q", details)
	}
	if index := strings.Index(details, "Denied by second"); index < strings.Index(details, "version 4") || index > strings.Index(details, "version 3") {
		t.Errorf("the second denial is not listed between its request and its rejection in %q", details)
	}

	openRoute("view=approvals", "#lists", "Approval queue")
	page.clickText("#lists button", "Approve")
	page.waitForText("#question", "waiting")
	page.failureStatus.Store(http.StatusUnauthorized)
	page.waitForText("#sign-in-error", "Unauthorized")
	expectPresence(evaluate[string](page.browser, "document.body.textContent"), map[string]bool{"waiting": false})
}

func TestPageTellsAnOutageFromABadAddress(t *testing.T) {
	t.Parallel()
	page := openStubbedPage(t)
	page.overrides.Store("ListTasks", http.StatusBadRequest)
	page.openRoute("view=tasks&page=x", "#lists", "is invalid")
	page.waitUntil("document.getElementById('banner').hidden")
	page.overrides.Clear()
	page.openRoute("view=backlog&tenant=example&task=job", "#details", "version 3")

	page.failureStatus.Store(http.StatusServiceUnavailable)

	page.waitForText("#banner", "Service Unavailable")
	page.waitForText("#banner", "the last update was at 12:00:")
	page.expectPresence(evaluate[string](page.browser, "document.getElementById('details').innerText"), map[string]bool{"version 3": true})
}

func TestPageShowsWholeIDsTheEndOfALogAndAnActionInProgress(t *testing.T) {
	t.Parallel()
	const requestID = "mosaic-of-the-northern-hemisphere-tile-0017-with-the-calibration-of-2099-12-31"
	page := openStubbedPage(t)
	page.overrides.Store("ListTasks", strings.Replace(stubResponses["ListTasks"], "waiting", requestID, 1))
	page.overrides.Store("logs", strings.Repeat("line\n", 100)+"last line")

	page.openRoute("view=approvals&tenant=example&task=job", "#details", "last line")

	page.waitForText("#lists", requestID)
	page.waitUntil("((cell) => cell && cell.scrollWidth <= cell.clientWidth)(document.querySelector('#lists td'))")
	page.waitUntil(`((log, text) => (text.selectNodeContents(log), text.getBoundingClientRect().bottom <= log.getBoundingClientRect().bottom))(document.querySelector("pre"), new Range())`)
	page.clickText("#lists button", "Approve")
	page.clickText("dialog button", "Approve")
	page.waitForText("#progress", "In progress: Approve "+requestID)
	page.saveScreenshot("progress")
}

func TestPanelStatesOnlyWhatIsKnownOfATask(t *testing.T) {
	t.Parallel()
	page := openStubbedPage(t)
	page.overrides.Store("logs", "\x1b[1;31mred\x1b[0m text")
	const cancelled = `{"tenant": "example", "requestId": "job", "state": "TASK_STATE_CANCELLED", "exitCode": -1, "requeueCount": 2,
		"startedAt": "2100-01-01T11:00:00Z", "finishedAt": "2100-01-01T11:30:00Z", "neededBy": "2100-01-01T13:00:00Z",
		"checkpoint": {"committedAt": "2100-01-01T11:20:00Z"}, "spec": {"group": "mosaic", "exec": {"command": ["true"]}}}`
	page.overrides.Store("ListTasks", `{"tasks": [`+cancelled+`]}`)
	page.overrides.Store("ExplainTask", `{"task": `+cancelled+`}`)
	page.expectPresence(page.openRoute("view=tasks&tenant=example&task=job", "#details", "red text"), map[string]bool{
		"Cancelled 30 min ago": true, "mosaic": true, "Needed by": true, "2 times": true, "Exit code": false,
	})
	page.expectPresence(page.openRoute("view=tasks&tenant=example&task=job", "#lists", "cancelled"), map[string]bool{"40 min ago": false})

	page.overrides.Store("ExplainTask", `{"task": {"requestId": "paused", "state": "TASK_STATE_PENDING", "spec": {"deadline": "2100-01-01T14:00:00Z"}},
		"outlook": {"outcome": "OUTCOME_DEFERRED", "window": {"start": "2100-01-01T13:00:00Z", "end": "2100-01-01T14:00:00Z"},
		"suggestion": {"deadline": "2100-01-01T15:00:00.200Z"}}}`)
	page.expectPresence(page.openRoute("view=tasks&tenant=example&task=paused", "#details", "not planned"), map[string]bool{"Finish": false, "15:00:01": true})

	page.overrides.Store("ExplainTask", `{"task": {"requestId": "cut", "state": "TASK_STATE_SUSPENDED", "phase": "TASK_PHASE_EXECUTING", "spec": {"powerWatts": 400}}}`)
	page.expectPresence(page.openRoute("view=tasks&tenant=example&task=cut", "#details", "0 W of 400 W"), map[string]bool{"executing": false})

	const reason = "no connected cell may run the task; the task is waitlisted, and is unlikely to run before its deadline"
	page.overrides.Store("ListTasks", stubResponses["ListTasks"])
	page.overrides.Store("ExplainTask", `{"task": `+runningTask+`, "outlook": {"window": {"start": "2100-01-01T13:00:00Z"}, "reason": {"message": "`+reason+`"}}}`)
	page.perform(chromedp.EmulateViewport(1280, 800))
	page.openRoute("view=backlog&tenant=example&task=job", "#lists", reason)
	page.waitUntil("[...document.querySelectorAll('#lists .scroll, #lists td:last-child')].every((element) => element.scrollWidth <= element.clientWidth)")
}
