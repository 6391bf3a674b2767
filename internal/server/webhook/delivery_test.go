package webhook

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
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

// limitedReceiver refuses its first request with a Retry-After of 20 s.
type limitedReceiver struct{ requestTimes []time.Time }

func (r *limitedReceiver) RoundTrip(*http.Request) (*http.Response, error) {
	if r.requestTimes = append(r.requestTimes, time.Now()); len(r.requestTimes) == 1 {
		return &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {"20"}}, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func TestDeliveryWaitsForRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const origin = "https://receiver.invalid"
		view := &directory.View{Directory: directory.Directory{Directory: &directorypb.Directory{SealingKeys: [][]byte{seal.GenerateKey()}}}}
		webhooks := &Webhooks{Shards: shardclient.Client{Transport: policyShard{origin: origin}}, LoadView: func() *directory.View { return view }}
		record, receiver := &webhookRecord{}, &limitedReceiver{}
		require.NoError(t, webhooks.initializeRecord(t.Context(), record, &umbrav1.Webhook{Url: origin}, origin))
		f := &follower{Webhooks: webhooks, httpClient: &http.Client{Transport: receiver}, record: record}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()

		f.deliverTask(ctx, &ledgerpb.Task{Status: ledgerpb.Status_STATUS_SUCCEEDED, Spec: &ledgerpb.Spec{}, Decision: &ledgerpb.Decision{}})

		if len(receiver.requestTimes) != 2 {
			t.Fatalf("%d requests, expected 2", len(receiver.requestTimes))
		}
		var violation error
		if delay := receiver.requestTimes[1].Sub(receiver.requestTimes[0]); delay < 20*time.Second {
			violation = fmt.Errorf("delay of the retry = %v, expected at least 20s", delay)
		}
		require.ExpectedFailure(t, "webhook-ignores-retry-after", violation)
	})
}
