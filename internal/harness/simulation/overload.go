package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

const (
	// floodCommandCount exceeds one tenant's share of a shard's queue.
	floodCommandCount = 20_000
	// Most commands of a flood name an unknown task, which is cheap to simulate.
	floodSubmissionCount = 3
)

// overloadLeader makes each step of a shard's loop take time, and floods its queue.
// The other tenants' calls, the reports and the limits then compete with the flood.
func (w *fleetWorkload) overloadLeader(duration time.Duration) func() {
	shard := world.DrawOne(w.World, w.shards...)
	leader := w.findLeader(shard.id)
	if leader == nil {
		return nil
	}
	m := getMachine(leader.server, shard)
	m.stepDuration, m.slowUntil = world.DrawOne(w.World, 20*time.Millisecond, 150*time.Millisecond), w.Now()+duration
	commands := w.newFlood(world.DrawOne(w.World, "a", "flooding"))
	leader.server.process.Run(func() {
		m.hasInput = true
		lookup := &store.Lookup{Sequence: m.store.WrittenSequence(), Tasks: make([]*ledgerpb.Task, len(commands))}
		m.core.Submit(commands, lookup, func(results []*ledgerpb.Result, _ error) { w.checkFloodResults(shard, commands, results) })
	})
	return func() {}
}

func (w *fleetWorkload) newFlood(tenant string) []*ledgerpb.Command {
	filler := &ledgerpb.Command{Kind: &ledgerpb.Command_Cancel{Cancel: &ledgerpb.TaskKey{Tenant: tenant, RequestId: "unknown"}}}
	commands := slices.Repeat([]*ledgerpb.Command{filler}, floodCommandCount)
	for range floodSubmissionCount {
		w.counters["flood submissions"]++
		r := &request{key: &ledgerpb.TaskKey{Tenant: tenant, RequestId: fmt.Sprint("flood", w.counters["flood submissions"])}, spec: w.drawSpec()}
		commands[w.Random.IntN(len(commands))] = &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: r.newSubmission(w.getLatestView())}}
	}
	return commands
}

// checkFloodResults checks that a submission, which was sent only once, has a committed task exactly if it was not refused.
func (w *fleetWorkload) checkFloodResults(shard *ledgerChecker, commands []*ledgerpb.Command, results []*ledgerpb.Result) {
	for index, result := range results {
		switch submission := commands[index].GetSubmit(); {
		case submission == nil:
		case result.Refusal == ledgerpb.Refusal_REFUSAL_NONE:
			shard.checkCommitted("an answer", result.Task)
		case shard.findTask(submission.RequestId) != nil:
			w.Failf("P1: %s has a task, although it was answered with {%v}", submission.RequestId, result)
		case result.Refusal == ledgerpb.Refusal_REFUSAL_EXHAUSTED:
			w.counters["flood submissions refused"]++
		}
	}
}
