package simulation

import (
	"fmt"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	clientHost        = "client"
	callTimeout       = time.Second
	approvalThreshold = 700_000
)

// request is one task, as its tenant sees it.
type request struct {
	key *ledgerpb.TaskKey
	// spec is nil until the first submission.
	spec           *ledgerpb.Spec
	isAcknowledged bool
	// dependencies are those of a stage. isLost is set from a restore that lacks the acknowledged request until it is submitted again.
	dependencies []*request
	isLost       bool
}

// openCall is a call without an answer.
type openCall struct {
	// subject describes the call.
	subject   any
	startedAt time.Duration
}

// beginCall returns the function that ends the call, which reports whether it was still open.
func (w *fleetWorkload) beginCall(subject any) (call *openCall, end func() bool) {
	call = &openCall{subject, w.Now()}
	w.openCalls = append(w.openCalls, call)
	return call, func() bool {
		index := slices.Index(w.openCalls, call)
		if index >= 0 {
			w.openCalls = slices.Delete(w.openCalls, index, index+1)
		}
		return index >= 0
	}
}

// retryLater is a client's retry after a retryable error.
func (w *fleetWorkload) retryLater(description string, retry func()) {
	w.callLater(description, w.DrawDuration(0, 3*callTimeout), retry)
}

// callLater runs call after delay. The run does not end before then.
func (w *fleetWorkload) callLater(description string, delay time.Duration, call func()) {
	_, end := w.beginCall(description)
	w.Schedule(delay, func() {
		end()
		call()
	})
}

// repeatUntilEnded makes attempts until one calls end. An attempt that has timed out may
// still arrive, after any number of later ones.
func (w *fleetWorkload) repeatUntilEnded(subject any, attempt func(end func() bool)) {
	call, end := w.beginCall(subject)
	var repeat func()
	repeat = func() {
		if slices.Contains(w.openCalls, call) {
			attempt(end)
			w.Schedule(w.DrawDuration(callTimeout/10, callTimeout), repeat)
		}
	}
	repeat()
}

// execute sends a command to a shard until it has an answer.
func (w *fleetWorkload) execute(from string, shard *ledgerChecker, command *ledgerpb.Command, onResult func(*ledgerpb.Result)) {
	w.repeatUntilEnded(command, func(end func() bool) {
		target := w.leaderHints[shard.id]
		if target == nil {
			target = world.DrawOne(w.World, w.servers...)
		}
		w.leaderHints[shard.id] = nil
		w.callServer(from, target, shard, command, func(result *ledgerpb.Result, leader string) {
			if leader != "" {
				w.leaderHints[shard.id] = w.findServer(leader)
			}
			if result != nil && end() {
				onResult(result)
			}
		})
	})
}

// query reads the records of requests on any replica, until it has an answer, and checks that the read is linearizable.
func (w *fleetWorkload) query(shard *ledgerChecker, requests []*request, onResult func(queryResult)) {
	minRevisions, restoreCount := make([]uint64, len(requests)), shard.restoreCount
	for index, r := range requests {
		minRevisions[index] = shard.findTask(r.key.RequestId).GetRevision()
	}
	w.repeatUntilEnded("a read", func(end func() bool) {
		w.readServer(world.DrawOne(w.World, w.servers...), shard, requests, func(result queryResult) {
			for index, task := range result.tasks {
				if w.counters["task reads"]++; task.GetRevision() < minRevisions[index] && shard.restoreCount == restoreCount {
					w.Failf("P1, P5: a read of %s was answered with {%v} after revision %d had been committed", requests[index].key.RequestId, task, minRevisions[index])
				}
			}
			if end() {
				onResult(result)
			}
		})
	})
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
		StateBytes:         world.DrawOne[int64](w.World, 0, 1_000_000, 1_000_000, 50_000_000, 50_000_000, 150_000_000),
		DirtyMillionths:    100_000,
		CheckpointInterval: world.DrawOne[int64](w.World, 0, 1_000, 1_000, 2_000),
		MaxAttempts:        1,
		ForbidSuspension:   w.DrawPercent(10),
	}
	if w.demandsMemory {
		spec.MemoryBytes = memoryBytes / 100 * world.DrawOne[int64](w.World, 0, 30, 60, 90)
		addRequirements(spec)
	}
	if w.DrawPercent(30) {
		w.addProgram(spec)
	}
	addTrueUse(spec)
	return spec
}

// addProgram makes spec that of an exec job.
func (w *fleetWorkload) addProgram(spec *ledgerpb.Spec) {
	spec.Exec, spec.MaxAttempts = &umbrav1.ExecJob{Command: []string{"job"}}, 2
	addRetryPolicy(spec)
	if spec.Duration%2 == 0 {
		spec.StopSignal, spec.StopGracePeriod = "SIGTERM", 1_000
	}
	spec.MaxDuration *= world.DrawOne[int64](w.World, 1, 2)
	spec.MayOverrun = spec.MaxDuration == spec.Duration && w.DrawPercent(80)
	spec.CheckpointMode = world.DrawOne(w.World, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC)
	if w.DrawPercent(40) {
		spec.StopSignal, spec.StopGracePeriod = "SIGTERM", world.DrawOne[int64](w.World, 300, 2_000)
	}
}

// submitRequest creates a task without a group.
func (w *fleetWorkload) submitRequest(r *request) {
	r.spec = w.drawSpec()
	if w.DrawPercent(25) {
		pinned := world.DrawOne(w.World, w.cells...)
		r.spec.Platforms = []string{pinned.platform}
	}
	w.submitWithCalls(r)
}

// submitWithCalls submits a request that has its spec, and schedules later calls about it in random order.
func (w *fleetWorkload) submitWithCalls(r *request) {
	w.submit(r, w.drawView())
	scheduleCall := func(percent int, call func()) {
		for w.DrawPercent(percent) {
			w.Schedule(w.DrawDuration(0, 10*time.Second), call)
		}
	}
	callOwner := func(command *ledgerpb.Command) {
		w.findOwner(r, w.drawView(), func(owner *ledgerChecker) {
			if command.GetApprove().GetApproved() {
				owner.approvedRequests[r.key.RequestId] = true
			}
			w.callAboutTask(r, owner, command, func(*ledgerpb.Result) {})
		})
	}
	scheduleCall(30, func() { w.submit(r, w.drawView()) })
	scheduleCall(10, func() { w.cancelTask(r) })
	scheduleCall(30, func() { callOwner(&ledgerpb.Command{Kind: &ledgerpb.Command_Explain{Explain: r.key}}) })
	scheduleCall(50, func() { w.findOwner(r, w.drawView(), func(*ledgerChecker) {}) })
	scheduleCall(30, func() { w.amendTask(r) })
	if r.spec.Power > approvalThreshold {
		scheduleCall(60, func() {
			callOwner(&ledgerpb.Command{Kind: &ledgerpb.Command_Approve{Approve: &ledgerpb.ApproveCommand{Key: r.key, Approved: w.DrawPercent(80)}}})
		})
	}
}

func (w *fleetWorkload) addRequest() *request {
	key := &ledgerpb.TaskKey{Tenant: world.DrawOne(w.World, w.tenants...), RequestId: fmt.Sprint("r", len(w.requests))}
	w.requests = append(w.requests, &request{key: key})
	return w.requests[len(w.requests)-1]
}

// callAboutTask executes a command, and checks that its answer is committed and no
// older than what had been committed when the call began.
func (w *fleetWorkload) callAboutTask(r *request, shard *ledgerChecker, command *ledgerpb.Command, onResult func(*ledgerpb.Result)) {
	minRevision, restoreCount := shard.findTask(r.key.RequestId).GetRevision(), shard.restoreCount
	w.execute(clientHost, shard, command, func(result *ledgerpb.Result) {
		isStale := result.Refusal == ledgerpb.Refusal_REFUSAL_NOT_FOUND && minRevision > 0 || result.Task != nil && result.Task.Revision < minRevision
		if isStale && shard.restoreCount == restoreCount {
			w.Failf("P1, P5: {%v} was answered with {%v}, although revision %d had been committed", command, result, minRevision)
		}
		if result.Task != nil && command.GetExplain() == nil {
			shard.checkCommitted("an answer", result.Task)
		}
		onResult(result)
	})
}
