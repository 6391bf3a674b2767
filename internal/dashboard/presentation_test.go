package dashboard_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kobalt-orbital/umbra/internal/dashboard"
)

// stubTime is the clock of stubServer, which is decades ahead of the browser's.
var stubTime = time.Date(2100, time.January, 1, 12, 0, 0, 0, time.UTC)

const (
	quotaDecision = `{"outcome": "OUTCOME_DEFERRED", "window": {"start": "2100-01-01T11:58:00Z"},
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

// stubServer serves the page and stubResponses. It never answers a request for logs.
type stubServer struct{ isTokenRevoked atomic.Bool }

func (s *stubServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Date", stubTime.Format(http.TimeFormat))
	switch response, isCall := stubResponses[path.Base(request.URL.Path)]; {
	case request.URL.Path == "/v1/logs":
		<-request.Context().Done()
	case !isCall:
		dashboard.NewPageHandler().ServeHTTP(writer, request)
	case s.isTokenRevoked.Load():
		http.Error(writer, "the token is revoked", http.StatusUnauthorized)
	default:
		_, _ = io.WriteString(writer, response) // An error means that the browser has left.
	}
}

func TestPagePresentsResponsesTruly(t *testing.T) {
	var stub stubServer
	server := httptest.NewServer(&stub)
	t.Cleanup(server.Close)
	page := startBrowser(t)
	openRoute := func(route, selector, loadedText string) string {
		evaluate[string](page, fmt.Sprintf("location.hash = %q", route))
		page.waitForText(selector, loadedText)
		return evaluate[string](page, fmt.Sprintf("document.querySelector(%q).innerText", selector))
	}
	expectPresence := func(text string, isExpected map[string]bool) {
		t.Helper()
		for part, expected := range isExpected {
			if strings.Contains(text, part) != expected {
				t.Errorf("presence of %q = %t in %q", part, !expected, text)
			}
		}
	}
	page.perform(chromedp.Navigate(server.URL + dashboard.Prefix + "#view=backlog"))
	page.submitField("#token", "token")

	expectPresence(openRoute("view=backlog", "#lists", "waiting"), map[string]bool{"quota": true, "out of date": true, " ago": false})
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
	stub.isTokenRevoked.Store(true)
	page.waitForText("#sign-in-error", "revoked")
	expectPresence(evaluate[string](page, "document.body.textContent"), map[string]bool{"waiting": false})
}
