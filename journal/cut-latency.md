# Committing a cut of the whole fleet

## Problem

An unforecast 35% cut on 640 cells with 60 jobs each must commit within 250 ms of its publication, as a watcher
sees it. It took 261 to 442 ms. The cut changes 14,720 tasks in 640 transactions.

The history gives each transaction's planning time and its arrival at a watcher. In a run of 347 ms on a contended
host, the first cell arrived after 107 ms, and the last was planned at 248 ms. A profile of those 350 ms showed:

| Work | CPU, ms |
| --- | --- |
| The serial loop: shedding and applying | 150 |
| Converting and marshalling the leader's watch stream, by reflection | 225 |
| Encoding the entries | 90 |
| The Go runtime returning memory to the kernel, partly inside allocations | 125 |
| Each of the three watching clients | 147 |

The log and the disk hardly appear. The stages formed a pipeline with steps of 64 cells, which took 100 ms to fill.

## Changes

| Change | Gain |
| --- | --- |
| Commands of 8 cells, and generated code for the watch stream | From planning to the watcher, 100 ms became 12 to 34 ms. |
| The planner's ticks wait for queued limits, for at most 300 ms | Small commands had let 5,000 re-decisions in between the cells of one cut (575 ms). Then 436 ms; the wait expired on that host. |
| Tasks stay decoded while the ledger's cache has room | `BenchmarkCut`: 201 and 210 ms became 152 and 172. Storing tasks encoded had added that cost meanwhile. |
| The search for an overcommit stops at the first one | It was 15% of the shedding. Not timed alone. |
| Commands of 16 cells, drafted concurrently | 235, 221 and 188 ms became 179, 180 and 194. |

On a quiet 32-core machine, in alternating runs:

| Commit | ms |
| --- | --- |
| 895f614, before | 309, 243, 257 |
| 2982164, with the first three changes, and other work on the planner | 457, 255, 298 |
| d905949, before the concurrent drafts | 235, 221, 188 |
| bfe9f9d | **179, 180, 194** |

The last two rows are a later series than the first two, and we did not isolate what lies between the second and the third. On a contended host a shortened scenario, under a
profiler, still took 284 ms, against 352 before. With the leader killed at the moment of the cut and one platform
isolated, it took 235 ms in one run, against a target of 2 s.

The concurrent drafts gained less than we expected. Two thirds of `publishTelemetry` runs concurrently, but a
command has only 2 to 3 ms of such work for its goroutines to wake up for, and the loop also applies, encodes
and publishes each transaction. The planner stays deterministic: it is given an executor, and its result does
not depend on it. The one change in policy is that the cells of a command all see the tenants' totals from before it.

## The full scenario

The full scenario still took 237 to 283 ms. We played it up to 3 s after the cut, with all 645 processes on 16 cores of a busy
machine, where it took 415 to 525 ms. The history and a sample of every process's stacks showed three causes.

1. **Progress reports.** Each agent suspends 23 jobs by itself, and reports them 100 ms later. From then on, reports had 2 ms of
   the loop for each 4 ms of limits, and 1,700 to 2,700 transactions came between the first cell and the last. A cut that
   ends within about 150 ms hardly meets them, which is why a faster host had hidden this.
2. **The heap.** First touches of huge pages took 150 to 200 ms of CPU in each server, and the burst set off a collection.
3. **The machine.** In 350 ms the processes used 4.6 s of CPU: agents 1.6, the leader 1.2, the followers 0.9, the simulator 0.5
   and the runner 0.4. The loop was on a core for 146 ms.

Times are in ms from the change of the limit, one figure a run. Rows are cumulative. Only the third to the fifth were alternated, and other load varied.

| Change | Last cell planned | Publisher answered | Watcher has it |
| --- | --- | --- | --- |
| Before | 335, 356, 367, 423 | 354 (the first run) | 425, 415, 467, 525 |
| Reports wait for the cut; 32 cells a command; drafts read their cells concurrently | 316, 309 | 360, 334 | 412, 452 |
| Drafts reuse their buffers | 314, 389 | 361, 449 | 378, 464 |
| No collection in a burst's first 600 ms | 213, 217 | 264, 265 | 365, 444 |
| Up to 96 MiB stay prefaulted | 178, 254 | 219, 296 | 386, 467 |
| Watch results of 256 KiB, sized by generated code | 231, 255, 178 | 261, 294, 227 | 361, 463, 353 |
| An experiment: agents under `SCHED_IDLE` | 117, 126 | 135, 140 | 247, 233 |

Only the delay of the collection clearly gained by itself on those cores. The second row took `BenchmarkCut` from 143 to 91 ms together with
the third, and removed the transactions in between, but the freed time went to the other processes. Prefetching each draft's records before its commit gained nothing (81 ms with and without).

The last row estimates a fleet whose agents have their own processors. We did not keep it: it changes the measurement
and not the product, and the metered draw then followed in 330 ms in place of 50.

The report now gives both the publisher's answer, which is the target's "last commit", and the earlier figure, which includes
sending 14,720 tasks to a watcher. The runner also times a response when it arrives; before, it first recorded the preceding ones.
