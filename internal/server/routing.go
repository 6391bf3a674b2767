package server

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	probeInterval = 250 * time.Millisecond
	// maxPressure is the pressure of a shard that starts no new task at once.
	maxPressure = 1 << 16
	// pressureWindow is the number of decisions that a shard's pressure averages.
	pressureWindow = 32
	// overflowMargin is the least difference in pressure that is worth a second commit.
	overflowMargin = maxPressure / 16
	// lowPressure marks a shard that starts most tasks, or has had too few to
	// tell. It is worth a try whatever the home's pressure, which at a low request
	// rate says little.
	lowPressure = maxPressure / 4
	// maxDeadlineExtension is by how much a task's deadline may exceed its pointer's.
	// The store keeps a pointer for longer than that beyond its deadline.
	maxDeadlineExtension = 24 * time.Hour
)

// shardHealth is what this server has observed of a shard.
type shardHealth struct {
	isProbing atomic.Bool
	// isAvailable is the result of the last probe.
	isAvailable atomic.Bool
	// hasSchedulableCell is false for a new shard until its agents connect. Such a shard gets no overflow.
	hasSchedulableCell atomic.Bool
	// pressure is a moving average of the first decisions that did not start
	// their task, scaled to maxPressure. It needs no reports between shards.
	// Each probe lowers it a little, so that an avoided shard is tried again.
	pressure atomic.Int64
}

func (h *shardHealth) recordDecision(decision *ledgerpb.Decision) {
	if decision.GetVersion() != 1 || decision.Outcome == umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL {
		return
	}
	if ledger.IsAccepting(decision.Outcome) {
		h.recordSample(0)
	} else {
		h.recordSample(maxPressure)
	}
}

// recordSample may lose a concurrent update, which an estimate tolerates.
func (h *shardHealth) recordSample(sample int64) {
	pressure := h.pressure.Load()
	if step := (sample - pressure) / pressureWindow; step != 0 {
		h.pressure.Store(pressure + step)
	}
}

// probeShards reads each shard's clock. A shard that does not answer delays no other.
func (s *Server) probeShards(ctx context.Context) {
	for shard := range s.loadView().shardCount {
		health := &s.shardHealth[shard]
		if !health.isProbing.CompareAndSwap(false, true) {
			continue
		}
		s.loops.Go(func() {
			defer health.isProbing.Store(false)
			ctx, cancel := context.WithTimeout(ctx, peerTimeout)
			defer cancel()
			result, err := s.query(ctx, shard, &shardpb.Query{})
			if health.isAvailable.Store(err == nil); err == nil {
				s.recordLedgerTime(result.Time)
				health.hasSchedulableCell.Store(result.HasSchedulableCell)
				health.pressure.Add(-health.pressure.Load() / 64)
			}
		})
	}
}

// routeSubmission sets the shard to which home forwards submit or may overflow
// it. A stale view can only cost a worse placement: the home commits one
// pointer, and every retry follows that one.
func (s *Server) routeSubmission(current *view, submit *ledgerpb.SubmitCommand, home uint32) {
	submit.SlotTableVersion = current.SlotTableVersion
	if current.shardCount == 1 {
		return
	}
	submit.MayHaveOtherOwner = true
	eligible := current.listEligibleShards(submit.Spec)
	if len(eligible) == 0 {
		return
	}
	other, isAvailable := s.selectShard(eligible, home)
	if !slices.Contains(eligible, home) {
		submit.ForwardTo = new(other)
	} else if health := &s.shardHealth[other]; isAvailable && health.hasSchedulableCell.Load() &&
		health.pressure.Load() <= max(lowPressure, s.shardHealth[home].pressure.Load()-overflowMargin) {
		submit.OverflowTo = new(other)
	}
}

// selectShard returns the less pressed of two available shards drawn at random,
// which keeps the servers from all choosing the same one. If none is available
// but those in excluded, it returns the first and false.
func (s *Server) selectShard(shards []uint32, excluded ...uint32) (selected uint32, isAvailable bool) {
	selected = shards[0]
	for range 2 {
		start := rand.IntN(len(shards))
		for offset := range shards {
			shard := shards[(start+offset)%len(shards)]
			if health := &s.shardHealth[shard]; health.isAvailable.Load() && !slices.Contains(excluded, shard) {
				if !isAvailable || health.pressure.Load() < s.shardHealth[selected].pressure.Load() {
					selected, isAvailable = shard, true
				}
				break
			}
		}
	}
	return selected, isAvailable
}

// listEligibleShards returns the shards that own a platform that spec allows.
// It narrows them to storageShards if the job has data, and then to the owners
// of preferred cells, unless that leaves none. The result must not be modified.
func (v *view) listEligibleShards(spec *ledgerpb.Spec) []uint32 {
	shards := v.populatedShards
	if len(spec.Platforms) > 0 {
		shards = v.listOwners(spec.Platforms)
	}
	if ledger.NeedsObject(spec) && len(v.storageShards) < len(v.populatedShards) {
		shards = narrowShards(shards, v.storageShards)
	}
	if len(spec.Cells) > 0 {
		platforms := make([]string, len(spec.Cells))
		for index, cell := range spec.Cells {
			platforms[index] = guessPlatform(cell)
		}
		shards = narrowShards(shards, v.listOwners(platforms))
	}
	return shards
}

func (v *view) listOwners(platforms []string) (shards []uint32) {
	for _, platform := range platforms {
		if shard, isKnown := v.Platforms[platform]; isKnown {
			shards = append(shards, shard)
		}
	}
	return shards
}

// narrowShards returns those of shards that are in preferred, or all of them if none is.
func narrowShards(shards, preferred []uint32) []uint32 {
	if narrowed := slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool { return !slices.Contains(preferred, shard) }); len(narrowed) > 0 {
		return narrowed
	}
	return shards
}

// guessPlatform returns "p3" for "p3-c7". Cells need not follow that convention, so the result is only a hint.
func guessPlatform(cell string) string { return cell[:max(0, strings.LastIndexByte(cell, '-'))] }

func isPointer(task *ledgerpb.Task) bool { return task.GetStatus() == ledgerpb.Status_STATUS_FORWARDED }

// resolveConflict returns the pointer to follow although shard refused submit
// for its spec, or else an error. A failure may leave a pointer whose task was
// never decided, and reads say that such a task does not exist. So only the
// owner may say that the request ID is taken, and it accepts the first spec to
// reach it. A read never completes the old submission: it cannot tell one that
// was interrupted from one that finished and has expired.
func (s *Server) resolveConflict(ctx context.Context, shard uint32, submit *ledgerpb.SubmitCommand, conflict error) (*ledgerpb.Task, error) {
	current := s.loadView()
	if current.shardCount == 1 {
		return nil, conflict
	}
	query := &shardpb.Query{Kind: &shardpb.Query_Task{Task: &ledgerpb.TaskKey{Tenant: submit.Tenant, RequestId: submit.RequestId}}}
	atHome, err := s.query(ctx, shard, query)
	if err != nil || !hasPointer(atHome) {
		return nil, cmp.Or(err, conflict)
	}
	pointer := atHome.Tasks[0]
	if slices.Contains(current.listEligibleShards(submit.Spec), pointer.OwnerShard) && submit.Spec.Deadline <= pointer.Spec.Deadline+maxDeadlineExtension.Milliseconds() {
		return pointer, nil
	}
	atOwner, err := s.query(ctx, pointer.OwnerShard, query)
	if err == nil && (len(atOwner.Tasks) == 0 || hasPointer(atOwner)) {
		err = status.Errorf(codes.FailedPrecondition, "an interrupted or expired submission tied request_id=%q to shard %d, which cannot take this spec; use another request_id",
			submit.RequestId, pointer.OwnerShard)
	}
	return pointer, err
}

// executeOnTask runs command on the shard that owns the task. The task's home records a call
// that found no task, so that a delayed attempt of it cannot change a task that is submitted later.
func (s *Server) executeOnTask(ctx context.Context, key *ledgerpb.TaskKey, command *ledgerpb.Command) (*ledgerpb.Result, error) {
	_, owner, err := s.queryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	call, home := newTaskCall(ctx, key), s.loadView().FindHomes(key.Tenant, key.RequestId).Current
	executeRefusal := func(refusal ledgerpb.Refusal) error {
		_, err := s.execute(ctx, home, &ledgerpb.Command{TaskCall: call, Kind: &ledgerpb.Command_Refuse{Refuse: refusal}})
		return err
	}
	switch {
	case call != nil && status.Code(err) == codes.NotFound:
		if recordErr := executeRefusal(ledgerpb.Refusal_REFUSAL_NOT_FOUND); status.Code(recordErr) != codes.NotFound {
			err = recordErr
		}
	case call != nil && err == nil && owner != home:
		err = executeRefusal(ledgerpb.Refusal_REFUSAL_NONE)
	}
	if err != nil {
		return nil, err
	}
	command.TaskCall = call
	return s.execute(ctx, owner, command)
}

// queryTask runs query on the shard that owns the task, and returns that shard. The result has the task.
func (s *Server) queryTask(ctx context.Context, key *ledgerpb.TaskKey, query *shardpb.Query) (*shardpb.QueryResult, uint32, error) {
	result, shard, err := s.queryHome(ctx, key, query)
	if result.GetReconciling() && len(result.Tasks) == 0 {
		if err = s.searchShards(ctx, s.loadView(), &shardpb.TaskKeys{Keys: []*ledgerpb.TaskKey{key}}); err == nil {
			result, shard, err = s.queryHome(ctx, key, query)
		}
	}
	if hasPointer(result) {
		shard = result.Tasks[0].OwnerShard
		if result, err = s.query(ctx, shard, query); hasPointer(result) {
			// The owner has not got the task.
			result.Tasks = nil
		}
	}
	if err == nil && len(result.Tasks) == 0 {
		err = status.Errorf(codes.NotFound, "tenant %q has no task %q", key.Tenant, key.RequestId)
	}
	return result, shard, err
}

func hasPointer(result *shardpb.QueryResult) bool {
	return len(result.GetTasks()) > 0 && isPointer(result.Tasks[0])
}

// queryHome runs query on the home shard of key, and returns that shard.
func (s *Server) queryHome(ctx context.Context, key *ledgerpb.TaskKey, query *shardpb.Query) (*shardpb.QueryResult, uint32, error) {
	for {
		current := s.loadView()
		homes := current.FindHomes(key.Tenant, key.RequestId)
		if homes.IsMoving() {
			if err := s.importRequests(ctx, current, homes.Previous, []*ledgerpb.TaskKey{key}); err != nil {
				return nil, 0, err
			}
		}
		result, err := s.query(ctx, homes.Current, query)
		if err != nil || result.SlotFence <= current.SlotTableVersion {
			return result, homes.Current, err
		}
		if err := s.refreshSlotTable(ctx, current.SlotTableVersion); err != nil {
			return nil, 0, err
		}
	}
}

func (s *taskService) GetRoutes(ctx context.Context, _ *umbrav1.GetRoutesRequest) (*umbrav1.GetRoutesResponse, error) {
	current := s.loadView()
	routes := &umbrav1.GetRoutesResponse{Slots: current.Slots, Tenant: getCaller(ctx).claims.Tenant}
	for shard := range current.shardCount {
		routes.Leaders = append(routes.Leaders, current.FindServer(s.router.FindLeader(shard)).GetAddress())
	}
	return routes, nil
}

// newRoutingHint returns the trailer that lets a client avoid forwarding, or nil
// if this server leads the home shard or knows no leader of it.
func (s *Server) newRoutingHint(home uint32) metadata.MD {
	current := s.loadView()
	switch leader := current.FindServer(s.router.FindLeader(home)); {
	case leader == nil || leader.Name == s.name:
		return nil
	case current.shardCount == 1:
		return metadata.MD{client.LeaderTrailer: {leader.Address}}
	default:
		return metadata.MD{client.ForwardedTrailer: {leader.Address}}
	}
}
