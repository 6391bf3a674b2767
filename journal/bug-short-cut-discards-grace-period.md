# A short cut during a drain discarded a job's unsaved work

**Found by** an independent test of moves, as `short-cut-discards-grace-period`.

**Symptom.** A cut of 1.5 s suspended a drained job during its save, in a grace period of 30 s. The job restarted from the beginning, with an hour of slack.

**Cause.** The agent began the move as soon as the job had no power. The [earlier fix](bug-cut-stalls-move.md) continued the grace period only while a pre-copy lasted, and this job had no state to pre-copy.

**First attempt.** The evacuation of a healthy cell waited for the power of a signalled job that saves only on that signal, for up to 10 s and half of the slack of a restart.
That kept the work through a short cut. Under a lasting cut it caused [four regressions](bug-power-wait-costs-deadline.md), three of which rejected a task that otherwise succeeds. It was undone.

**Fix.** The wait is back, but only for a job that can afford to lose it. The first attempt also waited if a restart missed the deadline by its declaration, since only the save could then help.
That was the wrong guess: such a job often needs less than it declared, and was the one regression that no bound removed. Now the drain waits for at most 10 s and a tenth of the slack of a restart, which is
the least of three: by the move's `GraceDeadline`, by the task's present deadline, and until the next maintenance. Without that slack, or in an overrun, the job moves at once, as before.

| Other option | Why it was not built |
| --- | --- |
| The planner aborts a handoff that lacks its save, and waits as it does before a rebalancing | It would cover cuts of any length. But the job keeps its signal and loses its target, and a signalled instance that finds no other target runs its remaining work twice. |
| Waiting for the whole grace period | A waiting move fills its platform's pipeline for up to 10 minutes, just when a cut makes other jobs need it. |

On real processes, a job of 300 W needs 3 s to save, and has a grace period of 30 s. Its cell is drained after 5 s, and cut 0.5 s later. These are single runs on three busy cores.

| Cut | Declared, needed and available time | Before: moved after; resumed at | After |
| --- | --- | --- | --- |
| 1.5 s | 20 s, 12 s, an hour | 1.9 s; the beginning | 5.0 s; its save |
| 8 s | The same | 8.1 s; the beginning | 10.6 s; its save |
| Lasting | The same | 0.4 s; the beginning | 10.7 s; the beginning |
| Lasting, with a maintenance in 4 s | The same | 0.3 s; the beginning | 0.6 s; the beginning |
| Lasting | 20 s, 19 s, 36 s | 0.2 s; the beginning | 1.3 s; the beginning |
| Lasting | 40 s, 26 s, 45 s | 0.2 s; the beginning | 0.2 s; the beginning |

All twelve tasks succeeded. The script looks for the move only after a short cut has ended, so the first two times before the fix are upper bounds.

**A second bug.** An agent got a changed cell record only if some other field had changed too, so it could miss a new or cancelled maintenance window. Its backfill out of contact depends on those windows.

**Cost.** Under a lasting cut, a drain takes up to 10 s longer. Longer cuts, and other moves, lost the work until [the planner took over the wait](bug-cut-stalls-move.md#one-wait-for-every-move).

**Tests.** `core.TestEvacuationKeepsItsGracePeriodThroughAShortCut`, `core.TestEvacuationStopsWaitingForPower` and `schedule.TestAgentGetsEachChangeOfItsMaintenanceWindowsAndQuarantine`.
