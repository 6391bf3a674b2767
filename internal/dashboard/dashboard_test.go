package dashboard_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/dashboard"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func submitTask(t *testing.T, cluster *clustertest.Cluster, tenant, requestID string, powerWatts float64) {
	t.Helper()
	_, err := cluster.Operator.Tasks.SubmitTask(t.Context(), &umbrav1.SubmitTaskRequest{Tenant: tenant, RequestId: requestID, Spec: &umbrav1.TaskSpec{
		PowerWatts: powerWatts, Duration: durationpb.New(time.Hour), Deadline: timestamppb.New(time.Now().Add(24 * time.Hour)),
		Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
	}})
	if err != nil {
		t.Fatal(err)
	}
}

func TestDashboardOfARunningCluster(t *testing.T) {
	const markupID = `<b id="injected">bold</b>&view=x`
	page, shape := startBrowser(t), devcluster.NewShape(2, 1)
	shape.Fleet.ApprovalThresholdWatts = 900
	cluster := clustertest.Start(t, shape)
	for i := range 5 {
		submitTask(t, cluster, "example", fmt.Sprint("fill-", i), 800)
	}
	submitTask(t, cluster, clustertest.TenantName, markupID, 1000)
	submitTask(t, cluster, clustertest.TenantName, "unapproved", 1100)
	page.perform(chromedp.Navigate(cluster.Config.Endpoints[0]))

	page.submitField("#token", "not-a-token")
	page.waitForText("#sign-in-error", "token")

	page.submitField("#token", cluster.Config.OperatorToken)
	page.waitForText("#totals", "of 2 cells")
	page.waitForText("#lists", "Deferred backlog")
	page.clickAt("document.querySelector('canvas')", 25, 45)
	page.waitForText("#details", "p0-c0")
	page.waitUntil("document.querySelectorAll('#details .chart .limit').length === 2")
	page.saveScreenshot("fleet")

	page.clickText("nav a", "Approvals")
	page.waitUntil("!document.querySelector('#lists').innerText.includes('Deferred backlog')")
	page.clickText("#lists a", markupID)
	page.clickText("#details button", "Approve")
	page.waitForText("#question", markupID)
	page.saveScreenshot("approval")
	page.clickText("dialog button", "Approve")
	page.waitForText("#details .history", "version 2")
	page.waitForText("#details .history", "Approved by ")
	if evaluate[bool](page, "document.getElementById('injected') !== null") {
		t.Error("a request ID was parsed as markup")
	}
	page.waitUntil("document.querySelectorAll('#lists tbody tr').length === 1")
	page.clickText("#lists button", "Deny")
	page.clickText("dialog button", "Deny")
	page.waitForText("#lists", "No task needs approval")
	denied, err := cluster.Tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: "unapproved"})
	if code := denied.GetTask().GetDecision().GetReason().GetCode(); err != nil || code != umbrav1.ReasonCode_REASON_CODE_APPROVAL_DENIED {
		t.Errorf("reason = %v, error %v, expected a denial", code, err)
	}

	page.clickText("nav a", "Fleet")
	page.submitField("#cell-search input", "p1-c0")
	page.clickText("#details button", "Drain")
	page.clickText("dialog button", "Drain")
	page.waitForText("#lists", "draining")

	page.clickText("nav a", "Tasks")
	page.submitField("#task-filter [name=filterTenant]", clustertest.TenantName)
	page.clickText("header button", "Sign out")
	page.submitField("#token", cluster.Config.TenantTokens["example"])
	page.waitForText("#lists", "fill-4")
	page.clickText("#lists a", "fill-0")
	page.waitForText("#details .history", "version 1")
	page.saveScreenshot("tenant")
	if text := evaluate[string](page, "document.body.textContent"); strings.Contains(text, clustertest.TenantName) || strings.Contains(text, "of 2 cells") {
		t.Errorf("a tenant's page holds another tenant's or the fleet's data:\n%s", text)
	}
	if output, err := cluster.RunCommand(t, strings.Fields("schedule create nightly --tenant example --cron @yearly --power 1W --duration 1s --deadline 1h --synthetic")...); err != nil {
		t.Fatal(output, err)
	}
	page.clickText("nav a", "Schedules")
	page.waitForText("#lists", "@yearly (UTC)")
	page.waitForText("#lists", "No webhook.")
	if output, err := cluster.RunCommand(t, strings.Fields("schedule create oversized --tenant example --every 1s --power 9kW --duration 1s --deadline 1h --synthetic")...); err != nil {
		t.Fatal(output, err)
	}
	page.waitForText("#lists", "rejected")
	evaluate[any](page, "fetch('fleet.json', {headers: {Authorization: 'Bearer ' + sessionStorage['umbra-token']}}).then((response) => document.title = response.status)")
	page.waitUntil("document.title === '403'")
	// The page sets its clock by this header.
	evaluate[any](page, "fetch('/umbra.v1.TokenService/GetIdentity', {method: 'POST', body: '{}'}).then((response) => document.title = response.headers.get('Date'))")
	page.waitUntil("document.title.endsWith('GMT')")
}

func TestDashboardShowsAMoveAndAnOutage(t *testing.T) {
	page, shape := startBrowser(t), devcluster.NewShape(2, 1)
	// At this rate the move takes 160 s.
	shape.Fleet.BackplaneBitsPerSecond = 1e6
	cluster := clustertest.Start(t, shape)
	task, err := cluster.Tenant.Submit(t.Context(), "large-state", &umbrav1.TaskSpec{
		PowerWatts: 100, Duration: durationpb.New(time.Hour), Deadline: timestamppb.New(time.Now().Add(24 * time.Hour)), StateBytes: 20e6,
		Cells: []string{"p0-c0"}, Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
	})
	if err != nil || task.Cell != "p0-c0" {
		t.Fatalf("task = %v, error %v, expected it on p0-c0", task, err)
	}
	page.perform(chromedp.Navigate(cluster.Config.Endpoints[0]))
	page.submitField("#token", cluster.Config.OperatorToken)
	page.clickText("nav a", "Moves")
	page.waitForText("#lists", "No job is moving")

	if _, err := cluster.Operator.Fleet.DrainCell(t.Context(), &umbrav1.DrainCellRequest{Cell: "p0-c0"}); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"large-state", "p0-c0", "p1-c0", "20 MB"} {
		page.waitForText("#lists tbody tr", text)
	}
	page.saveScreenshot("moves")

	server := cluster.Processes[slices.IndexFunc(cluster.Processes, func(process *devcluster.Process) bool { return process.Endpoint == cluster.Config.Endpoints[0] })]
	server.Kill()
	page.waitForText("#banner", "may be out of date")
	page.waitForText("#lists", "large-state")
	page.saveScreenshot("outage")
	if err := server.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	page.waitUntil("document.getElementById('banner').hidden && document.getElementById('sign-in').hidden")
}

// newCellLister lists a fleet of 16 cells a platform, and counts its calls.
func newCellLister(cellCount int, callCount *atomic.Int64) dashboard.ListCellsFunc {
	return func(_ context.Context, request *umbrav1.ListCellsRequest) (*umbrav1.ListCellsResponse, error) {
		callCount.Add(1)
		first, _ := strconv.Atoi(request.PageToken)
		response, end := &umbrav1.ListCellsResponse{}, min(cellCount, first+int(request.PageSize))
		for i := first; i < end; i++ {
			cell := &umbrav1.Cell{
				Name: fmt.Sprintf("p%d-c%d", i/16, i%16), Platform: fmt.Sprint("p", i/16), State: umbrav1.CellState_CELL_STATE_READY, InEclipse: i/16%3 == 0,
				PowerLimitWatts: 2000, ReservedPowerWatts: float64(200 + i*7919%1800), HeatLimitWatts: 1900, ReservedHeatWatts: float64(200 + i*104729%1700), JobCount: 60,
			}
			if i == 999 {
				cell.SensorLost, cell.MissingCopyCount = true, 3
			} else if i%1000 == 999 {
				cell.State = umbrav1.CellState_CELL_STATE_LOST
			}
			response.Cells = append(response.Cells, cell)
		}
		if end < cellCount {
			response.NextPageToken = strconv.Itoa(end)
		}
		return response, nil
	}
}

func TestDashboardOf64000Cells(t *testing.T) {
	page, mux := startBrowser(t), http.NewServeMux()
	mux.Handle(dashboard.Prefix, dashboard.NewPageHandler())
	mux.Handle(dashboard.FleetPath, dashboard.NewFleetHandler(newCellLister(64_000, new(atomic.Int64))))
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"info": {"name": "test", "role": "ROLE_OPERATOR"}}`)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page.perform(chromedp.Navigate(server.URL + dashboard.Prefix))

	startTime := time.Now()
	page.submitField("#token", "unchecked")
	page.waitForText("#totals", "of 64,000 cells")

	t.Logf("shown after %v; %v", time.Since(startTime), evaluate[any](page, `({
		drawMilliseconds: performance.getEntriesByName("draw-map")[0].duration,
		summaryBytes: performance.getEntriesByType("resource").find((entry) => entry.name.endsWith("fleet.json")).encodedBodySize})`))
	page.waitForText("#lists", "Show all 64")
	if count := evaluate[int](page, "document.querySelectorAll('*').length"); count > 500 {
		t.Errorf("the page has %d elements, expected a number that does not grow with the fleet", count)
	}
	page.saveScreenshot("large-fleet")
	page.clickText("#lists a", "Show all 64")
	page.waitUntil("document.querySelectorAll('#lists tbody tr').length === 64")
	page.waitForText("#lists", "no sensor, copies to receive: 3")
}

func TestViewersShareOneSummary(t *testing.T) {
	const viewerCount = 50
	var callCount atomic.Int64
	handler := dashboard.NewFleetHandler(newCellLister(176, &callCount))
	var viewers sync.WaitGroup
	for range viewerCount {
		viewers.Go(func() {
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, dashboard.FleetPath, nil))
			if body := recorder.Body.String(); strings.Index(body, `"p10-c0"`) <= strings.Index(body, `"p9-c15"`) {
				t.Errorf("summary = %.200s, expected p10 after p9", body)
			}
		})
	}
	if viewers.Wait(); callCount.Load() >= viewerCount {
		t.Errorf("%d viewers caused %d listings, expected them to share", viewerCount, callCount.Load())
	}
}

func TestSlowRenewalDoesNotHoldViewers(t *testing.T) {
	var callCount atomic.Int64
	listCells := newCellLister(1, &callCount)
	handler := dashboard.NewFleetHandler(func(ctx context.Context, request *umbrav1.ListCellsRequest) (*umbrav1.ListCellsResponse, error) {
		if callCount.Load() > 0 {
			callCount.Add(1)
			<-t.Context().Done()
		}
		return listCells(ctx, request)
	})
	require.WaitUntil(t, "a viewer is served during a renewal", func() bool {
		recorder := httptest.NewRecorder()
		if handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, dashboard.FleetPath, nil)); !strings.Contains(recorder.Body.String(), "p0-c0") {
			t.Fatalf("response = %q, expected the first summary", recorder.Body)
		}
		return callCount.Load() == 2
	})
}
