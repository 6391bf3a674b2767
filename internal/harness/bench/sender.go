package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/workers"
	"github.com/kobalt-orbital/umbra/internal/harness/bench/load"
)

// Protocol is how requests are submitted.
type Protocol string

// The protocols.
const (
	// ProtocolStream is SubmitTasks over gRPC, through the Go client, with a stream for each shard.
	ProtocolStream Protocol = "stream"
	// ProtocolUnary is SubmitTask over gRPC, through the Go client.
	ProtocolUnary Protocol = "unary"
	// ProtocolJSON is SubmitTask as JSON over HTTP/1.1, without retries.
	ProtocolJSON Protocol = "json"
)

// httpConnectionsPerSender bounds the JSON requests that one sender has in flight.
const httpConnectionsPerSender = 128

// submission is a request with its API message.
type submission struct {
	*load.Request
	message *umbrav1.SubmitTaskRequest
	meter   *serviceMeter
}

// openSenders returns the phase's senders, which last until ctx ends.
func (r *run) openSenders(ctx context.Context, phase load.Phase, meter *serviceMeter) ([]load.Sender, error) {
	checkedShare := r.CheckedRate / phase.Rate
	var senders []load.Sender
	for index := range r.ConnectionCount {
		connection, err := client.New(r.cluster.Config, client.Options{Token: r.token})
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		send, err := r.openProtocol(ctx, connection, index)
		if err != nil {
			return nil, err
		}
		senders = append(senders, func(requests []*load.Request, recorder *load.Recorder) {
			submissions, blocks := make([]submission, len(requests)), make([]requestBlock, len(requests))
			for index, request := range requests {
				request.Tenant = cmp.Or(r.OwnTenant, request.Tenant)
				submissions[index] = submission{request, blocks[index].makeMessage(request), meter}
				if rand.Float64() < checkedShare {
					r.check.beginCall(submissions[index])
				}
			}
			send(submissions, recorder)
		})
	}
	return senders, nil
}

func (r *run) openProtocol(ctx context.Context, connection *client.Client, index int) (func([]submission, *load.Recorder), error) {
	if r.Protocol == ProtocolStream {
		return r.openStream(ctx, connection), nil
	}
	submit := func(message *umbrav1.SubmitTaskRequest) (*umbrav1.SubmitTaskResponse, error) {
		return connection.Tasks.SubmitTask(ctx, message)
	}
	if r.Protocol == ProtocolJSON {
		httpClient, err := r.newHTTPClient(ctx)
		if err != nil {
			return nil, err
		}
		url := r.cluster.Config.Endpoints[r.selectEndpoint(ctx, index)] + umbrav1.TaskService_SubmitTask_FullMethodName
		submit = func(message *umbrav1.SubmitTaskRequest) (*umbrav1.SubmitTaskResponse, error) {
			return r.submitJSON(ctx, httpClient, url, message)
		}
	}
	return func(submissions []submission, recorder *load.Recorder) {
		for _, submitted := range submissions {
			workers.Go(func() {
				response, err := submit(submitted.message)
				recorder.RecordAnswers(r.makeAnswer(submitted, response.GetTask(), err))
			})
		}
	}, nil
}

// openStream returns a function that queues submissions on a client.SubmitStream.
func (r *run) openStream(ctx context.Context, connection *client.Client) func([]submission, *load.Recorder) {
	stream := connection.OpenSubmitStream(ctx, client.StreamOptions{RetryDelay: r.RetryDelay, MaxWait: r.MaxWait, OnResults: func(results []*client.Submission) {
		answers, retryCount := make([]load.Answer, len(results)), 0
		for index, result := range results {
			answers[index] = r.makeAnswer(result.Tag.(*streamedSubmission).submission, result.Task, result.Err)
			retryCount += result.RetryCount
		}
		recorder := results[0].Tag.(*streamedSubmission).recorder
		if retryCount > 0 {
			recorder.RecordRetries(retryCount)
		}
		recorder.RecordAnswers(answers...)
	}})
	return func(submissions []submission, recorder *load.Recorder) {
		streamed, queued := make([]streamedSubmission, len(submissions)), make([]*client.Submission, len(submissions))
		for index, submitted := range submissions {
			streamed[index] = streamedSubmission{submitted, recorder, client.Submission{Request: submitted.message, Tag: &streamed[index]}}
			queued[index] = &streamed[index].queued
		}
		stream.Submit(queued...)
	}
}

type streamedSubmission struct {
	submission
	recorder *load.Recorder
	queued   client.Submission
}

// selectEndpoint returns the leader of a one-shard cluster, and otherwise spreads the senders over the servers.
func (r *run) selectEndpoint(ctx context.Context, senderIndex int) int {
	endpoints := r.cluster.Config.Endpoints
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	if status, err := r.operator.Cluster.GetCluster(ctx, &umbrav1.GetClusterRequest{}); err == nil && len(status.Shards) == 1 {
		for _, server := range status.Servers {
			if index := slices.Index(endpoints, "https://"+server.Address); server.Name == status.Shards[0].Leader && index >= 0 {
				return index
			}
		}
	}
	return senderIndex % len(endpoints)
}

// requestBlock holds the messages of one request.
type requestBlock struct {
	request                      umbrav1.SubmitTaskRequest
	spec                         umbrav1.TaskSpec
	duration, checkpointInterval durationpb.Duration
	deadline                     timestamppb.Timestamp
}

var syntheticDriver = &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}}

func setDuration(message *durationpb.Duration, duration time.Duration) *durationpb.Duration {
	message.Seconds, message.Nanos = int64(duration/time.Second), int32(duration%time.Second)
	return message
}

func (b *requestBlock) makeMessage(request *load.Request) *umbrav1.SubmitTaskRequest {
	b.deadline.Seconds, b.deadline.Nanos = request.Deadline.Unix(), int32(request.Deadline.Nanosecond())
	b.spec = umbrav1.TaskSpec{
		PowerWatts: request.PowerWatts, Duration: setDuration(&b.duration, request.Duration), Deadline: &b.deadline,
		CheckpointInterval: setDuration(&b.checkpointInterval, request.CheckpointInterval), Driver: syntheticDriver,
	}
	spec := &b.spec
	spec.MinPowerWatts = request.MinPowerWatts
	if request.IsCritical {
		spec.Priority = umbrav1.Priority_PRIORITY_CRITICAL
	} else if request.IsBatch {
		spec.Priority = umbrav1.Priority_PRIORITY_BATCH
	}
	if request.Platform != "" {
		spec.Platforms = []string{request.Platform}
	}
	if !request.EarliestStart.IsZero() {
		spec.EarliestStart = timestamppb.New(request.EarliestStart)
	}
	b.request = umbrav1.SubmitTaskRequest{Tenant: request.Tenant, RequestId: request.RequestID, Spec: spec}
	return &b.request
}

// makeAnswer checks that task answers the request.
func (r *run) makeAnswer(submitted submission, task *umbrav1.Task, err error) load.Answer {
	message := submitted.message
	if err == nil && (task.GetTenant() != message.Tenant || task.RequestId != message.RequestId || task.Decision.GetReason().GetCode() == 0) {
		err = fmt.Errorf("the answer to request_id=%q is for another task, or has no reasoned decision: %v", message.RequestId, task)
	}
	if r.check != nil && message.Tenant == r.check.Tenant {
		r.check.endCall(submitted, task, err)
	}
	if err != nil {
		return load.Answer{Request: submitted.Request, Err: err}
	}
	submitted.meter.addAnswer(submitted.Request, task)
	outcome := umbrav1.Outcome_name[int32(task.Decision.Outcome)]
	return load.Answer{Request: submitted.Request, Outcome: outcome, IsReserved: task.Decision.Window.GetReserved()}
}

func (r *run) newHTTPClient(ctx context.Context) (*http.Client, error) {
	tlsConfig, err := r.cluster.Config.LoadTLS()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSClientConfig: tlsConfig, MaxConnsPerHost: httpConnectionsPerSender, MaxIdleConnsPerHost: httpConnectionsPerSender, DisableCompression: true,
	}
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	return &http.Client{Transport: transport}, nil
}

func (r *run) submitJSON(ctx context.Context, httpClient *http.Client, url string, message *umbrav1.SubmitTaskRequest) (*umbrav1.SubmitTaskResponse, error) {
	body, err := protojson.Marshal(message)
	if err != nil {
		return nil, err
	}
	if body, err = callHTTP(ctx, httpClient, r.token, http.MethodPost, url, body); err != nil {
		return nil, err
	}
	response := &umbrav1.SubmitTaskResponse{}
	return response, protojson.Unmarshal(body, response)
}

// callHTTP returns the body of a successful response.
func callHTTP(ctx context.Context, httpClient *http.Client, token, method, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, response.Status, body)
	}
	return body, err
}
