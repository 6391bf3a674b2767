package simulation

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// watcher follows one shard's change feed as shard.Replica.Poll serves it, and asks
// another server each time. It checks what the core has given each replica's store.
type watcher struct {
	fleet  *fleetWorkload
	shard  *ledgerChecker
	cursor uint64
	// finalSequence is what it must reach once the faults have ended.
	finalSequence uint64
}

func (w *watcher) poll() {
	fleet, after := w.fleet, w.cursor
	target := world.DrawOne(fleet.World, fleet.servers...)
	fleet.sendToMachine(clientHost, target, w.shard, func(m *shardMachine) {
		if feed := m.store.transactions; after <= uint64(len(feed)) {
			fleet.network.SendPacket(target.name, clientHost, func() { w.receiveTransactions(m.name, after, feed[after:]) })
			return
		}
		// The replica lags behind the cursor. It says that the cursor has expired if a read ends before it.
		var sequence uint64
		m.core.Read(func(state *ledger.State, _ int64) { sequence = state.Sequence() }, func(err error) {
			fleet.counters["watches on lagging replicas"]++
			if err == nil && sequence < after {
				fleet.Failf("P1: %s would expire the valid cursor %d, having read sequence %d", m.name, after, sequence)
			}
		})
	})
}

func (w *watcher) receiveTransactions(replicaName string, after uint64, transactions []*ledgerpb.Transaction) {
	if after != w.cursor { // The client has left that stream.
		return
	}
	for _, transaction := range transactions {
		if committed := w.shard.transactions; w.cursor >= uint64(len(committed)) || !proto.Equal(transaction, committed[w.cursor]) {
			w.fleet.Failf("P1, P5: %s sent a watcher {%v}, which is not the committed transaction %d", replicaName, transaction, w.cursor+1)
			return
		}
		w.cursor++
		w.fleet.counters["transactions watched"]++
	}
}

func (w *fleetWorkload) startWatchers(clients *world.Process) {
	for _, shard := range w.shards {
		started := &watcher{fleet: w, shard: shard}
		w.watchers = append(w.watchers, started)
		clients.Repeat(world.DrawOne(w.World, 100*time.Millisecond, 2*time.Second), started.poll)
	}
}
