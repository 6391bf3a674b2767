# Deterministic simulation

## Problem

Faults on real processes run at a few a minute and never repeat. The promises depend on orders of events that
take thousands of tries to meet, and a failure that cannot be replayed is rarely understood.

## Design

- **Single-threaded cores, not a simulated Go runtime.** `testing/synctest` would run the real goroutines in
  virtual time, but does not fix their order, so a seed would not replay. The consensus node, the shard core and
  the agent core were written as state machines from the start. The price is that the Pebble store, the chunk
  store, the drivers and the router are models here.
- **A file system of its own.** Pebble's crashable one draws random numbers while it ranges over a map. Ours
  also tears writes at 32 bytes, since the simulated frames are smaller than a real sector, and can stop in the
  middle of a sequence of file operations.
- **A checker that shares nothing with the ledger.** It recomputes budgets naively and compares records with what
  is really on the cells' disks. Jobs emit random outputs that each name their predecessor, so any second
  committer or lost checkpoint breaks the chain.
- **A random subset of faults for each seed, in bursts**, with separate rates for servers and cells. Jobs reach a
  move only while the ledger is mostly available.
- **Two workloads.** The log workload spends its whole run on consensus, and has the membership changes.

A seed of the log workload first cost 107 ms of core time (2,000 seeds in 35.8 s on 6 cores). A run keeps so little
memory alive that the collector ran almost continuously. With `SetGCPercent(2000)` it cost 34 ms (20,000 seeds in
114 s). A fleet seed costs about 70 ms.

## What it found

| Seeds affected | Bug |
| --- | --- |
| 241 of 2,000 | An object that was given its replicas while the shard had fewer than three healthy cells was never planned again when more appeared. The required copies rose, and every checkpoint and exit of that job was refused for good. |
| 23 of 2,000 | A cut that fenced a non-suspendable job and rejected it in one step raised the epoch of a finished task. The ledger refused the whole transaction, and with it the lower limit. |
| 309 of 2,000 | A job whose cell was lost after its deadline was committed as deferred, and rejected only by a later transaction. |
| 16 of 1,000 | The fix for that: a move that only saves state, for a task with no time left, dropped the state tree of the checkpoint that it was acknowledging. The ledger refused the handoff. |
| 4 of 50,000 | A job that finished its work in the instant in which its move was admitted crashed the agent with a nil pointer. |
| 1 of 50,000 | A wiped follower rejects an append that it once acknowledged, and etcd/raft repeats that append at once. The loop lasted only until the follower's next ping, but with duplicated packets it grew exponentially: the run never ended and reached 35 GB. The leader now drops such rejections, and the simulation reports a message storm as a violation. |
| 1 of 100,000 | A cell captured a checkpoint while the deletion of the same object, from an earlier release, was still running. The data leaked; in the other order it would have been erased under its own receipt. |
| 3 of 100,000 | The first log segment was lost while it held the last entries. No gap showed, but the saved commit index lay beyond the log, and etcd/raft panicked at every start. That is now corruption, and the replica recovers from its peers. |
| 1 of 100,000 (log) | A replica that had lost its log was reported as active before the record that says so was synced. With its disk full, it restarted as a lost one just after another disk was lost, and two lost logs of three stop the shard. |

The third was first seen by a periodic check, in 6 of 2,000 seeds. Checking each transaction instead raised that to 309.

It found no lost or conflicting entry in consensus, and 122,000 seeds of the log workload passed at the first attempt. That was suspicious
enough to test the simulation. Removing the restart rule, the catch-up, the limit on a heartbeat's commit index or
the clock check each fails within the quick set of 300 seeds. Removing the second round of vote verification does
not: it needs a vote, a rollback, a confirmation and a catch-up inside one election. The model checker finds that
case, and it has a scripted test.

The last five bugs needed tens of thousands of seeds each, and one of them appeared only after 122,000 others had
passed, when a change to the election moved every later random draw. The quick set guards against regressions; it does
not replace a long run before a release.

## What it missed

The check that a server is safe to restart trusted a peer's status for 2 s. An independent test on real processes wiped
one server and was told at once that the next was safe. The simulation never asks that question: its injector decides
from the true state when data may be lost. The check now counts only answers to a ping sent after the request.

## False alarms

Each was a fault of the simulation, and was fixed there without weakening a promise.

- A connection could stay silent in one direction for good while the other kept delivering keepalives, so an agent
  never reconnected. TCP cannot do that; both directions now break together.
- Deleting the last copy of a version was flagged even when that copy was corrupt.
- A checkpoint lists only its last 64 new outputs, and a job whose captures kept failing staged 78. The checker now follows the chain through the unlisted ones, and also checks the count.
- Convergence required that no call be open, but telemetry never stops.

## Mutations

Removing only the ledger's budget recheck changes nothing in the simulation, because a correct planner never
overcommits; only the ledger's own test catches it. A second mutation also removes shedding, to show that the
simulation's check can fail. Without `fsync`, the simulation reports lost liveness before lost data: the replicas
see their logs as corrupt, and refuse to elect a leader.

## Moving slots and watches

The first version had two shards in a fifth of the seeds, with fixed homes and pointers only for pinned tasks. It now has up to three, overflow, a table of
three slots that move as often as twice a second, and servers that use a table of any age or fail between a pointer and its task. The servers' routing is a model, written from their code.

Against the first version of slot moves, 7 of 2,000 seeds ended with a request ID that nobody could use: a pointer whose task was never decided
was not imported when the new home was its owner, and that home then forwarded the retry to a shard with a pointer back. The same fault had been found by
reading, and was fixed minutes earlier. With the fix, those seeds pass. The quick set of 200 had not met it.

## Overload, forced recovery and oscillation

Overload was first left out, because the planner takes no virtual time. A fault now gives each step of a leader's loop 20 or 150 ms, and floods its queue with 20,000 commands.
Forced recovery got a workload of its own on the log alone: the ledger's part makes every counter jump, and the checker and the store's model index by those counters.

The quick sets and the first few thousand seeds found nothing. A run of 48,000 fleet, 24,000 log and 9,600 recovery seeds found two faults.

| Seeds affected | Bug |
| --- | --- |
| 2 of 9,600 (recovery) | Power failed just after a promotion. Every replica knew the new membership from a ping, but none had its commit on disk. The restart rule then demanded the new voter's vote, which Raft never requested, and the shard had no leader for good. The log workload had not met it, since it never grows from one or two voters. A replica now commits a change that it holds and that a peer reports. Only requesting the missing votes would not do: the new voter may have the longest log, and still take itself for a learner. |
| 1 of 48,000 | An exec job reached its `max_duration` while it was paused, and its move was replaced. It exited as the new move was admitted, and the agent dereferenced that move. |

The simulation had missed a violation of P2 that the audit then saw on real machines: a re-elected leader committed limits that it had withheld in its earlier term. The checker compared reservations
with the true limit only after 5 s without a change, and limits rarely fell twice on one cell. It now compares every committed limit with its publication, and a fault oscillates a limit while the leader
changes. Before the fix, that failed 2 of the 200 quick seeds.

Checks of safety and of eventual liveness also cannot see a system that is needlessly unavailable during a fault. Measuring the share of time with a leader found the [livelock on slow disks](starvation.md#slow-disks).

## The release candidate

| Commit | Fleet seeds | Log seeds | Recovery seeds | Failures |
| --- | --- | --- | --- | --- |
| Just after `dd289e4`, the fix for promotions | 57,600 | 33,600 | 48,000 | None |
| `18c4136` | 105,600 | 100,800 | 25,200 | Log seed 3021788 |
| With its fix, `40183ff` | 105,000 | 105,000 | 35,000 | None |
| `c4cc617`, other seeds | 100,200 | 100,200 | 25,200 | None |
| `68130d2`, other seeds again | 105,000 | 105,000 | 35,000 | None |
| `6a715c6` | 100,000 | 40,000 | 20,000 | None |
| `be71038` | 50,000 | 30,000 | 30,000 | None |

The first 20,160 log seeds of the second row had passed. In the failing one, the removal of one voter of four committed, and the leader's disk was rolled back before two followers had
heard of the commit. They still counted four voters. The removed replica had the longest log, so they yielded to it, and it never campaigned. A scripted test shows that no rollback is needed:
with the leader and the removed server both down, the two are a majority that does not know it.

The fix for promotions had left out active voters on purpose. It raised the commit index by starting a new incarnation, which costs a replica its standing, and we had reasoned that
an active voter can be part of an ordinary majority anyway. That holds for an addition, but not for a removal.

| Option | Verdict |
| --- | --- |
| Do not yield to a removed replica | Addresses the seed, but not the scripted case. Not built. |
| A new incarnation for active voters too | The two would then need the failed leader for an extended quorum. Not built. |
| Give Raft the commit index in a heartbeat without a sender | Chosen. The replica keeps its standing, term and vote, and one rule serves every standing. |

Two of the 18 mutations survived at `18c4136`.

- **The expiry of a cursor.** The store had gained a second check, of the feed's floor. The mutation now removes both, and the same test catches it.
- **The submission gate.** `TestOverloadWithImmediateRetries` passes without it on an idle machine of 8 cores. We guessed that the pacer covers for it, but the test also passes without both.
  We did not find what does; the bound on received bytes is a candidate. The mutation now runs the gate's unit test, so no test on real processes shows that the gate is needed.
