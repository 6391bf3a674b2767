# How a job ends at its limits

## A timeout is provisional

**Problem.** A cell ends a job at the `max_duration` or the deadline that it knows, and stores a result. If an update raised that limit before the exit
committed, the planner restarted the job from its last checkpoint (`raised-limit-repeats-work`). That was 11 of the 24 contention seeds that failed among 20,000.

| Option | Result |
| --- | --- |
| Resume from the state in the exit report | The first guess, and the known issue said that this state was later. It is not: the result of any failure repeats the last saved state. The old test had built a report that no agent sends. |
| Capture the present state at a timeout, and resume from that | Not built. It helps only `process` and `automatic` checkpoints, since a suspended job cannot handle a stop signal. |
| The planner confirms a timeout before the cell captures | Not built. It needs a stored field, and out of contact the cell must still decide alone. |
| The cell continues the instance | Chosen. The instance was never killed before the commit, only suspended. No mode loses work, and the planner's restart case is gone. |

The planner refuses an exit at a limit that the task no longer has, and the cell resumes the instance when it sees that record. Both ask `ledger.IsTimeoutRevoked`.
After a restart of the agent there is no instance, and the timeout becomes a planned interruption. Three things had assumed that a timeout is final: the `EXITED` event, which
is now `STOPPED` at the instance's removal; the files of `keep-on-failure`, which the next capture deletes; and a restore, which takes the stored result for the end unless a version follows it, so a checkpoint follows at once.

The 10 of those seeds that still failed at 560e578f pass, and so do 5 more from 5,000,000.

## The deadline has no margin

A cell ended a job without a profile from 1 s before its deadline (`deadline-ends-job-early`), because the planner would otherwise fail it first, without its result.
The planner now leaves the deadline to the cell, which waits for an extension until then. The audit allowed 3 s for this, and now allows only its clock tolerance.

## An extension is a guess

**Problem.** A job that outlasts its plan gets half of its run time more, up to its deadline. That work then counted as needed, so any suspension, and any restart,
made the deadline unreachable (`extension-costs-deadline`; contention seeds 4108469 and 4114728). An extension that did not fit whole was not given at all: a job that was
4 minutes into its run lost the free minute before a window.

| Option | Result |
| --- | --- |
| Extend by half of the time to the deadline | Not built. It survives one short suspension, and others can reserve behind the job. |
| Leave the record, and ignore the extension in `ComputeExpiry` | Not built. The waiters, the fill and the moves would still ask for all of it. |
| Cut the extension to 1 s when the job loses its profile or its instance | Chosen. A waiting lease has the same rule, and every reader of the record follows without a change. |

With that alone, a job before a window would take 1 s at a time, with two decisions each. So an extension that fits nowhere is halved until it fits the free load of its own cell.
It preempts nothing for that, and a job with `forbid_suspension` keeps that load for its save.

On 19 slices of the [HPC2N and RICC logs](usage-profiles.md#goodput) with their requested times, mean goodput in the evaluator was 0.881 before and 0.880 after. Twelve were unchanged, and the others moved by -0.018 to +0.008.

## A shortened plan reserves nothing behind it

`shortened-job-waits-behind-windows` stayed open until [a later fix](bug-shortened-job-waits-behind-windows.md). Commit 2c7f1be4 closed it: such a job also reserved the free load from its predicted end to its deadline, as a stop reserve does. On the same 19 slices:

| Option | Mean goodput | The slice that lost most | Accepted tasks that finish | Reserved windows kept |
| --- | --- | --- | --- | --- |
| No reserve (chosen) | 0.880 | 0.804 | 0.952 | 0.985 |
| A reserve until the deadline | 0.869 | 0.630 | 0.956 | 0.995 |
| The same, only with similar jobs | 0.872 | 0.663 | 0.957 | 0.994 |

In that slice the predictions are right, and a quarter of the power stayed idle while tasks waited, presumably because the reserves cover later falls of the limit. The issue affects only tasks that would be rejected
without a prediction, so that price is too high. The attempt did find a bug: a speed-up counted a stop reserve as time gained, and so committed the same profile again and again.

## A restart is no excuse

The simulation let any restart of an agent discard a job that had ended. It now does so only if the disk lacks that job's saved exit. That found a bug in pipeline seed 6100386: the ledger adopted a partner's claim of a result,
and the partner restarted before it saw that. Its registration named only the dispatched instance, so the adopted one was fenced, and a job that had succeeded was rejected. It now names both. That was 5 of the first 1,800 seeds from 6,100,000.

It also found that a gap can deliver the registration of a dead process after its successor's, which restarted the successor's jobs (seeds 6101766, 6111149 and 6111237). The rule spared that case until it was fixed.

| Option | Result |
| --- | --- |
| The agent stores its earlier boot IDs, and sends them | Not built. It needs a stored field, and a sync before each registration. |
| A boot ID is the process's start time, and a lower one is refused while the cell is responsive | Chosen. An agent whose clock was set back waits 3 s. An upgrade stops every agent, so the random IDs of earlier releases delay none. A leader that has had no heartbeat of the successor yet still accepts the late registration. |

In ground seed 8003580, two rollbacks overlapped: the first removed a result, the process that then started registered, and the second returned the result. The rule now ignores a disk that was rolled back after the registered process began.

In seed 6100678 the checker was wrong. A pause delayed the first response of a session, which set the simulated agent's clock 8 s back between its decision to start a job and the start. The true time was after the earliest start.
