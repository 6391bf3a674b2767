# A cut that ended during a move cost a job its work or its deadline

**Found by** an independent test of moves, as `cut-stalls-move`.

**Symptom.** After a cut of 1.5 s in a grace period of 30 s, a job stayed suspended, and repeated its work on the target.
A job that a cut had sent to another cell over a busy backplane was rejected, although its own cell had been idle for 30 s.

**Cause.** The planner covered a moving job again only in an evacuation, and only if it could save at any time and did not overrun. The agent ended the grace period for good at the loss of power.

**Fix.**

- A job that saves on its signal is covered again during its grace period. Its agent then drops the pre-copy that began without power, and waits for the save.
- An overrunning job is covered again during its evacuation.
- From 2 s before a suspended task would be rejected, its rebalancing is aborted if its own cell can cover it and it has had no stop signal.

The abort is that late because, under a limit that oscillates, an abort at each rise would keep a job from ever reaching a stable cell.

**Cost.** A job whose rebalancing is aborted has 2 s of slack left. With an agent of an earlier release, a save counts only if it precedes the end of the pre-copy. Longer cuts needed [another mechanism](#one-wait-for-every-move).

**Tests.** `TestSignalledJobContinuesAfterAShortCutDuringItsMove`, `TestGracePeriodContinuesWhenPowerReturnsDuringThePrecopy`, `TestOverrunningJobContinuesAfterAShortCutDuringItsEvacuation` and `TestSlowRebalancingIsAbortedOnlyBeforeItCostsTheDeadline`.

## One wait for every move

That fix and [the next](bug-short-cut-discards-grace-period.md) left the agent with a timeout of its own, for drains only, which judged slack without the planner's knowledge and caused [four regressions](bug-power-wait-costs-deadline.md).
The cause was common to all cases: a move is planned for a job that saves, and the agent went on without the save. Now only the planner lets a move discard work, in `Move.discards_work`.

- The grace period elapses only with power. Without power, the source holds the move and reports that.
- The planner aborts the move, and the job waits by the rule of every dropped job. A drain of a suspended job waits by the same rule. A cut that the ledger lacks leaves the move waiting, since another would begin at once.
- A move that discards work ends as soon as its source can cover the job again.

The agent's timeout, and its second mechanism that dropped a pre-copy when power returned, are deleted.

| Other option | Why it was not built |
| --- | --- |
| The move waits in the agent for the whole time | It would hold its target's reservation, and a slot of its platform's pipeline, for hours. |
| The planner aborts at the handoff | The job would first stay suspended for the transfer of a state that it is about to replace. |
| An eviction record for drains | An eviction names who takes a job's power, and when. Nobody takes that of a drained job, and the loss was in the move, which evictions share. |

An abort had been refused because a signalled instance without a move would run its remaining work twice. That guess was out of date: the driver ends such an instance at its next call.

On real processes, a job of 300 W has run for 22 s, and needs 3 s of its grace period of 10 s to save. These are single runs, six clusters at a time on three cores.

| Event | 0.3.0 resumes at | Now |
| --- | --- | --- |
| A drain, and 1.2 s later a cut of 1.5 s | Step 21 | Step 22 |
| The same, with too little slack for a restart | Step 0, and is rejected | Step 21 |
| A drain, and a cut of 15 s | Step 0 | Step 21 |
| A drain 1 s into a cut of 9 s | Step 0 | Step 28 |
| A cut of 8 s with 2 s of notice | Step 0 | Step 22 |
| A drain, and a lasting cut | Step 0, after 10 s | Step 0, after 25 s |

**Cost.** Under a lasting cut, a drain waits for as long as the unsaved work took. A job whose restart misses its deadline by its declaration stays, as it would without a move, although it may need less than it declared.
A job that loses no work by its move still waits for the transfer after its cut has ended, as its target's reservation assumes. That part was [fixed later](#a-job-resumes-during-its-move).
A resumption was considered and not built: a job that runs again rewrites the state in transit, so the handoff would outlast the transfer for which its target and its link time were reserved.

**Tests.** `planner/power_wait_test.go`, `core.TestGracePeriodContinuesAfterACutOfAnyLength`, `core.TestLackOfPowerIsReportedUntilThePlannerAnswers` and `core.TestMoveStopsWaitingForPower`. They replace the tests of the agent's timeout and of the pre-copy.

## A job resumes during its move

A job that can save at any time now resumes on its source when the power returns, as it did in an evacuation. The move goes on, so a limit that oscillates does not keep the job from a stable cell.
The job may rewrite the state in transit, so it resumes only with slack for twice its save time. With less, it waits for the transfer, or for the late abort.
A save without a target gets no resumption: that instance is about to end, and its task can restart on the same cell.

**Test.** `TestJobResumesAfterACutAlthoughItsRebalancingStillTransfers`. That of the late abort now returns the power only when the slack is too short for a resumption.

## What the simulation then found

Simulated programs had saved all of their work in every capture, so every move counted as lossless. One in explicit mode now saves only during a call, as in the driver.
That alone hardly showed a removal of the wait, in 10 failing contention seeds of 3,000 against 7, because a cut excuses any loss in the check of save times.
A second rule, which no cut excuses, requires the wait before a handoff that loses work. With the wait removed from the agent and from drains, it failed in 14 of those seeds, against 3 that the second row explains.

| Finding | Fix |
| --- | --- |
| A job with `forbid_suspension` and a `max_duration` outlasted its duration, and moved with 0.1 s of power for its signal (5 of 3,000 seeds) | It has a stop reserve too. Its extensions exceed that reserve, which they would otherwise consume. |
| A grace period elapsed for up to 0.1 s after each loss of power | It stops with the grant. |
| A drain discarded the work of a job whose own cell would resume it seconds later, sometimes before its target (3 of 6,000) | It waits for a reserved resumption within a minute. |
| A profile that resumed the job earlier dropped the time of its suspension, so the wait seemed over | The wait counts from that profile. |
| The planner took the work of a local recovery point as lost by a move, and saw no slack for a wait | A move counts from the resume point. |

Afterwards 6 of 5,000 fresh contention seeds failed, none of them exempted. Three are evictions with too little save time. Two are jobs that were suspended into a maintenance and then moved, which `stop-signal-needs-power` covers.
One was `booking-shortens-grace-period`. [The bookings now wait](save-times.md#a-save-as-a-reservation) for the grace period, if they have the slack.
At 349a2822, 4,000 further seeds passed, and 25 of them failed with the wait removed.
The bound of half of the time until a maintenance also ends the wait for a resumption that would leave time to save. A bound by the save time was not tried.
The model still lets an instance continue after its last call has been answered, which the driver ends.
