# Where the mission's goodput goes

`scenario generate mission` was fixed before anything was tuned on it, with one exception. Runs that could not finish by the end were omitted, which left 0.93 of the budget offered and no overload. The
arrivals are now calibrated to 1.2.

The figures are from the evaluator: a day at true sizes on 6 platforms of 2 cells, with 60 tenants and 30 jobs a cell, on the seeds 31 and 32. The full fleet would take the evaluator hours. The bound is 0.99 of the budget, and ignores contacts and dependencies, so
these figures understate the share of what is possible.

| Difficulties, each on top of the last | Seed 31 | Seed 32 |
| --- | --- | --- |
| None | 0.995 | 0.995 |
| False run times and power, cuts and failing cells | 0.945 | 0.949 |
| Pipelines | 0.878 | 0.845 |
| State, scenes and results | 0.873 | 0.839 |
| Links: the whole mission | 0.751 | 0.713 |

Those runs still shortened feasible declarations, which [was withdrawn](usage-profiles.md). At c154d4cd, without that and with everyone's later changes, the whole mission reaches 0.754 and 0.727. With times divided by 200, 6 cells reached 0.51 on real processes on a host with a load of 80, and 0.60 in the evaluator. Every promise held.

## The losses

- **Contacts, 0.12.** In a run of 16 hours, the platforms in continuous contact drew 0.96 of their budget, over a relay too, and the one with contacts 0.49 to 0.54. It starts each gap full, and then drains: its jobs need a third of the time that they hold,
  and no stage starts out of contact after a dependency that ended there.
- **Pipelines, 0.07 to 0.10.** Between 2% and 5% of the finished work belongs to pipelines that do not finish. The rest is at the two ends of the run: at first only first stages are ready, and at last only
  short pipelines still fit. In between, the fleet draws 0.96 of its budget.
- **False declarations, 0.05.** A new job needs its whole declared power to be spare, which leaves 0.03 undrawn.

## What was tried on the contacts

Six cells for 16 hours, seed 1:

| Change | With false power and links only | The whole mission |
| --- | --- | --- |
| Lending in contact only | 0.886 | 0.718 |
| A dispatched job lends what its predicted draw leaves, and waiters are dispatched on that | 0.910 | 0.718 |
| It needs its predicted mean over its whole profile (chosen) | Not run | 0.741 |

The last step overbooks a gap by the jobs' overestimates, and backfill starts each next job when one ends early. Jobs that are already running when the gap begins still count until their declared end.

## Filling the gaps

A trace of one cell with contacts showed its reservations full until the end of each gap, and its draw falling to half: jobs that ran at the gap's start counted until their declared end.
Two files at true scale with 30 jobs a cell, one evaluator run each: 6 cells for 16 hours (seed 41), and 12 cells for 12 hours (seed 42). In brackets is the share of their budget that the platforms with contacts drew.

| Change, each on top of the last that was kept | 6 cells | 12 cells | Verdict |
| --- | --- | --- | --- |
| None | 0.762 (0.52) | 0.733 (0.52) | |
| Before a gap, a running job needs only its expected mean over the rest of its profile | 0.791 (0.61) | | Kept |
| The floor of that need is about a twentieth of the declared power, not a sixth | 0.809 (0.67) | 0.761 (0.63) | Kept |
| Expecting only 60% or 30% of the predicted time | 0.807 (0.70), 0.779 (0.77) | | Overbooks, and fills little |
| No batch task is held from a gap's load | 0.778 (0.86) | | 13% of the finished work is wasted: batch pipelines begin, and their later stages displace standard ones |
| Only the first stages of batch pipelines are held | 0.827 (0.83) | 0.789 (0.82) | Kept |
| A stage avoids a cell whose gap outlasts the time at which its consumers need it | 0.836 | 0.784 | No clear gain |
| Expecting 120%, 160% or 200% of the predicted time | 0.834, 0.831, not run | 0.791, 0.781, 0.767 | At 140%: 0.837 and 0.788 |
| Out of contact, a job that outlasts its profile takes power from borrowers | 0.843 | 0.786 | Kept: accepted tasks that finish rose from 0.985 to 0.990 on 6 cells |
| A task that is predicted to overrun is not dispatched; 125% | 0.855 (0.82) | 0.794 (0.77) | Kept: accepted critical tasks that finish rose from 0.980 to 0.993 on 12 cells |

**Wrong guess:** more overbooking would fill the end of a gap. Up to half of the load was spare in the plan already, and the rule that holds load back for standard tasks kept the batch backlog from it.

The price is 28% to 33% more transactions on the first file, and 2% of the budget more that is drawn by work which does not count.

## Why real processes got less

One file of 6 cells with times divided by 200 gave 0.729 in the evaluator, and 0.616 on real processes. Without data it gave 0.697, and the platforms in contact drew the same 0.93 in both.
Ten times the bytes and rates changed little (0.594). The time from a job's exit to its success had a median of 1.1 s, in steps of 0.5 s.

That was the emulator. Periodic copies use 80% of the crosslinks, and an emulated link queued 500 ms at any scale, which is 100 s at the true one, for each round trip of a result or an input.
With a queue of 10 ms the median was 0.17 s, and the goodput 0.674. A crosslink's queue now shrinks with the scenario's time. **This gain is the harness's, not the product's.**
Other fixed times still do not shrink: heat is averaged over 1 s, a need is measured in 250 ms, and a first stage waits up to 1 s for its consumers. Their shares were not measured apart.
With times divided by 50, real processes are 0.03 to 0.04 below the evaluator.

## GPUs

The target gives a quarter of the cells GPUs, and the generator had none. They were added, and frozen, before anything below was measured: 15 devices on every fourth cell, and one program in 20 with a device, which is a tenth of the work.
`--without gpus` gives the earlier files byte for byte. On 3 platforms of 4 cells with 30 jobs each, the seeds 1 to 4 **fell from 0.813, 0.798, 0.811 and 0.807 to 0.724, 0.732, 0.743 and 0.698.** A trace of every task and cell showed why:

| Loss, as a share of the budget | Before | After the changes below | Cause |
| --- | --- | --- | --- |
| Work of pipelines with a GPU stage that expired | 0.05 | 0.005 | A task with a device cannot borrow, and every freed reservation went to a borrower. First stages without a device admitted pipelines that the devices could not serve. |
| Cells with devices drew 0.8 in contact, and others 0.97 | 0.03 | 0 | A job with a device lent nothing. |
| Work of pipelines with a stage that was rejected at its submission | 0.015 | 0 | Its declaration missed the deadline, and its tenant had no profile. The other stages ran. |
| Other work that does not count | 0.025 | 0.02 | Mostly stages of 150 W and more, which no single exit serves, and which reserved only just before their expiry |

Each row is the mean of the seeds named, one evaluator run each. **A run varies by about 0.01 with any change of the order of events,** so smaller differences mean little. "No data" is `--without data`, which takes half the time.

| Change | Files | Without | With | Verdict |
| --- | --- | --- | --- | --- |
| A job lends what exceeds its device's power, and a vacant device gets the freed reservations | 1, 2, 4 | 0.708 | 0.774 | Kept |
| The second half alone, taken from the final set | 1, 2, 4; no data | 0.821 | 0.835 | |
| A gap is overbooked for tenants without a profile, by what other tenants' first jobs used | 1, 2, 4 | Gaps draw 0.86 to 0.89 at midday | 0.92 to 0.96 | Kept. Its goodput was measured only together with the trials and the larger queue: 0.781 to 0.817 on the seeds 1 and 2. |
| An urgent stage reserves a window | 1, 2, 4; no data | 0.826 | 0.832 | Kept. It is worth more in [`pipelines`](pipeline-admission.md#windows-for-urgent-stages). |
| That, with trials for the stages of new tenants, a new plan for any expired stage, and no device window in a gap | The same | 0.783 | 0.815 | Kept; the last three were not measured apart |
| A new pipeline is rejected while an urgent stage that would precede it waits for a device | The same | 0.815 | 0.832 | Kept. The windows kept rose from 0.91 to 0.97 on seed 4. |
| A stage is urgent after 20% of its slack, not 40% | The same | 0.832 | 0.834 | 25% was kept, for `pipelines` |
| Leases are dispatched for 30% beyond the gap's end | 1, 2 | 0.781 | 0.777 | Dropped |
| A gap expects 100% of the predicted time, not 125% | 1, 2, 4; no data | 0.835 | 0.821 | Dropped |
| A queue of pipelines may always hold a quarter of the supply, for the end of the overload | 1, 4; no data | 0.775 | 0.776 | Dropped |
| An urgent stage counts as within its share up to 25% of the fleet, not 5% | 4; no data | 0.756 | 0.764 | Dropped: within the noise, and less fair |
| All that was kept | 1 to 4 | 0.716 | 0.827 | |

Trials were first tried for every task of a new tenant, which would accept a single task that plainly cannot meet its deadline. Only tasks with a group get them.

**What remains,** of a bound of 0.99, in the files without data:

| Loss | Share | Cause |
| --- | --- | --- |
| The last four hours | 0.06 | The generator omits what could not finish, so 0.6 and 0.15 of the budget arrive in them. The bound ignores dependencies. |
| The first six hours, on the platforms with contacts | 0.03 | The first gap begins before any backlog or profile exists. |
| The first two hours elsewhere | 0.015 | Only first stages are ready. |
| Free or reserved in between | 0.04 | Platforms in contact draw 0.96 to 0.97, and the others 0.90 to 0.96. A new job needs its declared power to be spare. |
| Work that does not count | 0.03 | No cause has more than 0.004. |

No job with a device starts in a gap, so a third of the devices are mostly idle. That costs GPU work, but little goodput while other work waits.

## With GPUs, on fresh seeds

The mission has 3 platforms of 4 cells with 30 jobs each, and times divided by 50; `pipelines` has 16 cells. Three clusters shared five cores of a busy host, with the servers on a disk and the agents in tmpfs. Every promise held.

| Seeds | Real processes | Evaluator | Evaluator before these changes |
| --- | --- | --- | --- |
| Mission, 2021 to 2023, at d3bb9453 | 0.796, 0.818, 0.797 | 0.826, 0.828, 0.806 | 0.719, 0.750, 0.705 |
| `pipelines`, 2011 to 2013, at ef1b3573 (evaluator: d3bb9453) | 0.895, 0.896, 0.901 | 0.899, 0.889, 0.903 | 0.885, 0.883, 0.891 |

Real processes are 0.01 to 0.03 below the evaluator. Delays that do not shrink with the scenario's time are the likely cause, and were not measured apart. An earlier run on seed 1 reached 0.798, kept 0.93 of its windows, and [violated P1 once](bug-postponed-lease-keeps-decision.md).
A day of 48 cells with 60 jobs each (seed 2003) did not finish in the 29 minutes that it had.

**No run of the full size has finished.** Two larger runs were stopped after 29 CPU minutes each, so they have no goodput. From the sixth hour on, their platforms drew these shares of the budget:

| Run | Stopped at | In contact | With contacts |
| --- | --- | --- | --- |
| 96 cells with 60 jobs each | 13 hours | 0.98 | 0.88 |
| 640 cells with 15 jobs each | 11 hours | 0.93 to 0.94 | 0.83 |

At that rate, 640 cells with 60 jobs each would take about six hours.

## The evaluator's speed

A day of 12 cells with 30 jobs each took 190 s of CPU time. **Wrong guess:** the reconciliation of leases was taken for the main cost, and had 14%. The agent core had 45%.

| Change | Gain |
| --- | --- |
| The model of a push polled its receiver every 10 ms, and advanced the sender each time | With the next two rows, 190 s to about 120 s |
| Shedding computes each job's key once, and a report that changes no replica copies no record | Shedding had 16%, and afterwards 5% of a shorter file |
| A checkpoint that changes no load skips the reconciliation (**withdrawn**) | At most 8% of the time. Goodput was 0.005 to 0.013 lower on each of four seeds. Switched alone, it gave 0.824 and 0.834 against 0.835 and 0.837. The cause was not traced. |
| A synthetic job without power polled for its first 250 ms of work | 86 s to 45 s without data. Real agents polled too. |
| Links are divided with a heap, and from 200 flows on at most 400,000 times a run | The network had 57% of a run on 640 cells; the heap alone left 48% |

The profile is now flat: the planner has half, and the reconciliation half of that. The cost grows with the cells, and with the square of the jobs on each.

## The bound

The [bound with contacts](../docs/scenarios.md#the-bound-with-contacts) delays each task to its first contact, and limits a platform in a gap to the tasks that had arrived. On 100 small instances it is
never below the exact fluid optimum, and totals 1.03 times that, where the plain bound totals 1.18. It lowers the mission's by only 0.2% to 0.5%: two thirds of the platforms are always
in contact, and a scheduler that knew every true run time could fill each gap but the first. Reports keep the plain bound, so that earlier figures stay comparable.

The final figures are in [real-tenants](real-tenants.md).
