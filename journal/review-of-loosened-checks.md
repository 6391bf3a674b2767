# Review of the checks that were loosened before 0.3.0

A reviewer who wrote none of the changes judged each check that 58b60ea1 to 08b970b7 had loosened against [the guarantees](../docs/guarantees.md).
The verdicts are model-labelled. An exemption that stays has a planted violation just outside it, unless its row says otherwise.

## Simulation

The first five exemptions were undone together. Of the contention workload's seeds 1 to 1,200, 216 and 1118 then failed, and of 400 seeds of the
eviction workload, 252. With the exemptions, none of those 1,200 failed.

| Change | Verdict |
| --- | --- |
| A critical window that is decided again explained any preemption on its cell | Narrowed to the loss of a footprint whose eviction names that window. It had hidden a bug in seeds 216, 1150 and 1513 of 4,000: a job loses its power for memory, and has it back in the next transaction. That became `blocked-window-preempts-needlessly`. |
| A change of cell is a gain | Approved. The same segments on another cell take that cell's power. They explain nothing on the cell that they leave. |
| A stop for expiry is no eviction | Narrowed to a job that had a scheduled eviction, and whose deadline is out of reach. |
| A requeued overrun is exempt from the rank rule | Approved, since an overrun is a lease. The exemption lasted for the task's life, and now ends when its work no longer exceeds its duration. |
| An owner that reclaims power explains a restart | Narrowed to a job with a lease on the owner's cell. An owner that only finished had counted too. |
| A blocked stage that has ended may be discarded | Narrowed to a stage whose producer was fenced or has failed. |
| Two fixed tests replaced the search for known issues | Approved: the search would now fail by chance. But the quick sets tolerated any number of violations of the rank and save rules, so neither could fail there. They now tolerate one seed. |
| `lower-rank-blocks-critical-task` lists fewer causes | Partly undone. In seed 501842 the victim was still saving when the window began, so the entry names that cause again. Of the others, one has a passing test, one is now the manual's rule for overruns, and one was not seen and has no test. |
| A slow link releases its queue when the fault ends | Approved. The repair already emptied the queue, while messages in it kept their delay. It changes a fault, and no rule. |

The planner's author asked for three more exemptions. Each was granted only for the task that the job's eviction names.

| Seeds | Exemption |
| --- | --- |
| 1003919, 4001368 | That task was urgent in the transaction that stopped the job, and had finished or changed before the cell followed. A first version accepted any competitor, and hid the lost save of seed 3481. |
| 1001248 | That task runs, forbids suspension, and started earlier, so it cannot wait. |
| 4004181 | That task's window has yet to begin. It still explains only one restart. |

With the final rules, at 21ba3667 and from seed 500001 on, 1,000 seeds of the fleet workload and 500 of the eviction workload passed. Of 3,000 of the
contention workload, 7 failed, and each of them also does under the loose rules: 3 for a lost save, 2 for rank, and 2 (500414 and 502651) because
the transaction after an eviction started no task. The last two were not diagnosed. In seed 3192, which fails alike, the start came two transactions later.

Still loose, and older than these changes: any competing reservation excuses the lost save of an overrun, although the manual lets a lease delay a start by its save time.

## The history checker

| Change | Verdict |
| --- | --- |
| `work_discarded` exempts a handoff | Approved. It holds only while the partner starts no instance. A stage that awaits its dependencies is also exempt, without the simulation's narrower condition. |
| `unissued_instance` ignores a source's copies after its partner's start | Approved. Those are events of storage. Every event of the instance counts, where at first only its stop did. |
| `silent_slowdown` compares only until the new reservation ends | Narrowed. A reservation that was cut off early lost nothing by that measure. The shorter horizon now needs a total loss of at most 30 s of work; extra padding is at most 8 s. |

## The audit

| Change | Verdict |
| --- | --- |
| `startedAt` may come from the dispatch | Approved. It is still compared. |
| An update may start an evicted task | Approved. Such a task has no instance to end. |
| A held stage has an epoch | Approved. It may have no checkpoint and no success. |
| Granted epochs count as issued | Approved. Each counts only on its own cell. |
| A lease may exceed a quota for 1 s | Approved. The check is new, and that of reservations is unchanged. |
| A gap excuses the ledger's limits | Right, since no publication arrives, and metered draw is never excused. Too loose in that any limit passed. |
| A job may start on a draining cell | Too loose: any maintenance of the cell, at any time, excused any reserved start. Only a window from before the drain stands. |
| "did not exit" is no failure | Too loose: only a program can overrun. |
| An "optional" canary need not succeed | Too loose: it could also fail. |

The audit's author narrowed the last four, and planted violations for the epochs and the lease. The reviewer read that change, and approved it.
It also closes a hole that the review found: a stage passed `check_stage_starts` if its dependency had never exited.

## Replaced tests

| Test | Verdict |
| --- | --- |
| Corrupt downloads in Python | As strict. The same bytes are replaced after the new codec, with the same assertions. |
| A corrupt request of chunks | As strict. The request is now a message, so its last byte is that of a digest. |
| A record of a later format | As strict, one format later. |
| A cut ignores a task that has changed | Replaced by `TestPreparedCutIsDiscardedIfATaskOfItsCellHasChanged`. |
| A job that outlasts its prediction keeps its rank | Weaker: only the end was checked. It now checks every second. The other prediction tests follow [a decided change](usage-profiles.md). |
| A drain keeps its grace period through a short cut (7bad217c) | As strict. An expected failure became a test. |

Between a41727b4 and 58b60ea1, 76 test names disappeared. They were compared with their commits' new tests by name, and only six were read.
33 left with the support for mixed versions, and most others with the quota coordinator, the tenure of publishers and the old overruns.
One replacement is weaker: jobs that overrun on one quota could not stop each other in turn, and now may, for four instances each (25311a46). That follows from planning an evicted overrun for twice its run time.

## Skips and known issues

- Two tests skipped silently where `make` or `/usr/bin/python3` was missing. They now fail in CI. The test of `SO_PEEK_OFF` still skips below Linux 6.9, since CI cannot install a kernel. Every other skip follows a flag, except that of the orbits' reference data, which CI reports.
- Both `silent-platform-*` entries stay limits. [The journal](open-issues-moves.md#a-silent-platform-costs-a-deadline) shows that each fix breaks another promise.
- `shortened-job-waits-behind-windows` is an open bug: a plan could reserve until the deadline, as it does for a critical task. It was the only entry without a test.
  A wrong guess was that any later window shows it. The job preempts a long one, and waits only for one that seems to leave it time.
- `restore-adds-input-to-stage` and `webhook-misses-replaced-state` were in the manual, and had neither an entry nor a test.

## A second review

The audit's author read the changes that the reviewer, the planner's author and the maintainer of CI had made to checks themselves.

| Change | Verdict |
| --- | --- |
| The three exemptions for the task that an eviction names | Approved. Each needs that task's ID in the ledger's record, and has a planted violation beside it. They trust the planner to name the right task, which must still outrank the job and be urgent or uninterruptible, or hold a window on its budget. |
| Any reservation no longer excuses the lost save of an overrun | Stricter. |
| A borrower has the rank of a lease | Approved. The manual says so, and the other task must still have a reservation and be urgent. |
| `TestThrottledJobKeepsItsShareAndSuspendedJobStops` | Stricter: it measures the share, where the old test counted signals. It failed with 20 times the share, and without the suspension. A busy host can hide an excess, but cannot fail it. |
| The demo's evacuations are checked only with `-idle-host` | Approved, since CI runs the unchanged assertions with that flag. The promises are checked in every run. |

The simulation's rule for save time is off during a fault. Real processes found [two lost saves](audit-of-0.3.0.md#saves-under-contention) near gaps.

## A third review

The maintainer of CI read three later changes, of other authors.

| Change | Verdict |
| --- | --- |
| In the audit, a lease may use the quota of a window until that begins | Approved. The manual gives a lease the quota that no reservation uses, and a planted violation has a window that has begun. |
| A canary that was submitted too near a planned gap may miss its deadline | Approved. Its cell cannot have received it. A planted violation is submitted 0.2 s earlier. |
| A restart of its own agent may discard an ended stage | Approved. Other tasks had that exemption by their reason, which a stage's recall replaces. Planted violations cover another cell and another task. |

## The promises of 0.3.0

An independent tester compared `docs/guarantees.md` at a41727b4 and 560e578f. P1 to P5 are no weaker, except for the gap of a ground link, which the design prescribes.

| Change | Verdict |
| --- | --- |
| A gap excuses `reserved_over_limit` and `late_publication` | The prescribed condition. The checker excuses only an injected gap of that cell, and never metered draw. |
| A cell's division of power among leases is not committed | A wider exception, outside P1 to P5. The design's dispatch requires it, and a lease takes nothing from a reservation. |
| A granted epoch commits once adopted, and the next epoch may commit a fenced job's result | As strong: only the current epoch commits. |
| A silent platform delays results "for 15 minutes", and no longer "until it is fenced" | The same time by default. The text promised too much, and now says that a planned gap does not count. |
| An interrupted array keeps its tasks | Stronger. That was so before, and a refused array now keeps none. |
| Clocks, the agent's own power, `silent_slowdown` and the earliest start | Stronger. |

## Changes after 0.3.0

The same tester read these changes of other authors.

| Change | Verdict |
| --- | --- |
| The demo must save every started job (6db1f2e8) | Approved. It restores the assertion from before 560e578f, less the jobs that never started on the cell, and keeps the count of moved jobs. |
| A timeout at a raised limit is refused, and no longer restarts the job (8ff8170e) | Stricter. The new tests require the same epoch and all work, and the audit's `time_limits` has lost its margin of 3 s. |
| The tests of a move's timeout for power follow the planner's wait (7a0951f8) | As strict for that design: each bound of the wait has a case, except `forbid_suspension`. |
| A reused grant must cause no conflict, where it had to be refused (624319d9) | As strict. The refusal of a conflicting push keeps its test in `checkpoint`. |
| An arriving move counts as a reservation; an urgent task that gains one in the same transaction explains a lease's lost save; a lease may restart for one window while it halves the remaining time; a victim may name an earlier window (3f1ee892) | Approved. Each has a planted violation beside it, and the quick set no longer tolerates a lost save. |
| A job of higher priority that forbids suspension explains a lost save (3f1ee892) | Too wide: it also excused a task with ten minutes of slack that had not yet started. |
| That excuse now needs an instance that ran before the eviction (15e6f3b0) | Approved. The reviewer's violation is planted. |
| A restart excuses a discarded result only if the disk lacks it (161f294d) | Stricter. |
| A dispatched start is early only by both the agent's clock and the true time (c3530bb5) | Approved. A start at or after the true earliest start breaks no promise. |
| A restored stage keeps its failed dependencies (49c7c567) | Stricter: three tests replace an expected failure. |
| The test of a small task in gaps forbids the suspension of its jobs (61795ac7) | The same assertions, in a narrower case. Nothing checks that task's estimate now that its larger rivals may postpone jobs. |
| The expected failure of an extension that reaches the deadline (d3551c99) | Stricter. Its successor also requires the job to resume, and to get all the remaining time. |
| A new rule for the wait for power, and an exact grace period in the simulation | Stricter. A cut does not excuse it, and each exemption but a job's own exit or response has a planted case. |
| Urgency is judged for an instance that starts after its stop, and counts a restarted task's extensions; an earlier job explains one restart; a former lease keeps its rank toward its evictor (bab3aad1) | Approved. Each has a planted violation beside it, and a lost save still needs a task that cannot wait. |
| A new move counts as a gain of a reservation (bab3aad1) | Approved by reading, since the moving task must still be urgent and share the budget. A planted pair followed in 937142c9. |
| The later window of `TestTaskThatFitsOnlyALittleLaterWaitsThatLongForASave` has no slack (bab3aad1) | As strict. A window with slack is now shifted, and has its own test. |
| A late registration no longer excuses a discarded result (59da8011) | Stricter. |
| The resumption in `TestDrainOfAPostponedJobDiscardsNoWorkOnceItResumes` is a minute later (482a0f85) | As strict. A drain now waits for an earlier one, which has its own test. |
| A synthetic job without data is ordered by its first start, and an updated task explains one more restart (bd5df4da) | Approved. Each has a planted violation beside it. |
| A restart is judged only by a disk that was not rolled back since its process began (3330bfea) | Approved by reading. The rule is still stricter than that of 0.3.0. The exemption has no planted case of its own. |
| A job may lose only its stop reserve to a renewed window (d28040be) | Approved. A planted violation loses 1 ms of work. |
| A restated eviction must keep the job's power only until its release (937142c9) | Approved by reading, since the job must leave then. It has no planted case. |
| The [rule on saves](saves-in-one-place.md#the-rule-in-the-simulation) judges the named evictor (64e2692e) | Stricter in four ways, and wider in five. All five are undone: a long job's expiry, an urgent lower rank behind the evictor, a raised time limit, and the corrections of the rules on rank and on power waits. The first two have planted violations. Seed 9517721 passes under the former rule, and 91000005 is an expected failure again. |
| A frozen job is fenced after its save time, and not after one failed save (64e2692e); a window that awaits its predecessor lasts 3 s (669fc102) | Both tests follow a change of the planner. |

The tester loosened one check itself, which a developer approved. The audit's `device_use` ended a use at the cell's event of the exit, which follows the storing of the result, in one run by 1.8 s.
It now ends at the commit that shows `STORING`. So it relies on the cell's report of the job's end, and would miss one that comes too early.
