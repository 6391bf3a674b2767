package server

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// webhookReceiver verifies each request, and records its event if it responds with success.
type webhookReceiver struct {
	*httptest.Server
	statusCode atomic.Int32

	mutex  sync.Mutex
	secret string
	// eventTypes has the first delivery of each event, by request ID.
	eventTypes map[string][]string
	isReceived map[string]bool
}

// startReceiver also allows the receiver's origin, and creates a webhook for it.
func (c *testCluster) startReceiver(webhook *umbrav1.Webhook) *webhookReceiver {
	r := &webhookReceiver{eventTypes: map[string][]string{}, isReceived: map[string]bool{}}
	r.statusCode.Store(http.StatusOK)
	r.Server = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		event, statusCode := &umbrav1.WebhookEvent{}, int(r.statusCode.Load())
		if err := require.Value(standardwebhooks.NewWebhook(r.secret)).Verify(body, request.Header); err != nil || protojson.Unmarshal(body, event) != nil ||
			request.URL.Path != "/events" || strings.Contains(string(body), "private") {
			c.t.Errorf("request to %s with %s: verification error = %v, expected a signed event to /events without the env", request.URL, body, err)
		}
		if eventID := request.Header.Get("webhook-id"); statusCode == http.StatusOK && !r.isReceived[eventID] {
			r.isReceived[eventID], r.eventTypes[event.Data.GetRequestId()] = true, append(r.eventTypes[event.Data.GetRequestId()], event.Type)
		}
		response.Header().Set("Location", "/elsewhere")
		response.WriteHeader(statusCode)
	}))
	c.t.Cleanup(r.Close)
	webhook.Name, webhook.Url = "alerts", r.URL+"/events"
	request := &umbrav1.CreateWebhookRequest{Webhook: webhook}
	requireCode(c.t, codes.FailedPrecondition, getError(c.tenant.Webhooks.CreateWebhook(c.t.Context(), request)))
	c.allowOrigins(r.URL)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.secret = require.Value(c.tenant.Webhooks.CreateWebhook(c.t.Context(), request)).Secret
	return r
}

func (r *webhookReceiver) waitForEvents(t *testing.T, requestID string, expectedTypes ...string) {
	t.Helper()
	require.WaitUntil(t, fmt.Sprint(requestID, " has the events ", expectedTypes), func() bool {
		return slices.Equal(r.listEventTypes(requestID), expectedTypes)
	})
}

func (r *webhookReceiver) listEventTypes(requestID string) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.eventTypes[requestID])
}

func (c *testCluster) allowOrigins(origins ...string) {
	require.Value(c.operator.Policy.UpdatePolicy(c.t.Context(), &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{WebhookOrigins: &umbrav1.OriginList{Origins: origins}}}))
}

func (c *testCluster) waitForWebhookError(expectedText string) {
	c.t.Helper()
	require.WaitUntil(c.t, "the webhook has the error "+expectedText, func() bool {
		text := require.Value(c.tenant.Webhooks.ListWebhooks(c.t.Context(), &umbrav1.ListWebhooksRequest{})).Webhooks[0].Error
		return strings.Contains(text, expectedText) && (text == "") == (expectedText == "")
	})
}

// submitRejectedTask submits a task whose deadline has passed.
func (c *testCluster) submitRejectedTask(requestID string, labels map[string]string) {
	spec := newTestSpec(100)
	spec.Deadline, spec.Labels = &timestamppb.Timestamp{Seconds: time.Now().Unix()}, labels
	spec.Driver = &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"true"}, Env: map[string]string{"NAME": "private"}}}
	require.Value(c.tenant.Submit(c.t.Context(), requestID, spec))
}

func TestWebhookDeliversInOrderThroughFailuresAndFailover(t *testing.T) {
	t.Parallel()
	const taskCount = 40
	c := startTestCluster(t, 3, provision.Options{ShardCount: 2})
	c.publishCells("p0", "p1")
	labels := map[string]string{"notify": "yes"}
	c.submitRejectedTask("earlier", labels)
	receiver := c.startReceiver(&umbrav1.Webhook{Labels: labels})
	receiver.statusCode.Store(http.StatusTemporaryRedirect)
	c.submitRejectedTask("unlabelled", nil)
	for index := range taskCount {
		requestID := fmt.Sprint("task", index)
		c.submitRejectedTask(requestID, labels)
		require.Value(c.tenant.Tasks.RequeueTask(t.Context(), &umbrav1.RequeueTaskRequest{RequestId: requestID, Changes: &umbrav1.TaskChanges{Deadline: testDeadline}}))
		require.Value(c.tenant.Tasks.CancelTask(t.Context(), &umbrav1.CancelTaskRequest{RequestId: requestID}))
	}
	c.waitForWebhookError("status 307")
	c.allowOrigins()
	c.waitForWebhookError("not allowed")

	c.killServer(c.waitForLeader(0))
	receiver.statusCode.Store(http.StatusOK)
	c.allowOrigins(receiver.URL)

	for index := range taskCount {
		receiver.waitForEvents(t, fmt.Sprint("task", index), "task.rejected", "task.cancelled")
	}
	c.waitForWebhookError("")
	receiver.waitForEvents(t, "earlier")
	receiver.waitForEvents(t, "unlabelled")
	if shown := require.Value(c.operator.Webhooks.ListWebhooks(t.Context(), &umbrav1.ListWebhooksRequest{Tenant: testTenant})).Webhooks[0].Url; shown != receiver.URL {
		t.Errorf("the operator sees url=%q, expected only the origin", shown)
	}
}

func TestWebhookOutlastsTheChangeFeed(t *testing.T) {
	t.Parallel()
	const taskCount = 20
	c := startTestCluster(t, 1, provision.Options{})
	c.killServer("s0")
	c.nodes["s0"].config.FeedBytes = 1
	c.startServer("s0")
	c.submitRejectedTask("earlier", nil)
	receiver := c.startReceiver(&umbrav1.Webhook{})
	receiver.statusCode.Store(http.StatusServiceUnavailable)
	c.submitRejectedTask("blocked", nil)
	c.waitForWebhookError("status 503")
	requeueTask := func(requestID string) {
		c.submitRejectedTask(requestID, nil)
		require.Value(c.tenant.Tasks.RequeueTask(t.Context(), &umbrav1.RequeueTaskRequest{RequestId: requestID, Changes: &umbrav1.TaskChanges{Deadline: testDeadline}}))
	}
	requeueTask("unfinished")
	requeueTask("cancelled")
	require.Value(c.tenant.Tasks.CancelTask(t.Context(), &umbrav1.CancelTaskRequest{RequestId: "cancelled"}))
	sequence := require.Value(c.nodes["s0"].server.shards.Query(t.Context(), 0, &shardpb.Query{})).Sequence
	for index := range taskCount {
		c.submitRejectedTask(fmt.Sprint("task", index), nil)
		c.getTask(fmt.Sprint("task", index)) // The read forces a write, which ends a segment of the feed.
	}
	// The restart discards the recent transactions that a server also holds in memory.
	c.killServer("s0")
	c.startServer("s0")
	c.waitForLeader(0)
	requireCode(t, codes.OutOfRange, c.nodes["s0"].server.router.Watch(t.Context(), 0, &shardpb.WatchRequest{After: sequence}, func(*shardpb.WatchResult) error { return io.EOF }))

	receiver.statusCode.Store(http.StatusOK)

	for index := range taskCount {
		receiver.waitForEvents(t, fmt.Sprint("task", index), "task.rejected")
	}
	receiver.waitForEvents(t, "blocked", "task.rejected")
	receiver.waitForEvents(t, "unfinished", "task.rejected")
	receiver.waitForEvents(t, "cancelled", "task.rejected", "task.cancelled")
	receiver.waitForEvents(t, "earlier")
}

func TestConcurrentCreationsKeepTheLimitOfWebhooks(t *testing.T) {
	t.Parallel()
	const limit = 8
	c := startTestCluster(t, 1, provision.Options{})
	c.startReceiver(&umbrav1.Webhook{})
	listWebhooks := func() []*umbrav1.Webhook {
		return require.Value(c.tenant.Webhooks.ListWebhooks(t.Context(), &umbrav1.ListWebhooksRequest{})).Webhooks
	}
	url := listWebhooks()[0].Url

	var creations sync.WaitGroup
	for index := range 3 * limit {
		creations.Go(func() {
			if _, err := c.tenant.Webhooks.CreateWebhook(t.Context(), &umbrav1.CreateWebhookRequest{Webhook: &umbrav1.Webhook{Name: fmt.Sprint("hook", index), Url: url}}); err != nil {
				requireCode(t, codes.FailedPrecondition, err)
			}
		})
	}
	creations.Wait()

	if count := len(listWebhooks()); count != limit {
		t.Errorf("the tenant has %d webhooks, expected %d", count, limit)
	}
}
