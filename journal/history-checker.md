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
