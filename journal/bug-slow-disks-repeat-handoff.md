# On slow disks, a move repeated its rounds until the failing cell died

**Found by** the demo's test on a loaded host: 3 of 13 jobs were fenced, although 8 s of warning were six times the wire time.

**Symptom.** That run's history was not kept. A shortage of CPU time alone did not repeat the failure in 13 runs. The demo's scenario with `slow_disk` of 0.5 s on every cell did, with the same
duration and about the same bytes, and also at `c299a07`.

**Cause.** The source took any round over 0.3 s as a reason for another, and any handoff over 0.5 s for a stalled receiver. When the syncs alone take longer, no round can be short. So each job made several
pre-copies, and discarded two handoffs that were verified moments later.

**Fix.** The source measures how long it took to store the round's version. A replication within three times that has not stalled, so its handoff is awaited, and a small pre-copy is not repeated.

| Delay of each sync | Jobs saved before | After | Evacuation after |
| --- | --- | --- | --- |
| 0.5 s, three runs | 5 or 6 of 13 | All | 5.3 to 6.8 s |
| 0.8 s, two runs | 4 of 12, and 5 of 13 | All | 7.1 to 7.3 s |

**Cost.** Behind a stalled receiver, a job whose capture took over 0.17 s stays paused for more than 0.5 s. The figures of pauses were not measured again.

**Slow receivers.** That rule missed the case in which only the receivers' disks are slow. A handoff may now also take twice as long as the instance's last replication, up to 5 s. With 0.7 s for each sync of the receivers, a move
took 3.9 s instead of 5.3 s, and two versions fewer, in two runs each. The cost is a pause of up to 5 s behind a receiver that stalls after a slow round. An instance that has replicated nothing yet, and needs no pre-copy, still repeats one handoff.

**Tests.** `core.TestMoveBetweenSlowDisksRepeatsNoRound` and `TestHandoffIsKeptIfOnlyTheReceiversDisksAreSlow`. `TestJobResumesOnceHandoffTakesTwiceAsLongAsLastReplication`, `TestJobOnSlowDiskResumesWhileItsReceiverStalls` and `TestPrecopyIsRepeatedForReceiverFarSlowerThanSourceDisk` bound the rule.
