package simulation

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// This file is a model of the servers' routing between shards, which uses goroutines:
// package server's submit.go, routing.go and slots.go. The shards' side of it, such as
// pointers, overflow and the slot fence, is production code.

// slotCount is small, so that a slot often moves back to an earlier home.
const slotCount = 3

// slotTable is one revision of the directory's table of homes.
type slotTable struct {
	version uint64
	homes   [slotCount]*ledgerChecker
	// previousHomes equals homes except during a move.
	previousHomes [slotCount]*ledgerChecker
}

func (w *fleetWorkload) drawHomes() (homes [slotCount]*ledgerChecker) {
	for slot := range homes {
		homes[slot] = world.DrawOne(w.World, w.shards...)
	}
	return homes
}

func (w *fleetWorkload) getLatestTable() slotTable { return w.slotTables[len(w.slotTables)-1] }

// drawTable returns the table of a server, which may have missed any number of changes.
func (w *fleetWorkload) drawTable() slotTable {
	if w.DrawPercent(30) {
		return world.DrawOne(w.World, w.slotTables...)
	}
	return w.getLatestTable()
}

// submit sends a request to its home and, if that answers with a pointer, to the owner.
func (w *fleetWorkload) submit(r *request, table slotTable) {
	home := table.homes[r.slot]
	submission := r.newSubmission(table)
	if other := world.DrawOne(w.World, w.shards...); r.pinnedShard != nil && r.pinnedShard != home {
		submission.ForwardTo = new(uint32(r.pinnedShard.id))
	} else if r.pinnedShard == nil && other != home && w.DrawPercent(70) {
		submission.OverflowTo = new(uint32(other.id))
	}
	w.importIfMoving(r, table, func() {
		w.submitToShard(r, home, submission, func(pointer *ledgerpb.Task) {
			// A server may fail between the two commits. The client then starts again.
			if w.DrawPercent(20) {
				w.retryLater("a submission after its pointer", func() { w.submit(r, w.drawTable()) })
				return
			}
			forwarded := r.newSubmission(table)
			forwarded.HasOwner = true
			w.submitToShard(r, w.shards[pointer.OwnerShard], forwarded, func(second *ledgerpb.Task) {
				w.Failf("P1: the owner of %s answered with a pointer to shard %d", r.key.RequestId, second.OwnerShard)
			})
		})
	})
}

func (r *request) newSubmission(table slotTable) *ledgerpb.SubmitCommand {
	return &ledgerpb.SubmitCommand{Tenant: r.key.Tenant, RequestId: r.key.RequestId, Spec: proto.CloneOf(r.spec), SlotTableVersion: table.version}
}

func (w *fleetWorkload) submitToShard(r *request, shard *ledgerChecker, submission *ledgerpb.SubmitCommand, onPointer func(*ledgerpb.Task)) {
	w.callAboutTask(r, shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: submission}}, func(result *ledgerpb.Result) {
		switch {
		case result.Refusal == ledgerpb.Refusal_REFUSAL_STALE_ROUTE:
			w.counters["stale routes refused"]++
			w.submit(r, w.getLatestTable())
		case isPointer(result.Task):
			onPointer(result.Task)
		case result.Task.GetDecision() == nil:
			w.Failf("P1: the submission of %s was answered without a decision: %v", r.key.RequestId, result)
		default:
			w.counters["submissions acknowledged"]++
			r.isAcknowledged = true
		}
	})
}

func isPointer(task *ledgerpb.Task) bool {
	return task.GetStatus() == ledgerpb.Status_STATUS_FORWARDED
}

// findOwner calls onFound with the shard that decides the request, unless there is none yet.
func (w *fleetWorkload) findOwner(r *request, table slotTable, onFound func(*ledgerChecker)) {
	mustExist, home := r.isAcknowledged, table.homes[r.slot]
	finish := func(shard *ledgerChecker, task *ledgerpb.Task) {
		switch {
		case task != nil && !isPointer(task):
			onFound(shard)
		case mustExist:
			w.Failf("P1: the acknowledged request %s was not found on shard %d by slot table %d", r.key.RequestId, shard.id, table.version)
		}
	}
	w.importIfMoving(r, table, func() {
		w.query(home, []*request{r}, func(atHome queryResult) {
			if atHome.getFence() > table.version {
				w.findOwner(r, w.getLatestTable(), onFound)
			} else if pointer := atHome.tasks[0]; isPointer(pointer) {
				owner := w.shards[pointer.OwnerShard]
				w.query(owner, []*request{r}, func(atOwner queryResult) { finish(owner, atOwner.tasks[0]) })
			} else {
				finish(home, atHome.tasks[0])
			}
		})
	})
}

func (w *fleetWorkload) importIfMoving(r *request, table slotTable, then func()) {
	if previous := table.previousHomes[r.slot]; previous != table.homes[r.slot] {
		w.importRequests(table, previous, []*request{r}, then)
	} else {
		then()
	}
}

// importRequests fences previousHome, and gives the home of each request that it has a pointer.
func (w *fleetWorkload) importRequests(table slotTable, previousHome *ledgerChecker, requests []*request, then func()) {
	w.query(previousHome, requests, func(result queryResult) {
		if result.getFence() < table.version {
			fence := &ledgerpb.Setting{Key: ledger.SlotFenceKey, Value: binary.AppendUvarint(nil, table.version), Revision: result.fence.GetRevision()}
			command := &ledgerpb.Command{Kind: &ledgerpb.Command_PutSettings{PutSettings: &ledgerpb.SettingsCommand{Settings: []*ledgerpb.Setting{fence}}}}
			w.execute(clientHost, previousHome, command, func(*ledgerpb.Result) { w.importRequests(table, previousHome, requests, then) })
			return
		}
		finish := callAfterCount(len(requests), then)
		for index, r := range requests {
			task, owner := result.tasks[index], previousHome
			if isPointer(task) {
				owner = w.shards[task.OwnerShard]
			}
			if task == nil {
				finish()
			} else {
				w.importPointer(r, table, owner, finish)
			}
		}
	})
}

// importPointer abandons the import if its table is outdated. The request is then imported under a newer one.
func (w *fleetWorkload) importPointer(r *request, table slotTable, owner *ledgerChecker, then func()) {
	submission := r.newSubmission(table)
	submission.ForwardTo, submission.HasOwner = new(uint32(owner.id)), true
	w.execute(clientHost, table.homes[r.slot], &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: submission}}, func(result *ledgerpb.Result) {
		if result.Refusal == ledgerpb.Refusal_REFUSAL_NONE {
			w.counters["pointers imported"]++
			then()
		}
	})
}

// callAfterCount returns a function whose count-th call calls action.
func callAfterCount(count int, action func()) func() {
	return func() {
		if count--; count == 0 {
			action()
		}
	}
}

// moveSlots starts a move, unless one is in progress, and ends it once every request ID is imported.
func (w *fleetWorkload) moveSlots() {
	table := w.getLatestTable()
	homes := w.drawHomes()
	if table.homes != table.previousHomes || homes == table.homes || w.Now() > fleetFaultDuration {
		return
	}
	table.version, table.homes = table.version+1, homes
	w.slotTables = append(w.slotTables, table)
	finish := callAfterCount(len(w.shards), func() {
		w.slotTables = append(w.slotTables, slotTable{table.version, homes, homes})
		w.counters["slot moves completed"]++
	})
	for _, source := range w.shards {
		// The list has the requests of the future too, which no shard has yet.
		leaving := slices.DeleteFunc(slices.Clone(w.requests), func(r *request) bool { return table.previousHomes[r.slot] != source || homes[r.slot] == source })
		if len(leaving) == 0 {
			finish()
		} else {
			w.importRequests(table, source, leaving, finish)
		}
	}
}
