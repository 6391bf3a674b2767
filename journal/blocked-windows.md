# A critical window is reviewed until it starts

## Problem

The contention workload failed 65 of 8,000 seeds (900000 to 907999, at 58b60ea1). In 46, a critical task was rejected while only lower
ranks held what it needed. Most had one cause. A job keeps its memory when a cut, a preemption or an extension pushes its profile into a
window that has reserved that memory. The window waited for up to 2 s at its start, and was then revoked, too late for another.

## Options

| Option | Result |
| --- | --- |
| `ReconcileCell` schedules the eviction in the transaction that lengthens the job | Not built. It would choose victims a second time, beside `Plan`, and every cut would pay for it. It also evicts where a later window or another cell would do. |
| An index of critical windows by cell, and a check after each change of that cell | Not built. It finds the conflict sooner, but adds state to every replica. |
| Review the window at halving intervals and at its start, and nominate the task again if it is blocked | Chosen. It needs no new state, and uses the ordinary nomination, which evicts only if nothing else meets the deadline. A window an hour ahead is reviewed 12 times. |

Seeds 900000 to 903999 had 25 failures of the rank rule before, and 5 after. Those five were tasks that had been requeued as critical in the middle of
an overrun. The manual says that an overrun has the lowest rank, so the checker was wrong about them, and now exempts them. Seeds 904000 to 919999 then had 2.
In both, the job had passed the end of its reservation without a report, so no timeline showed a conflict, and the window had under a second of slack. That stays a known issue.

## What else the seeds showed

- **A wrong guess:** "preempts for no other task" appeared in 14 seeds and looked like a futile preemption. The beneficiary had kept the same segments, on
  the same or another cell, and the checker compared only segments.
- The review must precede the release of the window's victims. Otherwise a job is evicted for a window that then moves (2 of 16,000 seeds).
- An energy quota that was already exceeded rejected an overrun, whose demand has no work, with quantities of 0 and 0 (4 of 8,000 seeds).
- An evacuation that found no target renewed the task's backoff every second, and the save before a maintenance shared that backoff. So the save never
  began, and a job lost up to 25 s of work. The search now has a backoff of its own.
- A synthetic job was fenced or rejected without the stop that a program gets, which could discard a result on a silent platform. Both now take one path.

The test that searched 2,000 seeds for each known issue would now fail by chance, so each has a planner test with a fixed course instead.
