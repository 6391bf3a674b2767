# A short cut during a drain discards a job's unsaved work (failed fix)

**Found by** an independent test of moves, as `short-cut-discards-grace-period`.

**Symptom.** A cut of 1.5 s suspended a drained job during its save, in a grace period of 30 s. The job restarted from the beginning, with an hour of slack.

**Cause.** The agent began the move as soon as the job had no power. The [earlier fix](bug-cut-stalls-move.md) continued the grace period only while a pre-copy lasted, and this job had no state to pre-copy.

**Attempt.** The evacuation of a healthy cell waited for the power of a signalled job that saves only on that signal, for up to 10 s and half of the slack of a restart.
That kept the work through a short cut. Under a lasting cut it caused [four regressions](bug-power-wait-costs-deadline.md), three of which rejected a task that otherwise succeeds.

**Outcome.** The fix failed and was undone. The bug [stays open](open-issues-moves.md#a-cut-stalls-a-move) as a case of `cut-stalls-move`.

**Test.** `core.TestEvacuationKeepsItsGracePeriodThroughAShortCut`, an expected failure.
