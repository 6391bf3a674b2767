# The audit of 0.3.0

## Problem

Ground cells, imports and exports, ingest, orbit schedules, clock witnesses and block deltas had been tested only by their authors. The black-box audit had no schedules, and several of its rules had been loosened without a review.

## Scripts on real processes

| Feature | What was tried | Outcome |
| --- | --- | --- |
| Deltas and manifest format 3 | Six programs insert, delete, duplicate and flip bytes in sparse files of 0.3 to 80 MB, and check their digest at each resume. Five runs of 1 to 3 minutes, with 0 to 3 ground cells, drains, resets, wipes, damaged packs, handoffs, and gaps of both links | All 30 results equal a run outside Umbra, after up to eight resumes |
| S3 and pipes | MinIO; empty, gzip-encoded and 70 MB objects, odd names, truncated archives; a holder or a server killed during the transfer | No wrong byte. A truncated archive is stored, and fails each task that names it, with that cause |
| Ingest | Twelve files in a gap, with a reset, and a failover at contact; one file on three cells at once; `--platform-only` through a loss and drains | Each artifact has one run, with the right digest. Ten labels were staged, and refused only at contact |
| Ground cells | Downloads and uploads in gaps; all three dead; a crosslink gap; drains; restarts with the wrong flag | Two stalls, below |
| Orbit schedules | Five orbits of three platforms, a failover every 10 s, and a gap of almost two orbits | One run for each orbit |
| Clock witnesses | All servers an hour ahead for 45 s, with a killed, paused or transferred leader, restarted agents, two shards, or only a ground cell in contact | No task expired, and no schedule ran early |

Imports from a registry were tried [after the release](#after-the-release).

| Finding | Cause | Fix |
| --- | --- | --- |
| The drain of the last ground cell never ended | A result kept its ground copy until another ground cell was designated | A cell that leaves service releases it. The copy returns with a ground cell |
| An upload whose three cells fell silent failed on every repetition, although others were connected | Only a commit replaced silent replicas, and that needs one cell that takes the data | A repeated upload moves if connected cells can complete it. Otherwise it keeps its staged parts for the next contact |
| A task whose deadline or `max_duration` was raised in a gap failed at the old limit | The cell enforces what it knows, and the ledger took that for the job's fault. The audit's `time_limits` found it in contact, 120 ms before the old deadline | The job restarts without using an attempt. Refusing updates in a gap would have left the race in contact |

### Saves under contention

A script submitted about 55 programs in 80 s to 3 or 6 cells: with a stop signal or automatic checkpoints, some without suspension, a third of them overrunning, all with minutes of slack. It added drains, maintenance, cuts or gaps, and
in most runs a power quota. Each program prints its step, so its logs show what a resume has lost. Runs without gaps lost nothing in 81 resumes. With gaps, 7 of 220 resumes lost work, all in runs with a quota.

| Cause | Outcome |
| --- | --- |
| A suspended job got its power and its move together, at contact. The heat of the transfers delayed the power, and the agent took that for a cut, and began the move without the stop signal | Fixed: the move waits for a grant that is only delayed |
| A task that waited for a save was dispatched, and so took its quota at once | Fixed in 829283fd: no task is dispatched on the quota of a lease that is saving |

One trace shows each cause. Two more losses match the first, and one had a third cause, fixed in 2122168a: a window took its quota at its commit, just before its start. With all three fixes, two runs lost nothing in 32 resumes, which is too few to show much. Two losses were not diagnosed: in both, an overrunning job lost its quota and was evicted without a save, within seconds of a gap.

## The audit's new rules

A schedule on an interval of 2 s and one on artifacts run through every fault, and are replaced every few seconds. Each occurrence must have one whole run, from one definition. A webhook, whose receiver
refuses a tenth of the requests, must get the end of each of their tasks under one ID.

A review found five exceptions too wide. Each now has a planted violation just outside it.

| Rule | Excused before | Excuses now |
| --- | --- | --- |
| `starts` | Any start on a draining cell that ever had a maintenance | A window that was reserved before the drain of that maintenance |
| `completion` | "Did not exit" for any job; any end of two canaries of a gap | Only for programs; a cancellation for one, and a missed deadline for the other only in a disturbed or unplanned gap, or after a late submission |
| `limit_cuts` | Any limit in a gap | The highest true limit since the last contact |
| `stage_starts` | A dependency without a recorded exit | Nothing: the time of its success replaces the event |

A wrong guess: the first fix of the raised time limit passed its planner test and did nothing on real processes, because the agent copies an exit report field by field.

## The run under load

At 2122168a, with seed 4, three servers, 8 cores and data in memory, on a host with a load average of 200 to 250. It took 12 minutes. These 17 of the audit's faults ran in this order:

`wipe_agents`, `kill_everything`, `corrupt_then_drain_agent`, `kill_servers`, `add_shard_with_cells`, `pause_servers`, `roll_back_servers`, `cut_without_quorum`, `gap_with_failover`,
`degrade_cell`, `move_slots_during_failovers`, `kill_agents`, `forecast_ramp`, `gap_with_agent_restarts`, `cut_during_failover`, `rotate_token_key`, `gap_with_failing_cell`.

It recorded 18,314 tasks, 80,592 commits, 43 moves, 208 resumed programs, 12,301 outputs, 387 scheduled runs and 804 deliveries. 62 of the 64 checks found nothing, among them all on
durability, outputs, budgets, schedules and webhooks.

| Check | Violation | Outcome |
| --- | --- | --- |
| `time_limits` | Two programs were ended 0.6 and 0.7 s before their deadlines. One was within its declared duration, on a reservation that was 0.6 s shorter. The other's extension had not reached its cell | Open as `deadline-ends-job-early` |
| `completion` | A canary with a deadline in its gap was rejected | The audit's error: it was submitted 3 s after the gap had begun. The rule now requires a submission 1.5 s before it |

A second run, on the product code of 031cb37b with seed 5, played `roll_back_agents`, `full_cut`, `evacuate_to_hot_cells`, `kill_during_drain`, `oscillation`, `cut_between_leaderships`, `maintenance`,
`pause_agents_until_fenced` and `gap_with_cut`. It recorded 9,205 tasks, 224 moves, 187 resumed programs and 175 scheduled runs, and none of the 64 checks found anything. Neither run played the audit's other faults, or `--restore`.

## After the release

An independent tester ran these on 560e578f.

| What | Tried | Outcome |
| --- | --- | --- |
| `--restore` | Three servers, one shard | 36 of 36 jobs succeeded, 18 of them resumed, with 1,072 intact outputs |
| Imports from a registry | Docker and OCI manifests; gzip, zstd, plain and repeated layers; whiteouts; tags, digests and a moved tag; flipped, short and long blobs; indexes | No wrong byte. Two findings, below |
| Defaults of a tenant | With images, deletion, repeated IDs, extreme values and the other flags of `umbra run` | Two findings, below |
| A partner loses a claimed result (8ac4967a) | Three results go to the partner in a gap, and its packs are damaged or deleted. The source lives, dies or returns late, the partner may restart, and the crosslink is up or down: 12 runs | All 36 outputs were right, and no job ran under its claimed epoch. A result is computed again if its source returns only after the partner has reported the loss |

| Finding | Fix |
| --- | --- |
| An import took the first image of an index that matched, such as `amd64/v3`, where a cell takes the lowest variant of an uploaded layout | It takes the lowest |
| An import stored a Helm chart, a Windows image, or an arm64 image despite `--architecture amd64`. Only its tasks failed | It is refused |
| `umbra run --max-duration 20h` declared 20 hours, although the tenant's default was a minute | The limit only shortens that default |
| The Python executor's defaults ignored `max_duration`, `earliest_start` and the draw of devices, so those specs were refused or rejected | It follows `umbra run` |

## What the audit does not check

Compared with P1 to P5 and the rules of [Guarantees](../docs/guarantees.md):

- P5 under a partition between servers. It pauses and kills them; the scenario runs cut their links.
- `silent_slowdown`, the comparison of quantities in `false_reason`, and `ledger_time` against real time.
- `unverified_copy`, since verification is not visible from outside. It damages and wipes disks, and compares results.
- Ground cells, ingest, orbit schedules and wrong clocks, which only the scripts above covered.

## Wrong guesses

- Two runs on 4 cores of a host with a load average of 300 to 2,400 reported refused submissions, unfinished cohorts and slow repair. Calls took 1.3 s on average. The audit needs the 8 cores that its README names. A third, on 8 cores of that host, was interrupted before its checks; one of its two cohorts had not finished 90 s after its gap, which was not diagnosed.

## The changes for 0.4.0

The same tester ran these on real processes, on a host with a load average of 50 to 280.

| Commit | Cores | Faults | Tasks | Of 64 checks, these reported something |
| --- | --- | --- | --- | --- |
| f1ed6cf5 | 4 | 6 | 17,075 | `overload`; `recovery`, since repair took over 180 s; `gap_restarts`, for two slow cohorts; `device_use`, the audit's error |
| e4ac7b05 | 4 | 9 | 11,246 | `overload`, for 7 retryable refusals |
| 04bcb275 | 4 | 8 | 6,996 | `gap_restarts`, for a cohort that the audit had submitted 24 s late |
| ac0272f3 | 10 | 8 | 13,312 | None |

The reports on 4 cores are attributed to the lack of CPU time, which the last run supports and does not prove: it played other faults, and the slow repair was not reproduced on either release.
All runs had three servers and one shard. `--restore` on two shards passed at a4e48cea.

| Change | Tried | Outcome |
| --- | --- | --- |
| Data of 0.3.0 | 19 programs in every mode, on two shards, with a gap and a move in progress; after a kill, a shutdown or a backup | Every output was right, last on ac0272f3 after a kill |
| Provisional timeouts | 14 programs whose limits were raised in a gap, alone, with a reset, or with a failing cell | No wrong output. In the run with a reset, on starved cores, 7 had not finished at the script's timeout |
| Saves | Programs with a stop signal under drains, cuts, quotas, critical tasks, gaps and failovers; their logs show lost steps | One bug, below |
| Restored stages | 18 stages with `min-succeeded`; two resumed or had finished while their dependency ran again | Each saw one set of inputs |
| Boot IDs | Repeated restarts in and out of contact, and a copied data directory | Every output was right |
| Scripts of earlier bugs, at 73d8b82b | 259 | 253 pass. Five mix releases, and one misses its trigger |

In two of four runs, an extended job was suspended behind two critical windows, and evicted without its stop signal for a task with 20 s of slack. It lost 36 s of work. 937142c9 fixes that, and it did not recur in three runs.
A lease that starts less than its grace period before a window still loses the seconds that it has run.

Not tried on real processes: the lending of jobs with devices, starts at an estimate, the order of borrowers, the probe of a failing cell's receivers, and a webhook that outlasts the change feed.
