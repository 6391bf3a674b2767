package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
)

// recoveryWorkload destroys a majority of the disks, and forces a recovery on a replica
// that lags or has uncommitted entries. The group then grows back under random faults.
// What that replica had applied must survive, and every other survivor must abandon its own history.
type recoveryWorkload struct {
	*logWorkload
	preservedEntries []consensus.Event
}

func (w *recoveryWorkload) startLoad() []fault {
	w.RunUntil(w.DrawDuration(time.Second, 3*time.Second), nil)
	servers := slices.Clone(w.servers)
	w.Random.Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
	chosen := servers[0]
	repair := w.blockLinks(func(from, to string) bool { return from == chosen.name || to == chosen.name })
	w.RunUntil(w.Now()+w.DrawDuration(500*time.Millisecond, 2*time.Second), nil)
	for index, s := range servers {
		s.crash(true)
		if index >= len(servers)/2 {
			s.storage = newStorage(w.World)
		}
		s.hasAbandonedHistory = s != chosen
	}
	// An operator takes longer than any packet.
	w.RunUntil(w.Now()+time.Second, nil)
	repair()
	w.forceRecovery(chosen)
	for _, s := range servers[1:] {
		w.Schedule(w.DrawDuration(0, 2*time.Second), s.start)
	}
	w.StartProcess(func() {}).Repeat(200*time.Millisecond, w.addMember)
	// A sole voter survives no damage, and its clock is the majority's.
	w.excludedFaults = []string{"empty disk", "rolled-back disk", "corrupt disk", "clock jump"}
	return []fault{{name: "leadership transfer", inject: w.transferLeadership}}
}

// forceRecovery starts a new history from chosen's log or, as a restore from a backup does, from its state machine alone.
func (w *recoveryWorkload) forceRecovery(chosen *server) {
	g := w.groups[0]
	preservedIndex, storedIndex := chosen.replicas[0].appliedIndex, max(firstIndex-1, chosen.storage.images[0].position.Index)
	if storedIndex >= firstIndex && w.DrawPercent(30) {
		chosen.storage.disk, preservedIndex = world.NewDisk(w.World), storedIndex
	}
	w.Logf("FORCED RECOVERY on %s, which must preserve index %d of %d", chosen.name, preservedIndex, g.getLastIndex())
	w.counters["forced recoveries"]++
	w.preservedEntries = slices.Clone(g.entries[:preservedIndex-firstIndex+1])
	g.entries, g.leaders = g.entries[:storedIndex-firstIndex+1], map[uint64]string{}
	chosen.isRecoveryForced = true
	chosen.start()
	chosen.isRecoveryForced = false
}

// addMember takes one step toward making every server a voter, as the servers' reconciler does.
func (c *cluster) addMember() {
	leader, name := c.findLeader(0), world.DrawOne(c.World, c.servers...).name
	if leader == nil {
		return
	}
	leader.server.process.Run(func() {
		if isMember, _ := leader.ChangeMembership(consensus.AddLearner, name, consensus.PingRound{}); isMember {
			_, _ = leader.ChangeMembership(consensus.PromoteLearner, name, consensus.PingRound{})
		}
	})
}

func (w *recoveryWorkload) findUnfinishedWork() string {
	members := w.findLeader(0).Status().Members
	if len(members) < len(w.servers) || slices.ContainsFunc(members, func(member consensus.MemberStatus) bool { return member.Learner }) {
		return fmt.Sprintf("the members are %+v, expected %d voters", members, len(w.servers))
	}
	entries := w.groups[0].entries
	for offset, expected := range w.preservedEntries {
		if offset >= len(entries) || entries[offset].Position != expected.Position {
			w.Failf("forced recovery: the chosen replica had applied %+v, which the new history lacks", expected.Position)
		}
	}
	return w.logWorkload.findUnfinishedWork()
}
