# Admitting and shedding whole pipelines

## The problem

At 1.2 times its budget the planner started every pipeline and completed three in ten. It decided task by task: a first stage took any free load, and a later one
waited like a new task until it expired. Most finished work belonged to pipelines that never ended.

The figures below come from `scenario evaluate` on `generate pipelines --duration 3000s`, seed 1, and are the work of complete pipelines over the bound, and the share of
the finished work that was wasted. Independent tasks of the same sizes reach 0.974.

## What decides whether a pipeline runs

I expected a threshold on the admitted work to do most of it, as in the reference scheduler. It did not: the threshold that worked was 20% to 40% of the supply, since priorities and
shares decide who gets that supply, and a batch pipeline gets only what is left. No constant would suit another mix.

| Option | Goodput | Wasted | Verdict |
| --- | --- | --- | --- |
| All stages in one tier, and a threshold of 30% or 50% of the supply (*) | 0.877; 0.822 | 2.6%; 9.5% | Ignores priorities and shares, and needs tuning |
| First stages queue as usual, and the pipeline is rejected at its latest start; later stages rank earlier in their tier | 0.881 | 5.1% | Batch and excess stages starve halfway |
| The same, and later stages move to the standard tier, but the other first stages of a fan-in do not (*) | 0.848 | 5.4% | |
| The same, with those first stages too | 0.926 | 0.2% | A flood of batch pipelines would overtake every standard task |
| A stage moves up only after 40% of its slack, and only to the tier that its tenant's usage allows (chosen) | 0.924 | 0.1% | |

(*) Measured while every generated task made as much heat as it drew power. The bound takes the lower of the fleet's total power and total heat, so it was 4% too high there, and independent tasks reached 0.937. The
generator has drawn heat ratios since.

So the queue is the admission test. It already knows priorities, shares, quotas, pins and every resource, and it does not care how wrong the declarations are. The latest start keeps half of the slack
for the later stages, but at most half of the critical path, so that a batch with a distant deadline can still fill the time until then.

## Telling the tenant at once

The queue alone rejects late: 17% of the offered work, all at its latest start. Two tests move most of that to the first second.

- Each queue measures the work that began while one of its pipelines waited. Once a pipeline has missed its start, a new one is rejected if the backlog ahead exceeds 70% of what that rate starts in time.
- The admitted work that is due by the deadline must fit in 90% of the supply. A tenant within its weighted share of that is exempt.
  My first estimate counted only the cells that were schedulable. An independent tester showed that a gap of 14 s then rejected a pipeline with a deadline of 6 hours. Every cell counts now, with at least half of its rating.

Both constants trade. A rejection is a loss if the overload then ends, as it does in the last hours of `generate mission` (here 24 cells for 16 hours, with pipelines as its only difficulty):

| Share of the rate; margin of slack and path | Rejected at once | This workload | At 2.5 times the budget | Mission |
| --- | --- | --- | --- | --- |
| 35%; 60% and 70% | 78% | 0.924 | 0.929 | 0.886 |
| 60%; 40% and 40% | 70% | | 0.926 | 0.913 |
| 100%; 40% and 40% | 52% | 0.924 | 0.896 | 0.947 |

The chosen 70%, 50% and 50% lie between the last two.

The fluid plan's estimate for the first stage rejected nothing, and for the largest stage it moved 1 to 6 points and left goodput unchanged. A measured rate for each tenant gained only where the next section gains more. Both are gone.

## Small first stages

A first stage of 10 W finds free load anywhere, and its fan-out then waits. In bursts of such pipelines, 33% of the work was wasted at a goodput of 0.61. A pipeline now counts as begun only once 15% of its work has
started; until then its later stages are provisional, and compete like first ones. That gave 0.78 and 3%. The rest is idle time before the next burst, because the margin of the latest start has rejected too much.

## The stages arrive one by one

The API has no call for a whole pipeline, clients send first stages before their consumers, and tenants must need no new field. An accepted task is never rejected with its pipeline.
So while tasks wait for capacity and some pipeline is live, a task with a group waits 0.1 to 1 s for consumers. On a fleet with free capacity it starts at once, and a pipeline that is too long by its declarations is only warned:
declarations are three times too high at the median, and rejecting it would break programs that work today.

## Declarations that fit only at first

In the mission with false run times, 4.7% of the work was still wasted. A later stage that declared 664 minutes, and needed 49, fitted a deadline of 743 and so kept its declaration. It expired after 79 minutes, while its producer ran.
An expired stage that is blocked, or continues a pipeline, is now planned again from its tenant's present profiles. Goodput rose from 0.836 to 0.871, and 1.1% is wasted.

## Windows for urgent stages

A stage that no single exit serves waited until just before its expiry, and only then looked for a window. An urgent stage now reserves at once, so later stages wait less, and the latest start can keep a smaller margin.
More pipelines are then still waiting when the overload ends. The figures are means of four or five seeds of `pipelines` on 16 cells, and of six on 2 cells.

| Change, each on top of the last that was kept | 16 cells | At 2.5 times the budget, one seed | 2 cells |
| --- | --- | --- | --- |
| None | 0.886 | 0.892 | 0.848 |
| An urgent stage reserves | 0.890 | | |
| It is urgent after 20% of its slack, not 40% (25% was kept) | 0.892 | | |
| The margin is 25% of the critical path; 10%; nothing | 0.896; 0.899; 0.893 | 0.922 with 10% | 0.818 with 10% |
| Plus 1, 3 (kept) or 10 times the time that the fleet needs for the pipeline's work | 0.898 with 1 and 10 | | 0.821; 0.841; 0.845 |

With a factor of 8, a burst with one deadline on 2 cells finished 9 pipelines where 16 fit. These gained nothing: admitting 150% of a queue's measured rate, counting the whole supply, ranking a stage by 60% of its slack, and refusing a window that follows its pipeline's latest start.

**The price** is that batch pipelines which have begun hold windows against standard ones which have not. The standard work that finishes fell from 0.93 to 0.92 on 16 cells, and from 0.86 to about 0.80 on 2.

The same work found that the consumers of a small first stage lost their edges when it ended, so each looked like a pipeline that had begun. A review now remembers the members of a provisional pipeline.

Of the 0.10 that remains, 0.07 lies in the last sixth of the run, in which 0.8 and then 0.16 of the budget arrive, and 0.02 in the first twelfth. In between the fleet draws 0.98.

## State

Only three marks are in the ledger: begun, provisional and abandoned. A review finds a pipeline by a search of the dependency graph, bounded at 2,048 stages. An earlier draft merged sets as
stages arrived, which depended on the order in which a replica loads its tasks.

## On fresh seeds

Seeds 101 to 103 give 0.922, 0.924 and 0.924 in virtual time, with 0.3% to 0.4% wasted. Every accepted task finished and every reserved window was kept. Small tenants got 99% of their standard work, and the worst-served tenant 45% to 56% of all of its work.
On seed 1, pipelines of 2 to 5, 6 to 8 and more stages finished 81%, 82% and 85% of their work. `wave` with seed 101 reaches 0.956.

Seed 202 on 16 cells for 12 minutes gave 0.828 both in virtual time and on real processes, where every promise held, in one run at a load average of 50 to 180 on 32 cores. So short a run falls below the
others because no pipeline arrives whose deadline would follow its end, and the fleet runs empty, which the bound does not allow for. No longer run on real processes has been made.
