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

**Cost.** A job whose rebalancing is aborted has 2 s of slack left. With an agent of an earlier release, a save counts only if it precedes the end of the pre-copy. [Some stalls remain](open-issues-moves.md#a-cut-stalls-a-move).

**Tests.** `TestSignalledJobContinuesAfterAShortCutDuringItsMove`, `TestGracePeriodContinuesWhenPowerReturnsDuringThePrecopy`, `TestOverrunningJobContinuesAfterAShortCutDuringItsEvacuation` and `TestSlowRebalancingIsAbortedOnlyBeforeItCostsTheDeadline`.
