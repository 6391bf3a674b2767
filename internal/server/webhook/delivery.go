package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

const (
	requestTimeout        = 15 * time.Second
	maxConcurrentRequests = 16
	// The delay after a failed request doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = time.Minute
	// maxRetryAfter bounds the delay that a receiver can ask for.
	maxRetryAfter    = time.Hour
	maxResponseBytes = 64 << 10
	maxErrorBytes    = 256
)

// follower delivers the events of one shard to one webhook.
type follower struct {
	*Webhooks
	httpClient *http.Client
	// record is as of the follower's start, and is shared with those of other shards.
	record *webhookRecord
	shard  uint32
	// retryAt is shared with those too. No request starts before that time, in Unix milliseconds.
	retryAt *atomic.Int64

	position *serverpb.FeedPosition
	savedAt  time.Time
	// unsavedCount counts the deliveries since savedAt.
	unsavedCount uint64
}

// newHTTPClient uses no proxy and follows no redirect, so a request reaches only the origin that was checked.
func (w *Webhooks) newHTTPClient() *http.Client {
	return &http.Client{
		Timeout:       requestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			// A dial and a handshake outlast their request, so each needs a timeout of its own.
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				ctx, cancel := context.WithTimeout(ctx, requestTimeout)
				defer cancel()
				return w.Dial(ctx, network, address)
			},
			TLSHandshakeTimeout: requestTimeout, MaxIdleConnsPerHost: maxConcurrentRequests, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxResponseBytes, DisableCompression: true,
		},
	}
}

// deliverTasks returns once every one of tasks, which are final records, has been delivered, or ctx has ended. The records of one task go in order.
func (f *follower) deliverTasks(ctx context.Context, tasks []*ledgerpb.Task) error {
	recordsByID := map[string][]*ledgerpb.Task{}
	var requestIDs []string
	for _, task := range tasks {
		if recordsByID[task.RequestId] == nil {
			requestIDs = append(requestIDs, task.RequestId)
		}
		recordsByID[task.RequestId] = append(recordsByID[task.RequestId], task)
	}
	var deliveries errgroup.Group
	deliveries.SetLimit(maxConcurrentRequests)
	for _, requestID := range requestIDs {
		deliveries.Go(func() error {
			for _, task := range recordsByID[requestID] {
				f.deliverTask(ctx, task)
			}
			return ctx.Err()
		})
	}
	if err := deliveries.Wait(); err != nil {
		return err
	}
	f.unsavedCount += uint64(len(tasks))
	return nil
}

// deliverTask posts the event of task until that succeeds or ctx ends.
func (f *follower) deliverTask(ctx context.Context, task *ledgerpb.Task) {
	for delay := minRetryDelay; f.waitForReceiver(ctx); delay = min(2*delay, maxRetryDelay) {
		err := f.postEvent(ctx, task)
		if err == nil {
			return
		}
		_ = f.updateRecord(ctx, func(record *serverpb.WebhookRecord) { // The next failure records it again.
			record.Webhook.Error, record.Webhook.FailingSince = describeError(err), cmp.Or(record.Webhook.FailingSince, timestamppb.Now())
			record.RetryAt = f.retryAt.Load()
		})
		wait.Sleep(ctx, delay)
	}
}

// waitForReceiver returns true once the receiver's last Retry-After has passed, and false once ctx has ended.
func (f *follower) waitForReceiver(ctx context.Context) bool {
	for {
		if delay := time.Until(time.UnixMilli(f.retryAt.Load())); delay <= 0 || !wait.Sleep(ctx, min(delay, maxRetryDelay)) {
			return ctx.Err() == nil
		}
	}
}

// noteRetryAfter postpones every request of the webhook by the Retry-After of a failure, which is a number of seconds or a date.
func (f *follower) noteRetryAfter(header http.Header) {
	var delay time.Duration
	if seconds, err := strconv.ParseUint(header.Get("Retry-After"), 10, 31); err == nil || errors.Is(err, strconv.ErrRange) {
		delay = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(header.Get("Retry-After")); err == nil {
		delay = time.Until(date)
	}
	retryAt := time.Now().Add(min(delay, maxRetryAfter)).UnixMilli() + 1
	for previous := f.retryAt.Load(); delay > 0 && previous < retryAt && !f.retryAt.CompareAndSwap(previous, retryAt); {
		previous = f.retryAt.Load()
	}
}

// describeError omits the URL, whose path may be a secret, and the local port, which differs in every attempt.
func describeError(err error) string {
	if urlErr, isFound := errors.AsType[*url.Error](err); isFound {
		err = urlErr.Err
	}
	if networkErr, isFound := errors.AsType[*net.OpError](err); isFound {
		err = networkErr.Err
	}
	message := status.Convert(err).Message()
	return strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], "")
}

func (f *follower) postEvent(ctx context.Context, task *ledgerpb.Task) error {
	if err := f.checkOrigin(ctx, f.record.Value.Webhook.Url); err != nil {
		return err
	}
	request, err := f.newRequest(ctx, task)
	if err != nil {
		return err
	}
	response, err := f.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // Only a connection that is read to its end is used again.
	if response.StatusCode/100 != 2 {
		f.noteRetryAfter(response.Header)
		return fmt.Errorf("the response has the status %d, expected 200 to 299", response.StatusCode)
	}
	return nil
}

func (f *follower) newRequest(ctx context.Context, task *ledgerpb.Task) (*http.Request, error) {
	target, err := f.openTarget(f.record)
	if err != nil {
		return nil, err
	}
	data := convert.ToAPITaskWithoutSpec(task, task.FinishedAt)
	data.Spec = &umbrav1.TaskSpec{Labels: task.Spec.GetLabels(), Group: task.Spec.GetPipeline().GetGroup()}
	eventType := "task." + strings.ToLower(strings.TrimPrefix(data.State.String(), "TASK_STATE_"))
	body, err := protojson.Marshal(&umbrav1.WebhookEvent{Type: eventType, Timestamp: data.FinishedAt, Data: data})
	if err != nil {
		return nil, err
	}
	signer, err := standardwebhooks.NewWebhook(target.Secret)
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %d %d %d", task.Tenant, task.RequestId, task.Id, task.RequeueCount, task.FinishedAt))
	eventID, now := fmt.Sprintf("msg_%x", digest[:16]), time.Now()
	signature, err := signer.Sign(eventID, now, body)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.Url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, eventID)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	return request, nil
}
