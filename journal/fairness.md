# Shares that hold against floods

**Problem.** Power and energy quotas have no default, because any fixed number either wastes an idle fleet or protects no one.
Shares do that job. But a share was at least 25% of the fleet, so four tenants could take all of it at their own priority.

**Workload.** A wave on 160 cells at 0.9 of the budget, whose tenants finish 92% of their work, plus a flood of 300 tasks a second of 60 W for 20 s:
more than the whole fleet. Virtual time, one seed. The others leave about 15% of the budget unused, which the flood should get.

| Flood | Others' work finished | Flood's share of the goodput | Goodput |
| --- | --- | --- | --- |
| None | 0.92 | | 0.945 |
| Standard, due in 60 s | 0.81 | 0.21 | 0.958 |
| Standard, due in 26 s | 0.79 | 0.23 | 0.959 |
| All critical | 0.79 | 0.23 | 0.956 |
| Tasks of 850 W | 0.80 | 0.23 | 0.960 |
| Due in 26 s, from four tenants | 0.71 | 0.32 | 0.957 |
| The same, with the 25% minimum | 0.64 | 0.38 | 0.959 |

Marking a flood critical gains it nothing. What the others lose falls on their largest tenant, which is itself beyond its share (80% to
about 52%), and on large tasks (72% to about 59%); their tasks under 50 W still finish 93%.

| Option | Result | Kept |
| --- | --- | --- |
| A minimum of 5% for everything | The plain wave fell from 0.944 to 0.916: its largest tenant, with a sixth of the requests, lost started work all the time | No |
| 5% for the order of waiters, 25% for losing started work, and no booking beyond the share | Four floods leave 0.74, but without a flood goodput falls from 0.955 to 0.934 | No |
| The same with 10%, and booking stops only while two tasks a cell wait | Four floods leave 0.71; without a flood it costs up to 0.01. On the 640-cell wave: the same goodput, 2.48 decisions a task for 3.01, and 96.6% of windows kept for 92.5% | Yes |
| Exact max-min shares, on paper | With 3,000 tenants the level is about one large job, so most work would be beyond it, in one class | No |
| A cap on the standard class of the whole fleet | Not needed: with 88% standard tasks at 1.6 times the budget, batch finishes 53% of its work and standard 56% | No |

## The worst-served tenant

It finishes 17 to 41% of its work in the wave. The figure ranks tenants with at least 20 tasks by requested watt-seconds, which are heavy-tailed: one
task of 1,800 W for 60 s outweighs 30 mean ones. About half of the large work is not finished, so among some 200 such tenants one always
loses the task that is most of its work. The figure follows the large tasks: it is 0.74 at 0.8 of the budget, and 0.90 on a fleet that has only large tasks.
In a run on 640 agent processes, the four worst tenants finished 59 to 84% of their
tasks, but each lost one of 1,690 to 1,800 W that was 49 to 72% of its work. Three of those were pinned to a platform, and every platform has a cut that
leaves no cell large enough for more than half of the run. Relocation
([relocation.md](relocation.md)) raised the large tasks' share, but hardly the minimum.

## A quota that a move evaded

A dropped job that was moving held a reservation only on its target, which its tenant's usage missed. A fault run showed 963 W under a quota of 900 W.
The random-commands test now checks quotas after every step.
