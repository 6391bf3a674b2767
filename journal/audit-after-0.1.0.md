# Audit after 0.1.0

The [black-box audit](../audit/README.md) ran on 14 machines, by someone who wrote none of the product. It found no violation of P1, P3, P4 or P5,
and **one of P2, of 0.375 W for 0.28 s, which is [open](#open)**. The runs were short. The [first audit](release-audit.md#promises) maps the promises to checks.

## Conditions

Five machines ran servers, eight ran one platform of three cells each, and one ran the clients and simulators. Two clusters of five servers and two shards shared them.
Cluster A had direct transfers. Cluster B had backplanes of 300 Mb/s and short mean times between failures, so that jobs took recovery points.
Every cell had gVisor. The load exceeded the fleet's power, and cuts, ramps, drains and floods ran throughout.

| Run | Commit | Load | Faults |
| --- | --- | --- | --- |
| 1 | 623992c | 200 s | Power loss of a leader, of all servers, of two platforms during a drain, and of all platforms during an evacuation. Both leaders cut off; a leader cut off one way; a platform cut off. A paused server and platform. A wiped server. A platform's machine destroyed during an evacuation. |
| 2 | c814230 | 115 s | Power loss of a leader, with a wiped disk; of all platforms during a drain; of all servers during an evacuation. A leader cut off. A paused server and platform. A platform's machine destroyed during an evacuation. |
| 3 | a53021f | 50 s | Power loss of a leader, of all platforms during a drain, and of all servers. A leader cut off. |

## Results

| Run, cluster | Tasks | Rejected | Moves | Outputs | Recovery points | Handoffs on a point | Other resumes from one | Violations of 41 checks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, A | 9,990 | 3,876 | 544 | 2,950 | 16 | 16 | 4 | 1 `completion`, 1 `accounting` |
| 1, B | 9,779 | 3,847 | 507 | 2,775 | 1,949 | 15 | 17 | 2 `completion`, 2 `accounting`, **1 `metered_loads`** |
| 2, A | 6,287 | 2,398 | 314 | 1,922 | 20 | 20 | 0 | 0 |
| 2, B | 6,154 | 2,266 | 287 | 1,633 | 988 | 10 | 11 | 0 |
| 3, A | 3,030 | 955 | 125 | 1,039 | 0 | 0 | 0 | 0 |
| 3, B | 2,938 | 926 | 167 | 958 | 628 | 1 | 18 | 0 |

The harness gained [programs.py](../audit/programs.py) and the check `dependencies`. Every program of several processes that finished in time gave the result of a run outside Umbra.

| Kind | Tasks | With more than one instance |
| --- | --- | --- |
| Several processes, `process` mode, declared or by default | 67 | 48 |
| Several processes, `automatic` mode | 53 | 26 |
| Several processes, `explicit` mode | 41 | 22 |
| Array elements that read a cached input | 432 | 42 |
| Tasks that read those elements' outputs | 144 | 4 |

## Three jobs that finished late

In run 1, three jobs in process mode were still running when the harness's timeout of 120 s ended. They succeeded between the
final listing and the read of the usage, which explains `accounting`. Their results were not compared. Cluster B's history shows two causes:

- After repeated cuts, the last to 5%, the [oscillation rule](../docs/scheduling.md#limits) planned for another fall until 65 s after the limit had returned. A critical job
  of 50 s waited 60 s for power although the load had ended. That is as documented.
- The new program declared 50 s, and took 95 s under the engine with a checkpoint every second. It now has 40 steps in that mode, in place of 40 or 100. No check or timeout changed.

## Open

A full cell was metered at 1,200.375 W under a limit of 1,200 W, for 0.28 s, 8 s into a cut. The excess is 50 millicores of a program. A suspended job in process mode
on that cell had just saved recovery points. The engine saves an image whatever the job's power share, and the meter counts that CPU time as the job's, above its grant of 0 W.

That cause is inferred from the history and the code. One attempt to reproduce it, which evacuated a suspended job of 900 MB, metered no excess. The meter averages over 4 s, and
that instance may have ended sooner. 1da6b85, which followed the runs, counts a save as the agent's work, like a capture in the other modes. It changes what is metered, and
not what a save draws. The audit was not repeated on it.

## Not exercised

- Updates, requeues and cancellations of groups, container images, maintenance windows, and a rolling upgrade.
- The harness's own faults on one machine, `--large`, `--restore` and `bulk/`.
- Wrong clocks, slow or full disks, and lossy links.
- States of over 70 MB, and snapshots of a large store. A wiped server rejoined, but the run did not record whether by a snapshot.
- The loss of the only copy of a handoff was not aimed at. Recovery points were discarded twice in each of runs 1 and 2 on cluster B.
