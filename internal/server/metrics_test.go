package server

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func (c testCaller) readMetrics(ctx context.Context) string {
	response := c.sendHTTP(ctx, http.MethodGet, "/metrics", "", "")
	defer response.Body.Close()
	return string(require.Value(io.ReadAll(response.Body)))
}

func TestEveryAlertHasItsMetricsAndARunbook(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	c.publishCells("p0")
	require.Value(c.tenant.Submit(t.Context(), "job", newTestSpec(1e6)))
	requireCode(t, codes.AlreadyExists, getError(c.tenant.Submit(t.Context(), "job", newTestSpec(1))))
	_, runbooks, _ := strings.Cut(string(require.Value(os.ReadFile("../../docs/monitoring.md"))), "\n## Alerts\n")
	exposition := c.newCaller("monitor").readMetrics(t.Context())
	rules := string(require.Value(os.ReadFile("../../deploy/alerts.yml")))

	expectedSamples := []string{`umbra_api_submissions_total{outcome="rejected"} 1`, `umbra_fleet_cells{shard="0",state="lost"} 2`}
	for _, sample := range append(expectedSamples, regexp.MustCompile(`umbra_\w+`).FindAllString(rules+runbooks, -1)...) {
		if !strings.Contains(exposition, "\n"+sample) {
			t.Errorf("/metrics lacks %s", sample)
		}
	}
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		if !strings.Contains(runbooks, "## "+match[1]+"\n") {
			t.Errorf("alert %s has no runbook", match[1])
		}
	}
}

func TestAlertRulesPassTheirUnitTests(t *testing.T) {
	t.Parallel()
	path, err := exec.LookPath("promtool")
	if err != nil {
		sandboxtest.SkipIfUnavailable(t, err)
	}
	if output, err := exec.CommandContext(t.Context(), path, "test", "rules", "../../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("promtool: %v\n%s", err, output)
	}
}
