# A drain's wait for power cost a task its deadline

**Found by** two independent tests of the latest fixes. All four bugs were regressions of [the wait for power](bug-short-cut-discards-grace-period.md), and showed when a drained job's power did not return.

| Bug | Symptom | Cause |
| --- | --- | --- |
| `power-wait-costs-deadline` | A restart had 7 s of slack, the move waited 10 s, and the task was rejected. | The timeout judged by `GraceDeadline`, which has margins, whether a restart fits. |
| `power-wait-enters-maintenance` | The move waited inside a maintenance window, and a switch-off stranded its job. | The timeout ignored maintenance windows. |
| `power-wait-ignores-shortened-deadline` | A task whose deadline was shortened in its grace period was rejected. | No update changes `GraceDeadline`. |
| `wait-rejects-overdeclared-job` | A job that declared 40 s, needed 26 s and had 39 s was rejected after a wait of 7 s. | The slack follows from the declared duration. |

**Fix.** The wait was removed. Further bounds on the timeout had fixed the first two bugs, and a trial patch the third. No timeout avoids the last, because the agent knows neither the job's true duration nor that of the cut.

**Later.** The wait [returned](bug-short-cut-discards-grace-period.md) for jobs whose restart has slack by their declaration, which the last case has not. `core.TestEvacuationStopsWaitingForPower` has a case for each of the four.
