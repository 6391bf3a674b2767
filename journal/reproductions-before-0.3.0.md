# The reported losses, run again before 0.3.0

**Problem.** The scripts that had reproduced the losses and wrong answers of a41727b4 were last run beside their fixes, many changes ago. This entry records one more run of each, on three cores of a busy host.

| Scripts | Commit | Result |
| --- | --- | --- |
| Lost and wrong results, 6 | 08b970b7 | 5 pass. The sixth upgrades one node at a time, which [no longer works](one-protocol-version.md). A copy that stops every node, and expects the logs from before the upgrade, passes with and without a restart after the drain. |
| Other wrong answers and refused programs, 20 | 08b970b7 | All pass |
| Slow and interrupted links, 8 | 08b970b7 | All pass |
| Work in a gap, 3 | 08b970b7 and 7bad217c | All pass with a link plan, and the job's call with `--local`. Without those, a window in the gap is revoked, and a job that waits in its call misses its deadline. The evacuation ran only with a plan. |
| A cut in a gap, which is a limit | 08b970b7 | Did not reach its trigger: it expects jobs to draw a cell's whole limit, presumably including the [agent's 2 W](metered-saves.md). |
| A cut and a ramp against a backlog, with the checker | 699470c5 | Every promise holds on 640 and on 1,280 cells. The cut commits in 2.0 s on both. |
| The same with stateful jobs, on 640 cells | 699470c5 | The cut commits in 1.0 s, and the longest overcommitment in the ramp is 0.6 s. |
| Earlier bugs of moves and stop signals, 10 | 699470c5 | All pass |
| Earlier bugs of checkpoints and jobs, and earlier known issues, 88 | 5c4d93f6 | 86 pass, and two missed their triggers. One read a task that showed no move, and passed in two further runs. The other's job changes too little to get a recovery point now; a copy whose job rewrites 30 MB a second passes. |

The cut of 6,400 cells was not run with its script; [scale-10x](scale-10x.md) has runs of the same load. Nor were the other scripts of earlier bugs run here.

## What the test on slow links exercises

`runner.TestRealProgramsGiveUndisturbedOutputsOverSlowLinks` requires equal outputs and an interruption of each program, but not that each fault meets a running job. The history of one run, with its bound of 8 cores lowered to 3, shows that each does.
Its 36 programs ran behind ground links of 700 ms and 256 kb/s.

| Fault | Effect |
| --- | --- |
| The cut at 2 s | The cell's draw fell from 120 W to 0, and 7 jobs moved. |
| The ramp from 6 to 12 s | Its last step held 70 W of jobs to 40 W. The earlier steps stayed above their draw. |
| The failing cell at 10 s | 14 jobs were evacuated. The cell was wiped at 30 s, and programs ran until 43 s. |
| The leader's crash at 11 s | It came during both the ramp and the evacuation. |

## The known issues that stay

| Issue | Latest attempt |
| --- | --- |
| The seven of restores and recoveries | The [archive](continuous-backup.md) narrows them to the last fraction of a second. They remain for a plain backup and a forced recovery. |
| `former-sole-voter` | [Four options](bug-former-sole-voter-forks.md), one of them built and reverted |
| `majority-clock-error` | [Narrowed](bug-majority-clock-error.md) by the cells' clocks |
| `power-loss-while-storing-result` | [A sync before the capture](bug-crash-while-storing-result.md), measured and not kept |
| `full-disk-damages-state`, `large-handoff-has-one-copy` | [A third attempt each](open-issues-moves.md), measured and not kept |
| `start-overtakes-cancellation` | [Reviewed](bug-start-overtakes-cancellation.md), with nothing built, and listed as a limit |
| `cut-stalls-move` | [Narrowed](bug-short-cut-discards-grace-period.md) for drains |

The `pause-` issues remain under cgroups, because a checkpoint still pauses a job. `window-lacks-unpacked-storage` remains for tasks of 0.1.0, and for an artifact that no connected cell can measure.
