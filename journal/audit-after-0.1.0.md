# Audit after 0.1.0

The [black-box audit](../audit/README.md) was run by someone who wrote none of the product. It had thirteen findings, of which two broke P2, two P4, one P5, and one
lost committed outputs in a restore. **Finding 3 is [open](#open), and so are parts of 8 and 12.** They cost time or an attempt, and none gives a wrong result.

The last full run was on c9eb4fd, which has every fix below. Four of its 42,572 tasks hung or failed, through findings 3 and 8, and a fifth waited for one of them.
One change of the product followed it, dc9e8af, and had only the short runs on afd4805.

## Promises

The [first audit](release-audit.md#promises) maps the promises of 0.1.0 to checks. These are the later ones. Each check has a test that makes it fail.

| Promise | Source | Checked by |
| --- | --- | --- |
| A recovery point descends from the checkpoint and commits nothing; an instance resumes from the newest that survives | P3 | `recovery_points`, `resume_points` |
| A task starts after its dependencies, and reads their outputs; an array's elements get their indexes and input | Pipelines | `dependencies`, `job_results` |
| A program of several processes gives the result of a run outside Umbra, in each checkpoint mode | Jobs, process mode | `job_results` |
| A cut stops a job in process mode, by the job's own clock | P2 | `suspensions` |
| An update or a requeue is the next decision, happens at most once, and only if it was not refused; an update interrupts nothing | Pipelines | `changes`, `lifecycle` |
| A requeued job continues its chain of outputs | Pipelines | `job_results` |
| An old revision keeps its spec after a change | P5 | `agreement`, `watcher_agreement` |
| A cancellation by group, label or prefix ends the matching tasks, and no later ones | Pipelines | `group_cancellations`, `lifecycle` |
| A cell has no reservation and no draw in a maintenance window, and returns afterwards | Operations | `maintenance` |
| Transfer heat stays within the limit | P2 | `metered_loads`, with evacuations to hot cells |
| A quarantined cell gets no job, and returns by itself | Agent | `starts`, `maintenance`, `recovery` |
| A restore or a forced recovery keeps every earlier task with its outputs, and its report is true | Backup | `restores`, `output_durability`, `job_results` |

## Conditions

Five machines ran servers, eight ran one platform of three cells each, and one ran the clients and simulators. Two clusters of five servers and two shards shared them.
Cluster A had direct transfers. Cluster B had metered backplanes of 300 Mb/s, and short mean times between failures so that jobs took recovery points. Every cell had gVisor.
The load exceeded the fleet's power, and cuts, ramps, drains, maintenance windows and floods ran throughout. A server or an agent that exited was restarted after 1 s.

| Kind | Faults of a full run, which has 455 s of load |
| --- | --- |
| Full disks | Both leaders' and one platform's for 22 s; every server's for 12 s; every cell's for 10 s. A server or a platform restarted during each. |
| Stalled disks | The file system of a leader, of a platform and of every server frozen for 6 to 20 s; a leader's and a platform's disk at 10 IOPS |
| Clocks | Leaders an hour ahead and behind; two servers 2 s ahead, and two behind; all servers an hour ahead, and behind, for 8 s. Platforms an hour ahead and behind, and all of them behind. |
| Handoffs | Twice a cluster, the source and the target wiped within 0.2 s of a handoff that had committed on their two copies alone |
| Links | 3% loss, with duplicates, reordering and jitter, on every server; 25% loss on a platform; both leaders and a platform cut off; a one-way partition |
| Nodes | Power loss of every server, and of every platform; a wiped and a paused server and platform |

A restore run has 100 s of load. Cluster A loses three servers' disks and is forced to recover. Cluster B loses all five, and is restored from backups that are 10 s old.

## Results

A full run has 45 checks, and a restore run the 10 that allow a gap in the revisions. A pair of numbers is for clusters A and B.

| Commit | Run | Tasks | Moves | Outputs | Findings |
| --- | --- | --- | --- | --- | --- |
| afd4805 | 6 faults on two single machines: a flood, slot moves, a drain, and paused and wiped servers and agents | 3,995 | 31 | 2,417 | None |
| c9eb4fd | **Full run** | 21,201; 21,371 | 1,005; 870 | 6,417; 6,504 | **3**, in two jobs of A and one of B; **8**, in one job of A |
| c9eb4fd | 29 faults in three runs on single machines, with `pause_servers` 9 times, `kill_agents` 6 times and `drain_and_wipe_three_agents` 4 times | 21,455 | 157 | 13,947 | **13**, which ended two runs early |
| c9eb4fd | 16 rounds on two single machines, each of which paused the same leader and one other server twice | 9,491 | 0 | 7,815 | **12**, in two rounds |
| e083768 | `bulk/` on five servers without cells: full and frozen disks on both leaders, and a power loss | 423,500 | | | None. The slowest of 467 other submissions took 1.1 s. |
| 45d4632 | Restore run | 4,409; 3,822 | 199; 217 | 1,352; 1,264 | None |
| 45d4632 | 35 of the harness's 53 faults, on two single machines without gVisor | 21,962 | 697 | 11,548 | 12 |
| 2dcad6d | Three rounds of full disks on both leaders, 100 s | 4,439; 5,157 | 199; 231 | 1,892; 1,922 | None. No shard paused for over 0.3 s. |
| 6a715c6 | Full run | 20,344; 20,536 | 947; 850 | 7,046; 6,718 | 3, in two jobs of A |
| 6a715c6 | 34 of those faults, including the other 18, on three single machines; `--restore` | Over 26,000 | | | 10 and 11 |
| 913c84a | The first 225 s of a full run | 10,011; 9,774 | 561; 554 | 3,734; 3,570 | 3 and 9 |
| 913c84a | `--large`, 9 faults | 7,264 | 345 | 4,786 | None |
| 7e8130c | Full run; `bulk/`, with 175,000 tasks | 19,321; 19,668 | 894; 839 | 7,130; 6,727 | 8 |
| 5f78228 | Full run | 19,118; 19,115 | 934; 853 | 4,966; 4,718 | 3 |
| 5f78228, 7e8130c | The harness's faults, on single machines with gVisor | Over 35,000 | | | 6 and 7 |
| c299a07 | Full run, which B left after 110 s; restore run | 21,172 | 873 | 5,879 | 1 to 4 |
| 623992c to a53021f | Three runs of 50 to 200 s, with power loss, partitions, pauses and wipes | 38,178 | 1,944 | 11,277 | 1 |

The last full run had 1,419 updates, 112 requeues, 1,466 tasks cancelled by a filter, 8 maintenance windows and 4,077 recovery points. The copies of 3 handoffs were wiped; the script
missed the fourth. Transfer heat reached its full 150 W, and 420 samples with transfer heat were within 5 W of the limit. Each cluster passed 42 of the 45 checks. The five tasks above
explain every violation: of `completion` and `accounting` in both, of `deadlines` in A, and of `decisions` in B, where a hung job got a decision after the final listing.

## Findings

| | Finding | Cause | Fix |
| --- | --- | --- | --- |
| 1 | **P2.** A suspended job in process mode put its cell 0.375 W over the limit for 0.28 s, and later by 7 to 187 mW in six episodes. | An engine could not be stopped during its launch. The meter's window also began at a report from before the stop. | 20fb137 |
| 2 | A valid maintenance window got `invalid_argument` while the servers' clocks were an hour ahead. | The gateway compared it with its own wall clock. | 7320b9b |
| 3 | A job in process mode hangs after its host's clock is set back. | gVisor makes a relative sleep a deadline on the wall clock, and each image keeps that. | **[Open](#open)** |
| 4 | **A restore deleted committed outputs,** and reported existing tasks as unknown. | A task whose deadline had passed since the backup was rejected before any cell had listed its data. | 82dd517; [restored-outputs.md](restored-outputs.md) |
| 5 | **P2.** A suspended engine used 64 millicores, or 0.5 W, which no meter showed. | A pause does not stop the engine's kernel, and a stop is measured once. | f433f63. The job's processes and supervisor now use 15 millicores together, down from 74. |
| 6 | An outage of the simulator, and so of every backplane, quarantined 3 healthy cells of 18 for 60 s. | Failed copies were blamed on the busiest cells. | 43d5edf |
| 7 | **P5.** A watcher that lagged got a task's later deadline in its earlier revisions. | A spec of over 1 KiB had one row, which an update overwrote. | f52f0b0, 27eff95 |
| 8 | A job whose children had met a full disk failed 115 s later, and was charged the attempt. | Only a failure during the shortage was free. | b3e9424; **[partly open](#open)** |
| 9 | **P4.** With one server down and the leader's disk full, a shard had no leader for 8 s, and 26 deferrals outlasted their deadlines. | A candidate waited for a vote that could not be synced, and ignored pre-votes meanwhile. | 2dcad6d, a71a15a |
| 10 | A drain never ended, and a missing copy of an output was never repaired. | The end of the output's last consumer replaced the repair's due time with the expiry. | 45d4632 |
| 11 | **P4.** A deferred job on a dead cell was rejected 0.35 s after its deadline. | Its work was done by estimate, so it had no deadline timer. | 5e6184f |
| 12 | Two of five servers were paused, two healthy cells were fenced, and 7 jobs restarted. | An earlier pause had lengthened those agents' timeouts by 2.5 s. | c9eb4fd, and [later](bug-slow-leader-fences-cells.md) |
| 13 | A cell whose agent was killed for 4 or 11 s stayed quarantined for 60 s. | Failed copies quarantined it 0.4 to 1 s before it counted as unreachable. | c442dcf |

Finding 7 appeared only on one saturated machine, where the watchers fell a minute behind. The workload now reads old revisions on purpose.

### The wrong guess at finding 1

The job had just saved recovery points, so the first guess was a save, and 1da6b85 stopped metering saves. The history showed more: the job had been granted power for
40 ms, 4.6 s before the excess. A test of the driver then stopped jobs at chosen times.

| The job is suspended | Millicores with 1da6b85 | Without it |
| --- | --- | --- |
| Within 5 ms of its launch, with or without a later save | 40 to 50, in 6 of 6 | 44 to 50, in 5 of 6 |
| 40 ms after its launch | 0, although the launch goes on | 0 |
| While it runs, and is then saved | 0 | 0 |

The observed excess was 50 millicores, which is the launch's 200 ms in a window of 4 s. So 1da6b85 fixed nothing and hid a real draw, and 20fb137 reverts it.

### Not the product

- Jobs of 100 s in process mode missed the harness's timeout in three runs whose platforms had two cores. Their logs show steady steps at a fifth of the speed. With four cores, only finding 3 delayed one so long.
- One program succeeded with a wrong result. Two of its workers had met a full disk, and it ignored their exit codes; the digest is that of 36, 40 and 37 steps. It now checks them.
- On one saturated machine, a submission was refused without a flood, and two watchers learned late of their token's retirement. That machine also took 191 s to repair after 20 aborted drains.
- An earlier experiment saw no gap in four programs' logs for an outage of 2 s. Its logs are gone, so its cause is unknown. Here, all five logs in process mode that were read for it showed their gap.

## Open

- **Finding 3.** The job stays `RUNNING` and holds its power until the clock has caught up. One that got the mode by default leaves the engine at its last chance to meet its
  deadline, and one that declared the mode waits. [Process mode](../docs/process-mode.md) says so. `completion` and its dependent checks still fail on such a job, and are unchanged.
  In the last full run, one of the three hung jobs had met no backward step: its host's clock went forward by an hour, 1 s after its launch. That cause is not established, and the docs do not cover it.
- **Finding 8.** A job in process mode ran through a full disk, and failed 52 s later. Its restart was free, but it failed again on another cell within 4 s, and was charged its only attempt.
  Presumably a worker had died of the full disk, and every later checkpoint held that state. Its log has no message to confirm this. [No fix keeps the other promises](open-issues-moves.md#a-full-disk-damages-a-jobs-state).
- **Finding 12** has since been [fixed](bug-slow-leader-fences-cells.md).
- **Finding 13** is fixed, but only its author has checked that. It had followed 2 of 6 `kill_agents`. A series of failed copies now counts only while its cell sends heartbeats.
  Two one-machine runs of c442dcf with 6 `kill_agents` passed all 45 checks, and a unit test fails without the fix.
- A restore or a forced recovery fails a job that succeeded during the outage, although its cell has saved the exit. That is documented, and it hit 38 jobs in the last forced recovery.
- The meter omits the agent's and the supervisor's CPU time, and the save of a suspended job.

## Changed tests

The lines that 1da6b85, 70b4598, c814230, 19ebeb5 and every commit from c299a07 to e083768 removed or changed in tests and in the checker were read. All but these are as strict as before, or follow a changed mechanism with the same assertions.

| Commit | Verdict |
| --- | --- |
| 70b4598 | Weaker: it dropped the audit's longest jobs in process mode. They are back, with their true duration, except in the last minute of the load. |
| 19ebeb5, 9f5195d | **Weaker on fewer than 8 cores,** where both fault runs of real programs are now skipped, also in CI. |
| feccbcd | Weaker: it replaced a limit on the loss in a reset. f465353 restored that. |
| 855d49c | Weaker by design: a publication that precedes a history counts from its start, since the history cannot know of an earlier outage. |
| e4d4a86 | Narrower by design: a hard link must follow its target in an archive. |
| c9eb4fd | Weaker: the test no longer failed if an unconfirmed server's timeout grew. 1a204f9 restored that. |
| dc9e8af | Inverts one assertion with the behavior. It is as exact, and adds that the pressure falls again. |
| 9bdf3dc, 4e77eed, 3dc413d | An input moved with a tuned threshold. The assertions are the same, and no test states what the old input now gives. |

A second auditor read the changes to the audit's own checks since c299a07. No check accepts more of a history without updates, requeues, cancellations by a filter or a restore. The new rules have three gaps:

- After a restore, `errors` excuses every `out_of_range`, and every missing artifact, whether or not the restore forgot it.
- `errors` accepts any `failed_precondition` of an update or a requeue. Only the requeue of a canary must succeed.
- `maintenance` compares a window with each task's last reservation only. Its meters cover the whole window.

## Not exercised

- Container images, secrets, stop signals, cordons, duplicate agents, and a rolling upgrade.
- That the leaders' load is balanced, and the estimates of start times and of lost work. The audit repeated no performance figure.
- States of over 70 MB, fleets of over 640 cells, and more than two shards with cells on separate machines.
- A clock error of all servers that lasts over 15 s, and a restore onto other addresses across machines.
- A forced recovery whose survivor lacks acknowledged entries was not aimed at.
- The exact cases of findings 10 and 11 were not forced after their fixes. The faults that had shown them were repeated under the same quotas, and neither recurred.
- The restore run, `bulk/`, `--large` and most of the harness's own faults were not repeated on c9eb4fd or later.
- Whether a wiped server rejoined by a snapshot was not recorded.
