package simulation

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/simulation/world"
)

const (
	clientHost        = "client"
	callTimeout       = time.Second
	approvalThreshold = 700_000
)

// request is one task, as its tenant sees it.
type request struct {
	key         *ledgerpb.TaskKey
	spec        *ledgerpb.Spec
	home, owner *ledgerChecker
}

// openCall is a command without an answer.
type openCall struct {
	command   *ledgerpb.Command
	startedAt time.Duration
}

// execute sends a command to a shard until it has an answer. An attempt that has
// timed out may still arrive, after any number of later commands.
func (w *fleetWorkload) execute(from string, shard *ledgerChecker, command *ledgerpb.Command, onResult func(*ledgerpb.Result)) {
	isAnswered := false
	call := &openCall{command, w.Now()}
	w.openCalls = append(w.openCalls, call)
	var attempt func()
	attempt = func() {
		if isAnswered {
			return
		}
		target := w.leaderHints[shard.id]
		if target == nil {
			target = world.DrawOne(w.World, w.servers...)
		}
		w.leaderHints[shard.id] = nil
		w.callServer(from, target, shard, command, func(result *ledgerpb.Result, leader string) {
			if leader != "" {
				w.leaderHints[shard.id] = w.findServer(leader)
			}
			if result != nil && !isAnswered {
				isAnswered = true
				w.openCalls = slices.DeleteFunc(w.openCalls, func(other *openCall) bool { return other == call })
				onResult(result)
			}
		})
		w.Schedule(w.DrawDuration(callTimeout/10, callTimeout), attempt)
	}
	attempt()
}

func (w *fleetWorkload) drawSpec() *ledgerpb.Spec {
	power := world.DrawOne[int64](w.World, 50_000, 200_000, 450_000, 800_000)
	duration := w.DrawDuration(200*time.Millisecond, 8*time.Second)
	spec := &ledgerpb.Spec{
		Power:              power,
		MinPower:           power / world.DrawOne[int64](w.World, 1, 2),
		Heat:               power * 9 / 10,
		Duration:           duration.Milliseconds(),
		MaxDuration:        duration.Milliseconds(),
		Deadline:           w.getTrueTime().Add(duration + w.DrawDuration(0, 20*time.Second)).UnixMilli(),
		Priority:           world.DrawOne(w.World, umbrav1.Priority_PRIORITY_BATCH, umbrav1.Priority_PRIORITY_STANDARD, umbrav1.Priority_PRIORITY_CRITICAL),
		StateBytes:         world.DrawOne[int64](w.World, 0, 1_000_000, 1_000_000, 50_000_000),
		DirtyMillionths:    100_000,
		CheckpointInterval: world.DrawOne[int64](w.World, 0, 1_000, 1_000, 2_000),
		MaxAttempts:        1,
		ForbidSuspension:   w.DrawPercent(10),
	}
	if w.DrawPercent(30) {
		spec.Exec, spec.MaxAttempts = &umbrav1.ExecJob{Command: []string{"job"}}, 2
		spec.MaxDuration *= world.DrawOne[int64](w.World, 1, 2)
	}
	return spec
}

// submitRequest creates a task, and schedules later calls about it in random order.
func (w *fleetWorkload) submitRequest() {
	key := &ledgerpb.TaskKey{Tenant: world.DrawOne(w.World, "a", "b", "c"), RequestId: fmt.Sprint("r", w.requestCount)}
	w.requestCount++
	r := &request{key: key, spec: w.drawSpec(), home: world.DrawOne(w.World, w.shards...)}
	r.owner = r.home
	if w.DrawPercent(25) {
		pinned := world.DrawOne(w.World, w.cells...)
		r.spec.Platforms, r.owner = []string{pinned.platform}, pinned.shard
	}
	w.submit(r)
	scheduleCall := func(percent int, call func()) {
		for w.DrawPercent(percent) {
			w.Schedule(w.DrawDuration(0, 10*time.Second), call)
		}
	}
	scheduleCall(30, func() { w.submit(r) })
	scheduleCall(10, func() {
		w.callAboutTask(r, r.owner, &ledgerpb.Command{Kind: &ledgerpb.Command_Cancel{Cancel: key}}, nil)
	})
	scheduleCall(30, func() {
		w.callAboutTask(r, r.owner, &ledgerpb.Command{Kind: &ledgerpb.Command_Explain{Explain: key}}, nil)
	})
	scheduleCall(60, func() { w.readTask(key, r.owner) })
	if r.spec.Power > approvalThreshold {
		scheduleCall(60, func() {
			approval := &ledgerpb.ApproveCommand{Key: key, Approved: w.DrawPercent(80)}
			w.callAboutTask(r, r.owner, &ledgerpb.Command{Kind: &ledgerpb.Command_Approve{Approve: approval}}, nil)
		})
	}
}

// submit asks the home shard and, if that commits a pointer, the owner.
func (w *fleetWorkload) submit(r *request) {
	newCommand := func(forwardTo *uint32) *ledgerpb.Command {
		submission := &ledgerpb.SubmitCommand{Tenant: r.key.Tenant, RequestId: r.key.RequestId, Spec: proto.CloneOf(r.spec), ForwardTo: forwardTo}
		return &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: submission}}
	}
	requireDecision := func(result *ledgerpb.Result) {
		if w.counters["submissions acknowledged"]++; result.Task.GetDecision() == nil {
			w.Failf("P1: the submission of %s was answered without a decision: %v", r.key.RequestId, result)
		}
	}
	if r.home == r.owner {
		w.callAboutTask(r, r.home, newCommand(nil), requireDecision)
		return
	}
	w.callAboutTask(r, r.home, newCommand(new(uint32(r.owner.id))), func(pointer *ledgerpb.Result) {
		if pointer.Task.GetStatus() != ledgerpb.Status_STATUS_FORWARDED || pointer.Task.OwnerShard != uint32(r.owner.id) {
			w.Failf("P1: the home shard of %s answered %v, expected a pointer to shard %d", r.key.RequestId, pointer, r.owner.id)
		}
		w.callAboutTask(r, r.owner, newCommand(nil), requireDecision)
	})
}

// callAboutTask executes a command, and checks that its answer is committed and no
// older than what had been committed when the call began. onResult may be nil.
func (w *fleetWorkload) callAboutTask(r *request, shard *ledgerChecker, command *ledgerpb.Command, onResult func(*ledgerpb.Result)) {
	minRevision := shard.findTask(r.key.RequestId).GetRevision()
	w.execute(clientHost, shard, command, func(result *ledgerpb.Result) {
		isStale := result.Refusal == ledgerpb.Refusal_REFUSAL_NOT_FOUND && minRevision > 0 || result.Task != nil && result.Task.Revision < minRevision
		if isStale {
			w.Failf("P1, P5: {%v} was answered with {%v}, although revision %d had been committed", command, result, minRevision)
		}
		if result.Task != nil && command.GetExplain() == nil {
			shard.checkCommitted("an answer", result.Task)
		}
		if onResult != nil {
			onResult(result)
		}
	})
}
