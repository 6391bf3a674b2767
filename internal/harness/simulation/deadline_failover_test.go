package simulation

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The checker of real runs lets a failover delay the commit of a rejection. In virtual time no host adds to that delay, so none is allowed.
func TestRejectionsCommitBeforeTheirDeadlinesAcrossAFailover(t *testing.T) {
	const taskCount, deadlineInterval = 60, 100 * time.Millisecond
	blockLinks := func(isInbound, isOutbound bool) func(scriptedFleet, *server) {
		return func(f scriptedFleet, leader *server) {
			for _, peer := range f.servers {
				if isInbound {
					f.network.Block(peer.name, leader.name)
				}
				if isOutbound {
					f.network.Block(leader.name, peer.name)
				}
			}
		}
	}
	for name, injectFault := range map[string]func(scriptedFleet, *server){
		"power loss":         func(_ scriptedFleet, leader *server) { leader.crash(true) },
		"pause":              func(_ scriptedFleet, leader *server) { leader.process.Pause(time.Hour) },
		"stalled disk":       func(_ scriptedFleet, leader *server) { leader.diskStalledUntil = time.Hour },
		"inbound partition":  blockLinks(true, false),
		"outbound partition": blockLinks(false, true),
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(f scriptedFleet) {
				policy := &ledgerpb.Policy{ApprovalThreshold: 1}
				f.fleet.execute(clientHost, f.shard, &ledgerpb.Command{Kind: &ledgerpb.Command_SetPolicy{SetPolicy: policy}}, func(*ledgerpb.Result) {})
				f.waitUntil(time.Minute, "every task needs approval", func() bool { return f.shard.policy.GetApprovalThreshold() > 0 })
				var requests []*request
				for index := range taskCount {
					requests = append(requests, f.submitJobs(1, time.Millisecond, 4*time.Second+time.Duration(index)*deadlineInterval)...)
				}
				f.runFor(4 * time.Second)
				f.require(len(f.shard.liveTasks) > 0, "no task waits at the fault")

				injectFault(f, f.findLeader(0).server)

				for _, r := range requests {
					f.runFor(time.UnixMilli(r.spec.Deadline).Sub(f.getTrueTime()))
					status := f.shard.findTask(r.key.RequestId).GetStatus()
					f.require(status == ledgerpb.Status_STATUS_REJECTED, "%s has %s at its deadline, expected a committed rejection", r.key.RequestId, status)
				}
			})
		})
	}
}
