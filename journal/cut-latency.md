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
