# The history checker: partition first, then check with everything in hand

## Problem

The checker must judge millions of tasks in bounded memory, from sources that arrive out of order: a reply can
precede the watch event of its commit, and a job event can precede or follow the commit that it explains.

## Options

1. **Streaming.** Keep each live task, and forget it some time after it finishes. Memory follows the live set, but every
   rule needs a timeout for late evidence, and a retry 20 minutes later meets a forgotten task. Each timeout
   is a way to miss a violation. Rejected on paper.
2. **Partition, then check** (chosen). One pass hashes the records by task, by cell and by commit sequence into
   temporary files. Each rule is then a plain function of everything known about one task or one cell. Tasks hand their
   reservations to the cells' partitions, so the checker sums the ledger itself. At most 8 partitions, one for each 4 MB
   of compressed history, are in memory.

The 640-cell wave (54,000 tasks, 198,544 commits, 252 MB of JSON, 36 MB compressed) was checked in 11.5 s and 19 CPU-seconds
on a loaded machine. The report still keeps 4 bytes a sample, and the runner 32 bytes a task plus its map's overhead.

## Millions of tasks

One goroutine encoded the history and one decoded it, and the partitions went uncompressed to a temporary directory that
may be in memory. Now chunks are encoded and decoded several at a time, and the partitions are compressed, beside the history.
On a loaded machine, alternating, the check of 54,000 tasks went from 13.5, 16.0 and 17.9 s to 8.2, 9.9 and 11.6 s, for 19%
more CPU time. The pass that splits the records is still serial, and takes two thirds of the time.

| Tasks | Commits | History | Check | Peak memory of the check | Of the whole run |
| --- | --- | --- | --- | --- | --- |
| 54,000 | | 36 MB | 8 to 12 s, 22 CPU-seconds | 0.34 to 0.37 GB | |
| 324,000, with faults | | | About 30 s, on 16 cores | | 1.4 and 1.7 GB for the largest process |
| 1,890,000 | 7.0 million | 1,068 MB | 155 s, 640 CPU-seconds, on 8 cores | 0.68 GB | 0.80 GB |
| The same file again, on another machine | | | Under 4 minutes | 0.68 GB | 0.68 GB |

The large check used 1.9 GB of temporary disk. Memory is not constant, only small: 32 bytes a task in the runner, 4 a sample
in the report, and a block for each partition. What does grow is an outage: each unanswered call is a goroutine, and a run
that left 153,000 unanswered took 2.5 GB.

## Clocks on separate machines

Two rules were changed after runs that they failed. Both had compared times from different machines.

- `success_without_work` fired for 598 of 60,169 tasks once a shard's leadership had returned to a restarted server. The first
  leader's clock was 60 ms ahead of the second's. In the three that we traced, the cell had seen the job run for its whole
  duration, 10.0008 s for 10 s, and the ledger for 9.947 s. The cell's own start and exit now count as evidence too.
- `reserved_over_limit` fired 3,486 times in the large run above, although no publication took over 330 ms. The first findings
  were 7 mW over the scenario's limit and one sample over the simulator's, which is what a ledger a few milliseconds behind
  the simulator gives during a rise. That is an inference: the history was too large to bring back. In a cluster that the run
  did not start, a reservation may now precede a rise by 100 ms. Cuts and meters get no more time. A second run of the file
  then had no finding, on other machines.

## Decisions that keep it strict

- **Two limits.** Reservations and meters are held to the scenario's own curve and to the simulator's samples. The second
  looked redundant, and was the one that found two simulator bugs (see [fault-runs.md](fault-runs.md)).
- **Outages come from the injected faults**, through a model of the restart rule, and never from observed silence.
  Otherwise a system that stalls would excuse itself.
- **Isolation is no excuse for the ledger.** Limits reach it without passing through the agent.
- **Transfer heat is no excuse for the meter.** The meter averages reception over 1 s, so a job that takes over
  heat which a transfer just gave up overshoots. The agent waits that second out instead.
- **Probes.** The client library sends nearly everything to the leader, so a stale follower or a deposed leader would
  go unseen. The runner therefore asks each server directly, from a source address that isolation does not block.
- **A barrier, not a sleep, ends the history.** The runner reads each shard's sequence after the final listing, and waits
  until its watchers have passed it.

## What it cannot see

Ledger time says when a transaction was planned, and the watch when it had surely committed. P2 uses the first, so a
slow commit shows only as `late_publication`. P4 uses the first unless the second is over 5 s later. Job events that a killed
or paused agent had not sent are lost, and their absence is excused for that cell only.
