# Where goodput is lost

**Problem.** With the [fluid plan](fluid-plan.md), the wave gave 0.953 against a target of 0.97, and other workloads 0.82 to 0.94. About twenty constants had changed nothing.

## The account

We sampled every cell twice a second, and listed the fate of every task. `budget_use.phases` of `umbra scenario evaluate --json` now has the same by tenths of a run.
Before this entry's changes, the wave with seed 1 lost these shares of its bound:

| Loss | Share | Can a planner regain it? |
| --- | --- | --- |
| The last 10 s. Nothing waits, since every task that is left is too long to start | 0.018 | Partly. Finish margins take about 0.005 |
| Power without heat | 0.008 | Two thirds is on cells whose heat limit has been cut |
| Free pieces under 50 W; larger ones, of which half is the headroom of ramps | 0.005; 0.004 | Hardly: the smallest task has 12 W, and the mean piece 8 W |
| The steps in which a ramp is published | 0.004 | No, by P2 |
| Work of tasks that did not finish | 0.004 | A third was cancelled. Most of the rest is rigid jobs of over 1,100 W under a surprise cut |
| Tasks that wait or are throttled while the fleet fills | 0.004 | Hardly: they are pinned to busy platforms |

Only the first is both large and reachable, and it is larger still with pinning or at true durations. Free time at the end of an overload is
too short for any waiting task. Only started jobs can move into it, so it is filled by postponing them for tasks that would otherwise expire.

## Each change

Virtual time, 640 cells, means of seeds 1 to 4 or 1 to 8. The noise of such a mean is about 0.001. The gains overlap.

| Change | Wave | Others | Kept |
| --- | --- | --- | --- |
| An urgent batch task may postpone jobs while the plan shows a surplus beyond standard work | +0.003 | Pinned +0.003, oscillating +0.003 | Yes |
| Jobs with too little slack for a whole task yield in turn | +0.001 to +0.002 | Oscillating +0.001 | Yes |
| Large standard waiters hold no load, since pieces never start them | +0.002 | Pinned +0.010 | Yes |
| Pinned work that its platform cannot serve is left out of the fleet's plan | 0 | Pinned +0.003 with the surplus | Yes |
| No job is postponed on a cell in a ramp | +0.001 | Stampede +0.002; a tenth to two fifths fewer moves | Yes |
| An idle planner tries 64 cells instead of 16; 128 gained no more | +0.003 | Stampede +0.004; a seventh to a third more planner time | Yes |
| An idle planner postpones jobs for tasks under 32 W too | 0 | A day +0.004 with the surplus | Yes |
| [The prediction of falls](oscillation.md) leaves the ledger | 0 | Oscillating +0.012 | Yes |
| No hard rule keeps hot tasks from hot cells, or unpinned ones from busy platforms | 0 | Heat cuts +0.002, pinned -0.001 | Deleted; the preference for less busy platforms still gains 0.003 |

The surplus trades standard work for goodput. Its horizon, as a share of the live tasks' mean duration, gives goodput and standard work:

| Horizon | 50% | 75% | 100% | 150% |
| --- | --- | --- | --- | --- |
| The wave | 0.958, 0.912 | 0.959, 0.908 | 0.959, 0.894 | |
| A day on 64 cells without state, two seeds | 0.958, 0.916 | 0.968, 0.916 | 0.977, 0.908 | 0.984, 0.870 |

It is 70%, which keeps standard work at 0.90 in the wave.

## What failed

Several of these are means of only three seeds on 160 or 320 cells, whose noise is about 0.003.

| Idea | Result |
| --- | --- |
| Urgent batch work overtakes every standard task with over 2 or 5 s of slack | +0.002, and standard work falls to 0.81. In the wave's middle, standard work alone fills the fleet, so whatever batch work gets is taken from it. |
| Urgent batch tasks always postpone jobs | The end fills, but no slack is left for cuts: -0.005, and standard work 0.77 |
| The earliest deadline first, instead of the least slack | +0.001; stampede -0.008 |
| Hot cells take only cool tasks; the hottest jobs yield first to a heat cut | At most +0.002 with heat cuts. During a cut of 45 s, a cell mostly works off the jobs that it already had. |
| Hot jobs leave a cell whose heat is cut | +0.003 to +0.006 with heat cuts, for a quarter to two thirds more moves. Jobs with real state could not afford it. |
| Short batch tasks first; no long ones in a backlog | +0.004 and +0.007 with an open end, within the noise of three or four runs; the second starves long jobs |
| Large tasks reserve as they arrive; or search 128 cells | -0.002; and 0 |
| A quarter of the finish margin | +0.001, and stampede +0.004. Not taken, since [real processes](margins.md) need it. |

We did not build dual prices for each pool. The two rows on heat show what steering new tasks by heat can gain, and prices would steer the same tasks.

## Why the targets are missed

We have no proof that they are out of reach. What we know:

- **The wave.** Published steps, cancellations, padding and finish margins cost any variant of this design about 0.012. The target of 0.97 leaves 0.018 for
  packing, heat, surprises and the end, which now cost about 0.03.
- **Heat cuts and pinning.** The [joint bound](joint-bound.md) is 0.94 to 0.95 of the energetic one with heat cuts, and 0.96 to 0.97 with pinning. Half of the
  loss of 0.1.0 would be 0.935 and 0.95, which is 0.99 of those bounds: more than that 0.012 leaves, or all of it.
- **Oscillation.** Half of the loss would be 0.96, which is as much as the wave gives without any oscillation.
- **An open end.** The loss is work in progress at the end. Standard and critical tasks alone, started as they arrive, would have 0.15 of the bound in
  progress, where the target allows 0.09 in all. Only refusing long standard tasks avoids that. We tried to prove a bound for a scheduler that knows only that the
  end lies between 100 and 150 s. Its Lagrangian gave 0.99, because it still knows every arrival and ignores priorities.

On fresh seeds the wave gives 0.955 to 0.959 ([The figures of 0.2.0](measurements-0.2.0.md#goodput-and-windows)). Heat cuts, pinning and an open end are level with 0.1.0, or up to 0.004 below it.
A day is 0.014 below it, and the Alibaba trace 0.007. They lose 0.032 and 0.022 in their last tenth: 0.1.0 ignored priorities and started work late, so it had a backlog left.
A longer horizon for the surplus would regain that on a day, as the table above shows, at the cost of standard work in the wave.

## The worst small tenant

In the wave, small tenants finish 0.99 of their standard tasks, but 0.93 of that work. Over nine tenths of what they lose is tasks above 900 W, half of it pinned. The worst tenant of
each run that we examined lost one task of over 1,400 W, which was half or more of its work. Such a task needs a whole cell in sunlight for its whole duration.

In `stampede` the worst tenants submit an array shortly after a burst, when every job is long and has no slack left; in `overload`, while critical jobs fill the fleet. They are warned, or most of them are.
Letting a standard task within its tenant's share drop jobs beyond their share raised small tenants from 0.89 to 0.93 in `stampede`, but the worst one only from 0.03 to 0.08, and cost 0.005 of goodput.
Limited to drops that lose at most half of the task's own work, it gave 0.92 for at most 0.001 of goodput, and left the worst one where it was. It also revokes reserved windows, and we did not measure that with pinned tasks, so it was not kept.
