# A running majority elects no leader after restarts

**Found by** a review of the documented limits.

**How it shows.** One of three servers is dead and another restarts, or one of five is dead and the rest lose power. The shard has no leader until the missing server returns, if only with an empty disk.
An earlier manual promised an election by 4 of 5.

**Why no rule can elect there.** The guarantees hold while any number of servers are cut off and a minority of the disks is rolled back. Compare two runs of the servers a to e.

1. a stops answering. The others lose power, and restart on their disks.
2. The same, but d and e lose power first. a answers again, and a, b and c acknowledge a task, as they must if five survive two down. a is cut off, b and c
   are rolled back to the moment at which d and e stopped, and the four restart.

The four have the same disks and get the same messages in both runs. If they elect a leader in the first, they do in the second, and lose the task. For three servers, leave out c and e.
So 4 of 5 contradicts the condition on disks, and the promise that protects data stays. A mark of a clean shutdown does not help, since it is rolled back with the disk.

The rule waits no longer than that requires after crashes. Voters are safe to elect if, without a minority of the restarted ones, they still meet every majority. With five, that means three
that have not restarted, or all five. The checker in `internal/history/outage.go` excuses exactly the other cases, and so stays as it is.

| Alternative | Why not |
| --- | --- |
| Commit on four of five | Five servers would survive only one that is down |
| A counter outside the disk, in a TPM or on the cells | Servers have none, and cells may be cut off or rolled back too |
| A stopping server leaves its last state in a running peer's memory | It looks safe, but covers only a graceful restart, which `umbra cluster check-restart` already warns of. Not built |

**Tests.** `consensus.TestTwoRollbacksAmongFiveHideNoEntryAfterAPowerLoss` is the second run, and `consensus.TestConnectedMajorityElectsALeaderAfterARestart`, an expected failure, the first.
With a quorum of 4 of 5, the first run elects a leader and the second loses its entry.
