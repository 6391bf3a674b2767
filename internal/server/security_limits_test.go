package server

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
)

func TestWebhookIsNotPostedToTheServersHostThroughAName(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	var requestCount atomic.Int64
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer receiver.Close()
	origin := strings.Replace(receiver.URL, "127.0.0.1", "localhost", 1)
	c.allowOrigins(origin)
	require.Value(c.tenant.Webhooks.CreateWebhook(t.Context(), &umbrav1.CreateWebhookRequest{Webhook: &umbrav1.Webhook{Name: "alerts", Url: origin}}))

	c.submitRejectedTask("task", nil)

	require.WaitUntil(t, "the event is posted or refused", func() bool {
		return requestCount.Load() > 0 || require.Value(c.tenant.Webhooks.ListWebhooks(t.Context(), &umbrav1.ListWebhooksRequest{})).Webhooks[0].Error != ""
	})
	var violation error
	if requestCount.Load() > 0 {
		violation = fmt.Errorf("origin %s has reached a loopback address", origin)
	}
	require.ExpectedFailure(t, "webhook-trusts-any-address", violation)
}

func TestScheduleEndsWithItsToken(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	c.publishCells("p0", "p1")
	require.NoError(t, c.createSchedule(newTestSchedule("tick", &umbrav1.Trigger{Cron: "@every 1s"})))
	getSchedule := func() *umbrav1.Schedule {
		return require.Value(c.operator.Schedules.GetSchedule(t.Context(), &umbrav1.GetScheduleRequest{Tenant: testTenant, Name: "tick"})).Schedule
	}

	require.Value(c.operator.Tokens.RevokeToken(t.Context(), &umbrav1.RevokeTokenRequest{Id: getTokenID(t, c.tenant), Force: true}))

	// One run may have been in progress.
	var violation error
	maxRunCount := getSchedule().RunCount + 1
	require.WaitUntil(t, "the schedule runs again or has ended", func() bool {
		schedule := getSchedule()
		if schedule.RunCount > maxRunCount {
			violation = fmt.Errorf("the schedule has had %d runs, expected at most %d", schedule.RunCount, maxRunCount)
		}
		return violation != nil || schedule.NextTime == nil
	})
	require.ExpectedFailure(t, "schedules-outlive-token", violation)
}

func TestBackupCannotDecryptEnvironmentValues(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	sealed := require.Value(seal.Keyring(c.nodes["s0"].server.loadView().SealingKeys).Seal(seal.Scope{}, []byte(secretValue)))

	plaintext, err := seal.Keyring(c.createBackup().Directory().SealingKeys).Open(seal.Scope{}, sealed)

	var violation error
	if err == nil {
		violation = fmt.Errorf("the backup's keys have decrypted %q", plaintext)
	}
	require.ExpectedFailure(t, "secrets-at-rest", violation)
}
