package webhook

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func TestStalledHandshakeLeavesNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, receiver := net.Pipe()
		defer receiver.Close()
		webhooks := &Webhooks{}
		webhooks.Dial = func(context.Context, string, string) (net.Conn, error) { return connection, nil }
		request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://receiver.invalid", nil))
		go func() {
			if response, err := webhooks.newHTTPClient().Do(request); err == nil {
				response.Body.Close()
				t.Error("the request has succeeded, expected a timeout")
			}
		}()

		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(2*requestTimeout)))
		if _, err := io.ReadAll(receiver); err != nil {
			t.Errorf("read error = %v, expected the connection to be closed", err)
		}
	})
}

// policyShard allows webhooks to origin, and has no settings.
type policyShard struct {
	shardclient.Transport
	origin string
}

func (s policyShard) Query(context.Context, uint32, *shardpb.Query) (*shardpb.QueryResult, error) {
	return &shardpb.QueryResult{Policy: &ledgerpb.Policy{WebhookOrigins: []string{s.origin}}}, nil
}

// limitedReceiver refuses its first request with retryAfter.
type limitedReceiver struct {
	retryAfter   string
	mutex        sync.Mutex
	requestTimes []time.Time
}

func (r *limitedReceiver) RoundTrip(*http.Request) (*http.Response, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.requestTimes = append(r.requestTimes, time.Now()); len(r.requestTimes) == 1 {
		return &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {r.retryAfter}}, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func TestEveryDeliveryWaitsForRetryAfter(t *testing.T) {
	for retryAfter, expected := range map[string]time.Duration{
		"20": 20 * time.Second, "Sat, 01 Jan 2000 00:02:00 GMT": 2 * time.Minute, "99999999999999999999999": maxRetryAfter, "-5": 0, "soon": 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			const origin = "https://receiver.invalid"
			view := &directory.View{Directory: directory.Directory{Directory: &directorypb.Directory{SealingKeys: [][]byte{seal.GenerateKey()}}}}
			webhooks := &Webhooks{Shards: shardclient.Client{Transport: policyShard{origin: origin}}, LoadView: func() *directory.View { return view }}
			record, receiver := &webhookRecord{}, &limitedReceiver{retryAfter: retryAfter}
			require.NoError(t, webhooks.initializeRecord(t.Context(), record, &umbrav1.Webhook{Url: origin}, origin))
			f := &follower{Webhooks: webhooks, httpClient: &http.Client{Transport: receiver}, record: record, retryAt: &atomic.Int64{}}

			var deliveries sync.WaitGroup
			for range 2 {
				deliveries.Go(func() {
					f.deliverTask(t.Context(), &ledgerpb.Task{Status: ledgerpb.Status_STATUS_SUCCEEDED, Spec: &ledgerpb.Spec{}, Decision: &ledgerpb.Decision{}})
				})
				synctest.Wait()
			}
			deliveries.Wait()

			if len(receiver.requestTimes) != 3 {
				t.Fatalf("%d requests, expected 3", len(receiver.requestTimes))
			}
			if delay := receiver.requestTimes[1].Sub(receiver.requestTimes[0]); delay.Truncate(time.Second) != expected {
				t.Errorf("delay of the request after Retry-After %q = %v, expected %v", retryAfter, delay, expected)
			}
		})
	}
}
