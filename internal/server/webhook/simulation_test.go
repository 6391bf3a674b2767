package webhook

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

var (
	seedCount = flag.Uint64("seeds", 20, "number of seeds of the simulation")
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the simulation")
)

const (
	simulatedOrigin = "http://receiver.invalid"
	shardCount      = 2
	rivalCount      = 2
	pageSize        = 3
)

// plantedFault breaks the model in a way that the checks must notice.
type plantedFault int

const (
	noPlantedFault plantedFault = iota
	hideExpiryOfFeed
	reverseFeed
)

// modelShard is what a backup has of a shard.
type modelShard struct {
	sequence uint64
	settings map[string]*ledgerpb.Setting
	// transactions has one for each end of a task in this history. The feed has only those after feedStart.
	transactions []*ledgerpb.Transaction
	feedStart    uint64
}

func (s modelShard) copy() modelShard {
	return modelShard{s.sequence, maps.Clone(s.settings), slices.Clone(s.transactions), s.feedStart}
}

// listRecords returns the final records of each task, in order of id.
func (s modelShard) listRecords() (records [][]*ledgerpb.Task) {
	for _, transaction := range s.transactions {
		if task := transaction.Tasks[0]; task.RequeueCount == 0 {
			records = append(records, []*ledgerpb.Task{task})
		} else {
			index := slices.IndexFunc(records, func(earlier []*ledgerpb.Task) bool { return earlier[0].Id == task.Id })
			records[index] = append(records[index], task)
		}
	}
	return records
}

// simulation runs one webhook on rival leaders. It stands for the shards and the receiver, which delay and lose calls while isFaulty is set.
type simulation struct {
	plantedFault plantedFault
	isFaulty     atomic.Bool
	connections  chan net.Conn
	seed         uint64

	mutex  sync.Mutex
	shards [shardCount]modelShard
	// deliveries has each event that the receiver has accepted, in order. eventIDs has the values of its header webhook-id.
	deliveries []string
	eventIDs   map[string][]string
}

// runCall calls apply with the mutex, unless the call is lost. Its faults follow from its time and its name.
func (s *simulation) runCall(ctx context.Context, name uint64, apply func()) error {
	isLost, isResponseLost := false, false
	if s.isFaulty.Load() {
		random := rand.New(rand.NewPCG(s.seed<<32+name, uint64(time.Now().UnixNano())))
		wait.Sleep(ctx, time.Duration(random.Int64N(int64(5*time.Millisecond)<<random.IntN(10))))
		isLost, isResponseLost = random.IntN(10) == 0, random.IntN(10) == 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isLost = isLost || ctx.Err() != nil; !isLost {
		apply()
	}
	if isLost || isResponseLost {
		return status.Error(codes.Unavailable, "lost")
	}
	return nil
}

func (s *simulation) ExecuteBatch(ctx context.Context, _ uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	result, writes, state := &ledgerpb.Result{}, commands[0].GetPutSettings().GetSettings(), &s.shards[0]
	return []*ledgerpb.Result{result}, s.runCall(ctx, 0, func() {
		if slices.ContainsFunc(writes, func(write *ledgerpb.Setting) bool { return write.Revision != state.settings[write.Key].GetRevision() }) {
			result.Refusal = ledgerpb.Refusal_REFUSAL_CONFLICT
			return
		}
		state.sequence++
		for _, write := range writes {
			state.settings[write.Key] = &ledgerpb.Setting{Key: write.Key, Value: write.Value, Revision: state.sequence}
		}
	})
}

func (s *simulation) Query(ctx context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	result, state := &shardpb.QueryResult{Policy: &ledgerpb.Policy{WebhookOrigins: []string{simulatedOrigin}}}, &s.shards[shard]
	if err := s.runCall(ctx, 1+uint64(shard), func() {
		result.Time, result.Sequence = time.Now().UnixMilli(), state.sequence
		switch kind := query.Kind.(type) {
		case *shardpb.Query_Settings:
			for key, setting := range state.settings {
				if strings.HasPrefix(key, kind.Settings) {
					result.Settings = append(result.Settings, setting)
				}
			}
		case *shardpb.Query_Tasks:
			firstID, _ := strconv.ParseUint(string(query.PageToken), 10, 64)
			for _, records := range state.listRecords() {
				if task := records[len(records)-1]; task.Id >= firstID && len(result.Tasks) < pageSize {
					result.Tasks, result.NextPageToken = append(result.Tasks, task), fmt.Append(nil, task.Id+1)
				}
			}
		case *shardpb.Query_ReplacedTasks:
			for _, records := range state.listRecords() {
				if records[0].Id == kind.ReplacedTasks {
					result.Tasks = records[:len(records)-1]
				}
			}
		}
	}); err != nil {
		return nil, err
	}
	return result, nil
}

func (s *simulation) watchShard(ctx context.Context, shard uint32, request *shardpb.WatchRequest, deliver func(*shardpb.WatchResult) error) error {
	for after, state := request.After, &s.shards[shard]; wait.Sleep(ctx, time.Second); {
		result, isExpired := &shardpb.WatchResult{}, false
		if err := s.runCall(ctx, 10+uint64(shard), func() {
			result.Sequence, isExpired = state.sequence, after < state.feedStart && s.plantedFault != hideExpiryOfFeed
			result.Transactions = slices.DeleteFunc(slices.Clone(state.transactions), func(transaction *ledgerpb.Transaction) bool {
				return transaction.Sequence <= max(after, state.feedStart)
			})
		}); err != nil {
			return err
		} else if isExpired {
			return status.Error(codes.OutOfRange, "the cursor has expired")
		}
		if s.plantedFault == reverseFeed {
			slices.Reverse(result.Transactions)
		}
		if err := deliver(result); err != nil {
			return err
		}
		after = result.Sequence
	}
	return ctx.Err()
}

func describeEvent(requestID string, finishedAt int64) string {
	return fmt.Sprint(requestID, " at ", finishedAt)
}

func (s *simulation) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	event := &umbrav1.WebhookEvent{}
	if body, err := io.ReadAll(request.Body); err != nil || protojson.Unmarshal(body, event) != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	name := describeEvent(event.Data.RequestId, event.Timestamp.AsTime().UnixMilli())
	if s.runCall(request.Context(), uint64(event.Timestamp.Nanos), func() {
		s.deliveries, s.eventIDs[name] = append(s.deliveries, name), append(s.eventIDs[name], request.Header.Get(standardwebhooks.HeaderWebhookID))
	}) != nil {
		writer.Header().Set("Retry-After", fmt.Sprint(time.Now().Unix()%10))
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

// Accept, Close and Addr make the simulation the receiver's net.Listener.
func (s *simulation) Accept() (net.Conn, error) {
	if connection, isOpen := <-s.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (s *simulation) Close() error   { close(s.connections); return nil }
func (s *simulation) Addr() net.Addr { return &net.TCPAddr{} }

func (s *simulation) dialReceiver(context.Context, string, string) (net.Conn, error) {
	connection, accepted := net.Pipe()
	s.connections <- accepted
	return connection, nil
}

// finishTask ends a new task, or the one with taskIndex after a requeue.
func (s *simulation) finishTask(shard, taskIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, now := &s.shards[shard], time.Now().UnixMilli()
	state.sequence++
	task := &ledgerpb.Task{Id: state.sequence, Status: ledgerpb.Status_STATUS_FAILED, FinishedAt: now, Spec: &ledgerpb.Spec{}, Decision: &ledgerpb.Decision{}}
	if records := state.listRecords(); taskIndex < len(records) {
		requeued := records[len(records)-1-taskIndex]
		task.Id, task.RequeueCount = requeued[0].Id, uint32(len(requeued))
	}
	task.RequestId = fmt.Sprint(shard, "-", task.Id)
	state.transactions = append(state.transactions, &ledgerpb.Transaction{Sequence: state.sequence, Time: now, Tasks: []*ledgerpb.Task{task}})
}

func (s *simulation) runFaults(t *testing.T) {
	view := &directory.View{Directory: directory.Directory{Directory: &directorypb.Directory{SealingKeys: [][]byte{seal.GenerateKey()}}}, ShardCount: shardCount}
	webhooks := &Webhooks{
		Shards: shardclient.Client{Transport: s}, LoadView: func() *directory.View { return view }, WatchShard: s.watchShard, Dial: s.dialReceiver, Logger: slog.New(slog.DiscardHandler),
	}
	receiver := &http.Server{Handler: s}
	go func() { _ = receiver.Serve(s) }()
	defer receiver.Close()
	require.Value(webhooks.CreateWebhook(t.Context(), tenantstore.Call{}, tenantstore.Key{Tenant: "a", Name: "alerts"}, &umbrav1.Webhook{Url: simulatedOrigin}))

	choices, backups := rand.New(rand.NewPCG(s.seed, 0)), [shardCount]modelShard{s.shards[0].copy(), s.shards[1].copy()}
	var leaders sync.WaitGroup
	stopLeaders := slices.Repeat([]func(){func() {}}, rivalCount)
	restartLeader := func(index int) {
		stopLeaders[index]()
		ctx, cancel := context.WithCancel(t.Context())
		stopLeaders[index] = cancel
		leaders.Go(func() { webhooks.DeliverEvents(ctx, func() bool { return true }) })
	}
	s.isFaulty.Store(true)
	for range 100 {
		time.Sleep(time.Millisecond + time.Duration(choices.Int64N(int64(2*time.Second))))
		shard := choices.IntN(shardCount)
		s.finishTask(shard, choices.IntN(2)*1000+choices.IntN(2))
		s.mutex.Lock()
		switch state := &s.shards[shard]; choices.IntN(20) {
		case 0, 1:
			restartLeader(choices.IntN(rivalCount))
		case 2:
			state.feedStart = state.sequence
		case 3, 4:
			backups[shard] = state.copy()
		case 5:
			*state = backups[shard].copy()
			state.sequence = uint64(time.Now().UnixMicro())
			state.feedStart = state.sequence
			for index := range rivalCount * (1 - shard) { // A restore needs the shard's servers stopped.
				restartLeader(index)
			}
		}
		s.mutex.Unlock()
	}
	s.isFaulty.Store(false)
	restartLeader(0)
	time.Sleep(30 * time.Second)
	for _, stopLeader := range stopLeaders {
		stopLeader()
	}
	leaders.Wait()
	synctest.Wait()
}

// checkDeliveries requires each end of a task in the surviving history to arrive after its predecessor, with one ID.
func (s *simulation) checkDeliveries() (violations []string) {
	for _, state := range s.shards {
		for _, records := range state.listRecords() {
			previousIndex := -1
			for _, task := range records {
				name := describeEvent(task.RequestId, task.FinishedAt)
				switch index := slices.Index(s.deliveries, name); {
				case index < 0:
					violations = append(violations, "lost event: "+name)
				case index < previousIndex:
					violations = append(violations, "wrong order: "+name)
				case len(slices.Compact(s.eventIDs[name])) > 1:
					violations = append(violations, "several IDs: "+name)
				default:
					previousIndex = index
				}
			}
		}
	}
	return violations
}

func simulateWebhook(t *testing.T, seed uint64, fault plantedFault) (violations []string) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{plantedFault: fault, seed: seed, connections: make(chan net.Conn), eventIDs: map[string][]string{}}
		s.shards[0].settings = map[string]*ledgerpb.Setting{}
		s.runFaults(t)
		violations = s.checkDeliveries()
	})
	return violations
}

func TestEachEventArrivesInOrderThroughFailoversAndRestores(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if violations := simulateWebhook(t, seed, noPlantedFault); len(violations) > 0 {
			t.Errorf("seed %d: %v", seed, violations)
		}
	}
}

func TestSimulationFindsPlantedFaults(t *testing.T) {
	for fault, expected := range map[plantedFault]string{hideExpiryOfFeed: "lost event", reverseFeed: "wrong order"} {
		isFound := false
		for seed := uint64(0); seed < 100 && !isFound; seed++ {
			isFound = slices.ContainsFunc(simulateWebhook(t, seed, fault), func(violation string) bool { return strings.HasPrefix(violation, expected) })
		}
		if !isFound {
			t.Errorf("no seed reports %q with the planted fault %d", expected, fault)
		}
	}
}
