# Leads about restores

| Lead | What was tried | Outcome |
| --- | --- | --- |
| A restore waits for only one cell of a new platform | A planner test | [Fixed](bug-restore-changed-cells.md) |
| A requeued task's earlier record expires at the restore | A planner test, and real processes | [Fixed](bug-restore-lost-requeue.md) |
| Restarted agents run nothing in a cluster that was created again with the same keys | Real processes: the agents were killed and started with their disks | They joined, and a task succeeded. They also delete the first cluster's data, since no ledger has an identity; see [the earlier fix](bug-agent-of-earlier-cluster.md) |
| A backup from before a rotation of the authority gives no leader | Reading | [Already has a procedure](bug-restore-after-authority-rotation.md) |
| `token list` omits a valid token from after the backup | Reading | Unchanged, and in the manual. Only the lost ledger had the record, and voiding such tokens would cut off their holders |
| Copies on a platform that was retired after the backup displace real ones | Reading | [Already fixed](bug-restore-changed-cells.md) |
| A platform that the directory lacks joins another shard | Real processes, and a server test | [Fixed later](bug-restore-reassigns-new-platform.md), except for `restore-reverts-platform-move` |
| A server of 0.1.0 drops the fields of directory uploads and state downloads | Reading | The client already refuses both, in `client/release.go` |
