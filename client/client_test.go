package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
)

// fakeServer answers with the functions that a test sets.
type fakeServer struct {
	umbrav1.UnimplementedTaskServiceServer
	address   string
	stop      func()
	callCount atomic.Int64
	getTask   func(context.Context) (*umbrav1.Task, error)
	getRoutes func() *umbrav1.GetRoutesResponse
	// isCurrent is false for a server of release 0.1.0.
	isCurrent bool
	// isPaused makes SubmitTasks answer nothing.
	isPaused   bool
	backups    umbrav1.BackupServiceServer
	cluster    umbrav1.ClusterServiceServer
	submitTask func(*umbrav1.SubmitTaskRequest) error
	onBatch    func([]*umbrav1.SubmitTaskRequest)
	watch      func(cursor string, send func(revision uint64, state umbrav1.TaskState)) error
}

func (s *fakeServer) GetTask(ctx context.Context, _ *umbrav1.GetTaskRequest) (*umbrav1.GetTaskResponse, error) {
	s.callCount.Add(1)
	task, err := s.getTask(ctx)
	return &umbrav1.GetTaskResponse{Task: task}, err
}

func (s *fakeServer) SubmitTaskBatch(_ context.Context, batch *umbrav1.SubmitTasksRequest) (*umbrav1.SubmitTasksResponse, error) {
	if s.onBatch != nil {
		s.onBatch(batch.Requests)
	}
	response := &umbrav1.SubmitTasksResponse{}
	for _, request := range batch.Requests {
		result := &umbrav1.SubmitResult{ErrorCode: uint32(status.Code(s.submitTask(request)))}
		if result.ErrorCode == 0 {
			result.Task = &umbrav1.Task{RequestId: request.RequestId}
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

func (s *fakeServer) WatchTasks(request *umbrav1.WatchTasksRequest, stream umbrav1.TaskService_WatchTasksServer) error {
	return s.watch(request.Cursor, func(revision uint64, state umbrav1.TaskState) {
		commit := &umbrav1.Commit{Tasks: []*umbrav1.Task{{RequestId: "job", Revision: revision, State: state}}}
		_ = stream.Send(&umbrav1.WatchTasksResponse{Cursor: fmt.Sprint(revision), Commits: []*umbrav1.Commit{commit}})
	})
}

func (s *fakeServer) startServing(t *testing.T, address string) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	umbrav1.RegisterTaskServiceServer(server, s)
	if s.backups != nil {
		umbrav1.RegisterBackupServiceServer(server, s.backups)
	}
	if s.cluster != nil {
		umbrav1.RegisterClusterServiceServer(server, s.cluster)
	} else if s.isCurrent {
		umbrav1.RegisterClusterServiceServer(server, currentClusterService{})
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	s.address, s.stop = listener.Addr().String(), server.Stop
}

// connectTo returns a client without a token that prefers the first of servers.
func connectTo(t *testing.T, servers ...*fakeServer) *Client {
	config := &Config{}
	for _, fake := range servers {
		fake.startServing(t, "127.0.0.1:0")
		config.Endpoints = append(config.Endpoints, fake.address)
	}
	c, err := New(config, Options{TLS: &tls.Config{}, DialOptions: []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	c.pool.preferred.Store(c.pool.endpoints[0])
	return c
}

func answerWith(err error) *fakeServer {
	return &fakeServer{getTask: func(context.Context) (*umbrav1.Task, error) { return &umbrav1.Task{}, err }}
}

func callGetTask(ctx context.Context, c *Client) error {
	_, err := c.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{})
	return err
}

func TestCallLeavesAFailedServerForGood(t *testing.T) {
	for name, failing := range map[string]*fakeServer{
		"unavailable": answerWith(status.Error(codes.Unavailable, "no quorum")),
		"silent":      {getTask: blockUntilCancelled},
	} {
		c := connectTo(t, failing, answerWith(nil))
		if err := callGetTask(t.Context(), c); err != nil || c.pool.preferred.Load() != c.pool.endpoints[1] {
			t.Errorf("%s: error = %v, preferred server = %s, expected the other one", name, err, c.pool.preferred.Load().address)
		}
	}
}

func blockUntilCancelled(ctx context.Context) (*umbrav1.Task, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestSlowAttemptStillWinsAfterTheCallWentToAnotherServer(t *testing.T) {
	isResent := make(chan struct{})
	slow := &fakeServer{getTask: func(ctx context.Context) (*umbrav1.Task, error) {
		<-isResent
		return &umbrav1.Task{Cell: "slow"}, ctx.Err()
	}}
	c := connectTo(t, slow, &fakeServer{getTask: func(ctx context.Context) (*umbrav1.Task, error) {
		close(isResent)
		return blockUntilCancelled(ctx)
	}})
	response, err := c.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{})
	if response.GetTask().GetCell() != "slow" || slow.callCount.Load() != 1 {
		t.Errorf("response = %v, error = %v, after %d attempts on the slow server, expected its first answer", response, err, slow.callCount.Load())
	}
}

func TestAnswerEndsTheQuarantineOfALeader(t *testing.T) {
	pool := connectTo(t, answerWith(nil), answerWith(nil)).pool
	leader, follower := pool.endpoints[0], pool.endpoints[1]
	pool.recordFailure(leader)
	pool.recordAnswer(leader, nil)
	if pool.recordAnswer(follower, metadata.MD{LeaderTrailer: {leader.address}}); pool.preferred.Load() != leader {
		t.Errorf("preferred server = %s, expected the leader %s", pool.preferred.Load().address, leader.address)
	}
}

func TestRetriesAvoidTheServerThatHoldsASilentAttempt(t *testing.T) {
	silent, electing := &fakeServer{getTask: blockUntilCancelled}, &fakeServer{}
	electing.getTask = func(context.Context) (*umbrav1.Task, error) {
		if electing.callCount.Load() < 4 {
			return nil, status.Error(codes.Unavailable, "no leader")
		}
		return &umbrav1.Task{Cell: "elected"}, nil
	}
	response, err := connectTo(t, silent, electing).Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{})
	if response.GetTask().GetCell() != "elected" || silent.callCount.Load() > 1 {
		t.Errorf("response = %v, error = %v, after %d attempts on the silent server, expected the other's answer", response, err, silent.callCount.Load())
	}
}

func TestStalledCallsResendOnlyTrialsUntilOneIsAnswered(t *testing.T) {
	t.Parallel()
	const callCount = 2000
	var hasRecovered atomic.Bool
	server := newRecoveringServer(&hasRecovered)
	c := connectTo(t, server)
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error { return callGetTask(t.Context(), c) })
	}
	time.Sleep(stallTimeout)
	attemptCount := server.callCount.Load()
	hasRecovered.Store(true)

	trialCount := int64((time.Since(c.pool.epoch)-quarantinePeriod)/trialInterval) + 1
	if limit := callCount + maxResendCredits + trialCount; attemptCount > limit {
		t.Errorf("attemptCount = %d, expected at most %d", attemptCount, limit)
	}
	if err := calls.Wait(); err != nil {
		t.Errorf("error = %v, expected every call to succeed after the recovery", err)
	}
}

func newRecoveringServer(hasRecovered *atomic.Bool) *fakeServer {
	return &fakeServer{getTask: func(context.Context) (*umbrav1.Task, error) {
		if hasRecovered.Load() {
			return &umbrav1.Task{}, nil
		}
		return nil, status.Error(codes.Unavailable, "no quorum")
	}}
}

func TestCallsThatWaitForAnUnavailableShardAreBounded(t *testing.T) { checkStalledCalls(t, true) }

func TestEveryCallWaitsWhileNoShardAnswers(t *testing.T) { checkStalledCalls(t, false) }

func checkStalledCalls(t *testing.T, isOtherShardAnswering bool) {
	t.Parallel()
	const excessCount = 100
	var hasRecovered atomic.Bool
	c := connectTo(t, newRecoveringServer(&hasRecovered))
	setLeader := func(address string) {
		c.pool.replaceRoutes(&umbrav1.GetRoutesResponse{Slots: make([]uint32, slot.Count), Leaders: []string{address, ""}})
	}
	setLeader("")
	refusedCount := 0
	if isOtherShardAnswering {
		refusedCount = excessCount
		c.pool.lastShardAnswerAt.Store(int64(time.Hour))
	}
	errs := make(chan error, maxStalledCalls+excessCount)
	for range cap(errs) {
		go func() { errs <- callGetTask(t.Context(), c) }()
	}
	for len(errs) == 0 && c.pool.stalledCallCount.Load() < int64(cap(errs)) {
		time.Sleep(10 * time.Millisecond)
	}
	for index := range cap(errs) {
		if index == refusedCount {
			hasRecovered.Store(true)
			setLeader(c.pool.endpoints[0].address)
		}
		if err := <-errs; (err == nil) != (index >= refusedCount) {
			t.Fatalf("error of call %d = %v, expected the first %d to fail and the others to succeed", index, err, refusedCount)
		}
	}
	if c.pool.stalledCallCount.Load() != 0 {
		t.Error("a finished call still counts as stalled")
	}
	if c.pool.lastShardAnswerAt.Load() == 0 {
		t.Error("lastShardAnswerAt = 0, expected the time of the last answer")
	}
}

func TestFinalErrorIsNotRetried(t *testing.T) {
	refusing := answerWith(status.Error(codes.NotFound, "no such task"))
	if err := callGetTask(t.Context(), connectTo(t, refusing)); status.Code(err) != codes.NotFound {
		t.Errorf("error = %v, expected NotFound", err)
	}
}

func TestOverloadBacksOffAndIsReported(t *testing.T) {
	overloaded := answerWith(status.Error(codes.ResourceExhausted, "overloaded"))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	err := callGetTask(ctx, connectTo(t, overloaded))
	if count := overloaded.callCount.Load(); !IsRetryable(err) || count < 2 || count > 30 {
		t.Errorf("error = %v after %d attempts, expected a retryable error after 2 to 30", err, count)
	}
}

func TestLeaderHintIsFollowedUnlessTheLeaderJustFailed(t *testing.T) {
	leader := answerWith(nil)
	c := connectTo(t, &fakeServer{getTask: func(ctx context.Context) (*umbrav1.Task, error) {
		return &umbrav1.Task{}, grpc.SetTrailer(ctx, metadata.Pairs(LeaderTrailer, leader.address))
	}}, leader)
	if err := callGetTask(t.Context(), c); err != nil || c.pool.preferred.Load().address != leader.address {
		t.Fatalf("error = %v, preferred server = %s, expected the leader", err, c.pool.preferred.Load().address)
	}
	c.pool.recordFailure(c.pool.endpoints[1])
	if c.pool.recordAnswer(c.pool.endpoints[0], metadata.Pairs(LeaderTrailer, leader.address)); c.pool.preferred.Load().address == leader.address {
		t.Error("the client returned to a leader that had just failed")
	}
}

func TestSubmitManyRetriesOnlyRetryableResults(t *testing.T) {
	var seen sync.Map
	c := connectTo(t, &fakeServer{submitTask: func(request *umbrav1.SubmitTaskRequest) error {
		if _, isRetry := seen.LoadOrStore(request.RequestId, true); !isRetry && strings.HasSuffix(request.RequestId, "3") {
			return status.Error(codes.ResourceExhausted, "")
		} else if strings.HasSuffix(request.RequestId, "7") {
			return status.Error(codes.AlreadyExists, "")
		}
		return nil
	}})
	var requests []*umbrav1.SubmitTaskRequest
	for index := range 1000 {
		requests = append(requests, &umbrav1.SubmitTaskRequest{RequestId: strconv.Itoa(index)})
	}
	results, err := c.SubmitMany(t.Context(), requests)
	if err != nil {
		t.Fatal(err)
	}
	for index, result := range results {
		if index%10 == 7 && status.Code(result.Err) != codes.AlreadyExists || index%10 != 7 && result.Task.GetRequestId() != strconv.Itoa(index) {
			t.Fatalf("results[%d] = %+v", index, result)
		}
	}
}

func TestWaitShowsRevisionsInOrderAcrossBrokenAndExpiredWatches(t *testing.T) {
	const running, succeeded = umbrav1.TaskState_TASK_STATE_RUNNING, umbrav1.TaskState_TASK_STATE_SUCCEEDED
	var present atomic.Uint64
	present.Store(2)
	c := connectTo(t, &fakeServer{
		getTask: func(context.Context) (*umbrav1.Task, error) {
			return &umbrav1.Task{RequestId: "job", Revision: present.Load(), State: running}, nil
		},
		watch: func(cursor string, send func(uint64, umbrav1.TaskState)) error {
			switch {
			case cursor == "" && present.Load() == 2:
				send(1, running)
				send(2, running)
				send(3, running)
				return status.Error(codes.Unavailable, "stopping")
			case cursor == "3":
				present.Store(6)
				return status.Error(codes.OutOfRange, "expired")
			case cursor == "":
				send(5, running)
				send(7, succeeded)
				return nil
			}
			return status.Errorf(codes.Internal, "unexpected cursor %q", cursor)
		},
	})
	var revisions []uint64
	task, err := c.Wait(t.Context(), "", "job", func(task *umbrav1.Task) { revisions = append(revisions, task.Revision) })
	if expected := []uint64{2, 3, 6, 7}; err != nil || task.State != succeeded || !slices.Equal(revisions, expected) {
		t.Errorf("revisions = %v, error = %v, expected %v", revisions, err, expected)
	}
}

func TestWatchResumesAfterASilenceThatOutlastsTheRetryTimeout(t *testing.T) {
	c := connectTo(t, &fakeServer{watch: func(cursor string, send func(uint64, umbrav1.TaskState)) error {
		if cursor != "" {
			send(2, umbrav1.TaskState_TASK_STATE_SUCCEEDED)
			return nil
		}
		send(1, umbrav1.TaskState_TASK_STATE_RUNNING)
		time.Sleep(time.Second) // As while the client is suspended.
		return status.Error(codes.Unavailable, "the stream has ended meanwhile")
	}})
	c.retryTimeout = 500 * time.Millisecond

	for response, err := range c.Watch(t.Context(), &umbrav1.WatchTasksRequest{}) {
		if err != nil {
			t.Fatal(err)
		}
		if response.Cursor == "2" {
			break
		}
	}
}
