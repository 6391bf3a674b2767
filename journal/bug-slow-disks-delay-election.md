# On slow disks, a rival deposed the winner of an election

**Found by** a run of the simulation with more seeds.

**How it showed.** With syncs of up to 2 s, five servers sometimes had no ready leader for 11 to 14 s after a crash.

**Cause.** A voter with a longer log refused its vote, so it had no sync to wait for. It campaigned after an estimate of the others' syncs, and if that was too short, its higher term forced a second election.

**Fix.** Like the candidate, it waits while a peer reports an unsynced vote that the candidate needs. That ends 12 s after the last leader's last message, so a candidate that cannot win postpones nobody for ever.

**Result.** The 99th percentile fell from 10.3 s in 1,000 seeds to 9.4 s in 3,000. Nine of those still took 11.1 to 12.7 s.

**What stays open.** All nine have three voters. The election ends in time, but the only follower lacks entries that the winner has compacted, so nothing commits until it has installed a snapshot, with three more syncs.
The simulation keeps as little as one byte of log, and a server 2 GiB. No bound on the log excludes that, and a leader that is ready without that follower has no majority. Merging the syncs would break
the atomic switch of log and state, and a real snapshot takes longer than its syncs anyway. No fix was built.

**Tests.** `simulation.TestSlowDisksDelayNoElectionBeyondFiveSyncs`, and `simulation.TestSnapshotOnSlowDisksDelaysNoFailover`, which has the expected failure.
