package runner

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/harness/recording"
	"github.com/kobalt-orbital/umbra/internal/history"
)

const (
	overloadFactor   = 3
	overloadDuration = 10 * time.Second
	floodBatchSize   = 200
	floodTenantCount = 8
	// floodTimeout is how long a client of the flood keeps repeating a request.
	floodTimeout = 3 * time.Second
	// recoveryTimeout is the time after the overload within which latency must be normal again.
	recoveryTimeout = 10 * time.Second
	// The overload may raise a server's peak memory to three times the highest at full capacity, plus this.
	extraOverloadBytes = 256 << 20
	// maxSubmissionsInProgress is the capacity of a server's gate, and one batch beyond it for each tenant.
	maxSubmissionsInProgress = 8192 + (floodTenantCount+1)*256
	// minOverloadThroughput is the share of the capacity that must remain in the overload. It measures the host too, so only -faults.long requires it.
	minOverloadThroughput = 0.3
)

// flood submits batches to every server in turn, and repeats what is refused without any backoff.
type flood struct {
	t       *testing.T
	cluster *clustertest.Cluster
	tokens  []grpc.CallOption

	batchCount, decidedCount, retriedCount atomic.Int64
}

func newFlood(t *testing.T, cluster *clustertest.Cluster) *flood {
	f := &flood{t: t, cluster: cluster}
	for index := range floodTenantCount {
		created, err := cluster.Operator.Tokens.CreateToken(t.Context(), &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_TENANT, Tenant: fmt.Sprint("flood-", index)})
		require.NoError(t, err)
		f.tokens = append(f.tokens, client.NewTokenOption(created.Token))
	}
	return f
}

// newBatch returns requests of which one in a hundred could run. The rest are
// rejected, so that the memory of the servers is that of the requests, not of a backlog.
func newBatch(batchIndex int64) []*umbrav1.SubmitTaskRequest {
	oversized, feasible := newOversizedRequest("").Spec, newSpec(20, time.Second, 8*time.Second)
	requests := make([]*umbrav1.SubmitTaskRequest, floodBatchSize)
	for index := range requests {
		if requests[index] = (&umbrav1.SubmitTaskRequest{RequestId: fmt.Sprint(batchIndex, "-", index), Spec: oversized}); index%100 == 0 {
			requests[index].Spec = feasible
		}
	}
	return requests
}

// sendBatch returns once each request of a new batch has a decision, or after floodTimeout.
func (f *flood) sendBatch() {
	ctx, cancel := context.WithTimeout(f.t.Context(), floodTimeout)
	defer cancel()
	batchIndex := f.batchCount.Add(1)
	tasks := umbrav1.NewTaskServiceClient(f.cluster.Operator.Connection(int(batchIndex) % len(f.cluster.Config.Endpoints)))
	for requests := newBatch(batchIndex); len(requests) > 0 && ctx.Err() == nil; f.retriedCount.Add(int64(len(requests))) {
		response, err := tasks.SubmitTaskBatch(ctx, &umbrav1.SubmitTasksRequest{Requests: requests}, f.tokens[batchIndex%floodTenantCount])
		if err != nil {
			f.requireRetryable(err)
			continue
		}
		var refused []*umbrav1.SubmitTaskRequest
		for index, result := range response.Results {
			if code := codes.Code(result.ErrorCode); code != codes.OK {
				if refused = append(refused, requests[index]); code != codes.ResourceExhausted {
					f.requireRetryable(status.Error(code, result.ErrorMessage))
				}
			}
		}
		f.decidedCount.Add(int64(len(requests) - len(refused)))
		requests = refused
	}
}

func (f *flood) requireRetryable(err error) {
	if code := status.Code(err); !client.IsRetryable(err) && code != codes.DeadlineExceeded && code != codes.Canceled && !f.t.Failed() {
		f.t.Errorf("a submission failed with %v, expected a retryable error", err)
	}
}

// measureCapacity returns the decisions a second with enough batches in flight to keep the leader busy.
func (f *flood) measureCapacity() float64 {
	const senderCount, duration = 24, 3 * time.Second
	start := time.Now()
	var senders sync.WaitGroup
	for range senderCount {
		senders.Go(func() {
			for time.Since(start) < duration {
				f.sendBatch()
			}
		})
	}
	senders.Wait()
	return float64(f.decidedCount.Swap(0)) / time.Since(start).Seconds()
}

// offerLoad starts batches at a fixed rate for overloadDuration, whether or not earlier ones were answered.
func (f *flood) offerLoad(requestsPerSecond float64, senders *sync.WaitGroup) (offeredCount int64) {
	for start := time.Now(); time.Since(start) < overloadDuration; time.Sleep(5 * time.Millisecond) {
		for ; float64(offeredCount) < requestsPerSecond*time.Since(start).Seconds(); offeredCount += floodBatchSize {
			senders.Go(f.sendBatch)
		}
	}
	return offeredCount
}

// measureLatency returns the 90th percentile of 50 submissions of another tenant, which are spread over a second.
func measureLatency(t *testing.T, cluster *clustertest.Cluster) time.Duration {
	latencies := make([]time.Duration, 50)
	var calls sync.WaitGroup
	for index := range latencies {
		start := time.Now()
		calls.Go(func() {
			if _, err := cluster.Tenant.Tasks.SubmitTask(t.Context(), newOversizedRequest(fmt.Sprint(start.UnixNano()))); err != nil {
				t.Errorf("a submission of another tenant failed: %v", err)
			}
			latencies[index] = time.Since(start)
		})
		time.Sleep(time.Second / time.Duration(len(latencies)))
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*9/10]
}

// measureLatencies is measureLatency on two clusters during the same second.
func measureLatencies(t *testing.T, cluster, controlCluster *clustertest.Cluster) (latency, controlLatency time.Duration) {
	controlResult := make(chan time.Duration)
	go func() { controlResult <- measureLatency(t, controlCluster) }()
	return measureLatency(t, cluster), <-controlResult
}

// measureCut halves the power of a platform, and returns the time until the ledger has shed its jobs down to that.
func measureCut(t *testing.T, cluster *clustertest.Cluster, hardware *recording.Simulator, platform string) time.Duration {
	start := time.Now()
	_, err := hardware.InjectLimit(t.Context(), &umbrav1.InjectLimitRequest{Targets: []string{platform}, PowerFactor: new(0.5)})
	require.NoError(t, err)
	require.WaitUntil(t, "the cut has committed", func() bool {
		for cell, err := range cluster.Operator.ListCells(t.Context(), platform) {
			if err != nil || cell.PowerLimitWatts > 1000 || cell.ReservedPowerWatts > 1000 {
				return false
			}
		}
		return true
	})
	return time.Since(start)
}

// The test is not parallel, because it takes every core that it can get.
func TestOverloadWithImmediateRetries(t *testing.T) {
	// Under -short this skips the whole test. Skipped runs would count as runs without an overload.
	clustertest.BuildBinary(t)
	// With one thread a server, the flood can exceed the cluster's capacity on any host.
	t.Setenv("GOMAXPROCS", "1")
	// Other tests may leave the host after the capacity is measured, and the flood then is no overload. Every check applies to such a run too.
	const maxRunCount = 3
	wasOverloaded := false
	for index := 0; index < maxRunCount && !wasOverloaded && !t.Failed(); index++ {
		t.Run(fmt.Sprint("run ", index), func(t *testing.T) { wasOverloaded = playOverload(t) })
	}
	if !wasOverloaded && !t.Failed() {
		t.Errorf("nearly all requests were decided in each of %d runs, expected an overload", maxRunCount)
	}
}

// playOverload reports whether the flood exceeded what the cluster decided.
func playOverload(t *testing.T) (wasOverloaded bool) {
	cluster := clustertest.Start(t, devcluster.NewShape(3, 2))
	// controlCluster gets no flood, so its latency follows only the load on the host.
	controlCluster := clustertest.Start(t, devcluster.NewShape(1, 1))
	hardware, err := recording.DialSimulator(cluster.Config)
	require.NoError(t, err)
	defer hardware.Connection.Close()
	for index := range 6 {
		_, err := cluster.Tenant.Submit(t.Context(), fmt.Sprint("filler-", index), newSpec(1500, time.Hour, 2*time.Hour))
		require.NoError(t, err)
	}
	f := newFlood(t, cluster)
	normalLatency, capacity := measureLatency(t, cluster), f.measureCapacity()
	saturatedBytes := readPeakServerBytes(cluster)

	var senders sync.WaitGroup
	defer senders.Wait()
	offered := make(chan int64, 1)
	senders.Go(func() { offered <- f.offerLoad(overloadFactor*capacity, &senders) })
	for _, platform := range []string{"p0", "p1", "p2"} {
		time.Sleep(overloadDuration / 4)
		delay := measureCut(t, cluster, hardware, platform)
		if t.Logf("the cut of %s committed after %v", platform, delay); delay > history.GracePeriod {
			t.Errorf("the cut of %s took %v, expected at most %v", platform, delay, history.GracePeriod)
		}
	}
	offeredCount, decidedCount, end := <-offered, f.decidedCount.Load(), time.Now()
	t.Logf("capacity %.0f/s; offered %d, decided %d, retried %d", capacity, offeredCount, decidedCount, f.retriedCount.Load())
	if decidedCount == 0 {
		t.Errorf("none of %d requests was decided during the overload", offeredCount)
	}
	if share := float64(decidedCount) / overloadDuration.Seconds() / capacity; *longFlag && share < minOverloadThroughput {
		t.Errorf("the overload left %.2f of the capacity, expected at least %.2f", share, minOverloadThroughput)
	}

	// The retries continue meanwhile. 50 ms is normal by the product's own target.
	initialMaxLatency := max(3*normalLatency, 50*time.Millisecond)
	latency, maxLatency := measureLatency(t, cluster), initialMaxLatency
	for latency > maxLatency && time.Since(end) < recoveryTimeout {
		// Until floodTimeout has passed, the flood itself loads the host, which must not raise maxLatency.
		// With -faults.long the test has the host to itself, and nothing raises it.
		followsHost := time.Since(end) > floodTimeout && !*longFlag
		var controlLatency time.Duration
		if latency, controlLatency = measureLatencies(t, cluster, controlCluster); followsHost {
			maxLatency = max(initialMaxLatency, 3*controlLatency)
		}
	}
	recovery := time.Since(end)
	if t.Logf("p90 was %v before, and %v in the second that ended %v after the overload", normalLatency, latency, recovery); latency > maxLatency || recovery > recoveryTimeout {
		t.Errorf("p90 = %v after %v, expected at most %v within %v", latency, recovery, maxLatency, recoveryTimeout)
	}
	peakBytes, maxBytes := readPeakServerBytes(cluster), 3*saturatedBytes+extraOverloadBytes
	if t.Logf("peak memory was %d MiB at capacity, and %d MiB in the overload", saturatedBytes>>20, peakBytes>>20); peakBytes == 0 || peakBytes > maxBytes {
		t.Errorf("a server peaked at %d bytes, expected 1 to %d", peakBytes, maxBytes)
	}
	for _, endpoint := range cluster.Config.Endpoints {
		peakCount := readGauge(t, cluster.Config, endpoint, "umbra_api_peak_submissions_in_progress")
		t.Logf("%s worked on up to %.0f submissions at once", endpoint, peakCount)
		if peakCount < floodBatchSize || peakCount > maxSubmissionsInProgress {
			t.Errorf("%s worked on %.0f submissions at once, expected %d to %d", endpoint, peakCount, floodBatchSize, maxSubmissionsInProgress)
		}
	}
	return decidedCount <= offeredCount*9/10
}

func readGauge(t *testing.T, config *client.Config, endpoint, name string) (value float64) {
	tlsConfig, err := config.LoadTLS()
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, endpoint+"/metrics", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+config.OperatorToken)
	response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	_, sample, _ := strings.Cut(string(metrics), "\n"+name+" ")
	_, err = fmt.Sscan(sample, &value)
	require.NoError(t, err)
	return value
}

func readPeakServerBytes(cluster *clustertest.Cluster) (peakBytes int64) {
	for _, process := range cluster.Processes {
		if process.Role == devcluster.RoleServer {
			peakBytes = max(peakBytes, process.ReadPeakResidentSize())
		}
	}
	return peakBytes
}
