package recurrence

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

type modelTask struct {
	id                      uint64
	requestID               string
	spec                    *umbrav1.TaskSpec
	submittedAt, finishedAt time.Time
}

// modelShard is what a backup has of a shard.
type modelShard struct {
	sequence uint64
	settings map[string]*ledgerpb.Setting
	outcomes map[uint64]ledgerpb.Refusal
	// tasks has every task that this history has created, also after its expiry. taskIndexes has the last of each request ID.
	tasks       []modelTask
	taskIndexes map[string]int
	artifacts   []*ledgerpb.Object
	copiedAt    time.Time
}

// plantedFault breaks the model in a way that the checks must notice.
type plantedFault int

const (
	noPlantedFault plantedFault = iota
	ignoreRevisions
	hideRestores
	hideUnfinishedTasks
	forgetRequestIDs
)

// clusterModel stands for the shards. While isFaulty is set, it delays calls, and loses some of them or their responses.
type clusterModel struct {
	seed         uint64
	plantedFault plantedFault
	view         *directory.View
	selectShard  func(requestID string) uint32
	taskDuration time.Duration
	// retention and maxLiveTasks, which is for each shard, are unlimited if 0.
	retention    time.Duration
	maxLiveTasks int

	mutex     sync.Mutex
	isFaulty  bool
	shards    []*modelShard
	downUntil []time.Time
	// restoredAt is the time of the last restore, which lasts for 10 s.
	restoredAt time.Time
	// submittedRuns has the runs that have had a task in any history. conflictingIDs has the request IDs that came with two specs,
	// other than by a postponed start. committedStarts has the last start of each run that was stored before its first task.
	submittedRuns   map[string]bool
	conflictingIDs  []string
	committedStarts map[string]time.Time
	// isReadTime has the times, in Unix milliseconds, that reads of the clock have returned.
	isReadTime map[int64]bool
}

func newClusterModel(seed uint64, shardCount int) *clusterModel {
	model := &clusterModel{
		view:         &directory.View{Directory: directory.Directory{Directory: &directorypb.Directory{SealingKeys: [][]byte{seal.GenerateKey()}}}},
		selectShard:  func(requestID string) uint32 { return crc32.ChecksumIEEE([]byte(requestID)) >> 8 % uint32(shardCount) },
		taskDuration: time.Second, seed: seed, downUntil: make([]time.Time, shardCount), submittedRuns: map[string]bool{}, committedStarts: map[string]time.Time{}, isReadTime: map[int64]bool{},
	}
	for shard := range uint32(shardCount) {
		model.shards = append(model.shards, &modelShard{settings: map[string]*ledgerpb.Setting{}, outcomes: map[uint64]ledgerpb.Refusal{}, taskIndexes: map[string]int{}})
		model.view.ShardCount, model.view.ArtifactShards = shard+1, append(model.view.ArtifactShards, shard)
	}
	return model
}

// newSchedules returns the schedules as a server that has just started has them.
func (m *clusterModel) newSchedules() *Schedules {
	return &Schedules{
		Shards: shardclient.Client{Transport: m}, LoadView: func() *directory.View { return m.view }, SubmitRequests: m.submitRequests,
		PinArtifacts: func(context.Context, string, []string) error { return nil },
	}
}

func (s *modelShard) copy() *modelShard {
	return &modelShard{s.sequence, maps.Clone(s.settings), maps.Clone(s.outcomes), slices.Clone(s.tasks), maps.Clone(s.taskIndexes), slices.Clone(s.artifacts), time.Now()}
}

func (m *clusterModel) copyShard(shard uint32) *modelShard {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.shards[shard].copy()
}

// restoreShard returns shard to backup, whose unfinished tasks start again. The sequence jumps as in a real restore.
func (m *clusterModel) restoreShard(shard uint32, backup *modelShard) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	restored, now := backup.copy(), time.Now()
	for index, task := range restored.tasks {
		if task.finishedAt.After(backup.copiedAt) {
			restored.tasks[index].finishedAt = now.Add(m.taskDuration)
		}
	}
	transaction := &ledgerpb.Transaction{Sequence: uint64(now.UnixMicro()) << 4, Time: now.UnixMilli()}
	state := ledger.NewState()
	state.Load(&ledgerpb.Transaction{Sequence: backup.sequence})
	if state.RecordLostIDs(transaction); m.plantedFault != hideRestores {
		restored.settings[transaction.Settings[0].Key] = transaction.Settings[0]
	}
	restored.sequence, m.shards[shard], m.restoredAt = transaction.Sequence, restored, now
}

// runCall calls apply with the mutex, unless the call is lost. Its faults follow from its time, shard and name, so that the order of goroutines does not change a seed.
func (m *clusterModel) runCall(ctx context.Context, shard uint32, name string, apply func(*modelShard)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isLost, isResponseLost := false, false
	if m.isFaulty {
		random := rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, m.seed, time.Now().UnixNano(), shard, name))))
		// Most delays are short, and the longest lets a rival finish several runs.
		delay := time.Duration(random.Int64N(int64(5*time.Millisecond) << random.IntN(10)))
		isLost, isResponseLost = random.IntN(20) == 0, random.IntN(20) == 0
		m.mutex.Unlock()
		wait.Sleep(ctx, delay)
		m.mutex.Lock()
	}
	if isLost = isLost || ctx.Err() != nil || time.Now().Before(m.downUntil[shard]); !isLost {
		apply(m.shards[shard])
	}
	if isLost || isResponseLost {
		return status.Error(codes.Unavailable, "lost")
	}
	return nil
}

func (m *clusterModel) ExecuteBatch(ctx context.Context, shard uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	result, command := &ledgerpb.Result{}, commands[0]
	scheduleKey := newRecordStore(shardclient.Client{}).NewDeletion(&scheduleRecord{Key: testKey}).Key
	return []*ledgerpb.Result{result}, m.runCall(ctx, shard, "write", func(state *modelShard) {
		var isRecorded bool
		if result.Refusal, isRecorded = state.outcomes[command.TaskCall.GetId()]; isRecorded {
			return
		}
		writes := command.GetPutSettings().GetSettings()
		result.Refusal = command.GetRefuse()
		if m.plantedFault != ignoreRevisions && slices.ContainsFunc(writes, func(write *ledgerpb.Setting) bool { return write.Revision != state.settings[write.Key].GetRevision() }) {
			result.Refusal = ledgerpb.Refusal_REFUSAL_CONFLICT
		}
		if result.Refusal == ledgerpb.Refusal_REFUSAL_CONFLICT {
			return
		}
		if state.sequence++; command.TaskCall != nil {
			state.outcomes[command.TaskCall.Id] = result.Refusal
		}
		for _, write := range writes {
			if state.settings[write.Key] = (&ledgerpb.Setting{Key: write.Key, Value: write.Value, Revision: state.sequence}); len(write.Value) == 0 {
				delete(state.settings, write.Key)
			}
			record := &serverpb.ScheduleRecord{}
			if write.Key == scheduleKey && proto.Unmarshal(write.Value, record) == nil && record.PendingRun != nil && len(record.SubmittedTasks) == 0 {
				m.committedStarts[record.PendingRun.Id] = record.PendingRun.StartedAt.AsTime()
			}
		}
	})
}

func (m *clusterModel) Query(ctx context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	result := &shardpb.QueryResult{}
	if err := m.runCall(ctx, shard, fmt.Sprintf("%T %s", query.Kind, query.GetSettings()), func(state *modelShard) {
		result.Time, result.Sequence, result.Reconciling = time.Now().UnixMilli(), state.sequence, time.Since(m.restoredAt) < 10*time.Second
		switch kind := query.Kind.(type) {
		case *shardpb.Query_Policy:
			m.isReadTime[result.Time] = true
		case *shardpb.Query_Settings:
			result.Settings = state.listSettings(kind.Settings)
		case *shardpb.Query_Arrivals:
			result.Objects = slices.DeleteFunc(slices.Clone(state.artifacts), func(artifact *ledgerpb.Object) bool { return artifact.ArrivalSequence <= kind.Arrivals.Sequence })
		case *shardpb.Query_Tasks:
			for _, task := range state.listLiveTasks() {
				if strings.HasPrefix(task.requestID, kind.Tasks.RequestIdPrefix) && m.plantedFault != hideUnfinishedTasks {
					result.Tasks = append(result.Tasks, &ledgerpb.Task{Id: task.id, RequestId: task.requestID})
				}
			}
		case *shardpb.Query_Requests:
			for _, key := range kind.Requests.Keys {
				if task := m.findTask(state, key.RequestId); task != nil {
					result.Tasks = append(result.Tasks, &ledgerpb.Task{Id: task.id, RequestId: task.requestID})
				}
			}
		}
	}); err != nil {
		return nil, err
	}
	return result, nil
}

// listSettings returns the settings whose keys have prefix. It finds a whole key without a scan.
func (s *modelShard) listSettings(prefix string) (settings []*ledgerpb.Setting) {
	if setting := s.settings[prefix]; setting != nil {
		return []*ledgerpb.Setting{setting}
	}
	for key, setting := range s.settings {
		if strings.HasPrefix(key, prefix) {
			settings = append(settings, setting)
		}
	}
	slices.SortFunc(settings, func(a, b *ledgerpb.Setting) int { return cmp.Compare(a.Key, b.Key) })
	return settings
}

func (s *modelShard) listLiveTasks() []modelTask {
	now := time.Now()
	return slices.DeleteFunc(slices.Clone(s.tasks), func(task modelTask) bool { return !task.finishedAt.After(now) })
}

// findTask returns nil if the task does not exist, or has expired.
func (m *clusterModel) findTask(state *modelShard, requestID string) *modelTask {
	index, isFound := state.taskIndexes[requestID]
	if !isFound || m.plantedFault == forgetRequestIDs || m.retention > 0 && time.Since(state.tasks[index].finishedAt) > m.retention {
		return nil
	}
	return &state.tasks[index]
}

// differsByPostponedStart reports whether two specs of one task have the same fields but their deadlines, each of which counts
// from the committed start of the run, or from a read of the clock over maxStartDelay later.
func (m *clusterModel) differsByPostponedStart(first, second *umbrav1.TaskSpec) bool {
	hasValidStart := func(spec *umbrav1.TaskSpec) bool {
		start := spec.Deadline.AsTime().Add(-testDeadline)
		delay := start.Sub(m.committedStarts[spec.Labels[runLabel]])
		return delay == 0 || delay > maxStartDelay && m.isReadTime[start.UnixMilli()]
	}
	postponed := proto.CloneOf(first)
	postponed.Deadline = second.Deadline
	return proto.Equal(postponed, second) && hasValidStart(first) && hasValidStart(second)
}

func (m *clusterModel) submitRequests(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) (results []SubmitResult) {
	for _, request := range requests {
		result := SubmitResult{Shard: m.selectShard(request.RequestId)}
		err := m.runCall(ctx, result.Shard, request.RequestId, func(state *modelShard) {
			switch existing := m.findTask(state, request.RequestId); {
			case existing != nil && proto.Equal(existing.spec, request.Spec):
				result.TaskID = existing.id
			case existing != nil:
				if result.Err = status.Error(codes.AlreadyExists, "another spec"); !m.differsByPostponedStart(existing.spec, request.Spec) {
					m.conflictingIDs = append(m.conflictingIDs, request.RequestId)
				}
			case m.maxLiveTasks > 0 && len(state.listLiveTasks()) >= m.maxLiveTasks:
				result.Err = status.Error(codes.ResourceExhausted, "live_tasks")
			default:
				state.sequence++
				result.TaskID, state.taskIndexes[request.RequestId], m.submittedRuns[request.Spec.Labels[runLabel]] = state.sequence, len(state.tasks), true
				state.tasks = append(state.tasks, modelTask{state.sequence, request.RequestId, request.Spec, time.Now(), time.Now().Add(m.taskDuration)})
			}
		})
		result.Err = cmp.Or(err, result.Err)
		results = append(results, result)
	}
	return results
}
