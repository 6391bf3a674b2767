# Lending unused power

**Problem.** Jobs that draw 35% to 75% of their declared power filled every cell's reservations, and 41% to 46% of the budget was reserved and never drawn.
`generate wave --false-power` on 24 cells reached 0.57 in the evaluator, where true declarations reach 0.94.

## Options

| Option | Result |
| --- | --- |
| Reserve the predicted draw in place of the declared one | Not built. A job that jumps would have to preempt reservations, and a job without a history gains nothing. |
| Give every job a future window, and let the agent backfill | Not built. Each borrower would hold a window within its slack, so tight deadlines bound the gain. |
| The agent alone arbitrates, and the ledger only counts | Not built. A starved job would show as running, and forecasts would not bind leases. |
| Lent power is a negative load in the lease layer (chosen) | 0.885 on that wave, and 0.904 with jobs a quarter as long |

Three choices made the last one work.

- **Borrowers lend too.** With one level, a mean draw of 55% gives at most 0.55 + 0.45 x 0.55 = 0.80. So a lease counts with its job's need, like a reservation.
- **A freed reservation goes to a borrower.** A new owner counts with its whole declaration until it is measured, which would suspend a lease after every exit. A promotion changes no draw.
- **A borrower is never a waiter.** The reconciliation of its cell fits its lease again, or ends it. Without a lease it is an ordinary suspended job, so moves, preemption and quotas needed no new case.

The agent needed no second mechanism either: it lowers each demand to the job's need, and the shedding of a cut divides the rest, leases last.

**Wrong guess: a borrower should keep slack for a reservation.** Ending leases before half of the slack was gone gave 0.884 with 99.6% of the accepted tasks finished, and before
a fifth 0.872 with 98.5%. Using all of it gave 0.897 with 99.9%: a lease that ends early turns into preemption. A lease now keeps 3 s.

**Surprise cuts made a cascade.** In the default wave of 150 s on 96 cells, a borrower that lost its lease could only get a reservation. It moved, counted with its whole declaration on its target, and displaced borrowers there.

| Change, each on top of the last | Goodput | Accepted tasks finished | Moves a task |
| --- | --- | --- | --- |
| None | 0.813 | 0.908 | 0.34 |
| A suspended job may resume on a new lease | 0.854 | 0.963 | 0.27 |
| A move keeps the job's measured need (chosen) | 0.871 | 0.970 | 0.25 |
| Not kept: a move avoids targets with leases | 0.874 | 0.970 | 0.22 |
| Not kept: a displaced lease takes only what the others leave | 0.879, but 0.858 against 0.865 on 48 cells | 0.977 | 0.20 |

Letting such jobs only postpone others halved the planner's time, but cost 0.01 to 0.07 of goodput. The planner needs 1.5 to 2 ms a task here, against 0.13 ms with true declarations, mostly to search for preemptions.

The simulation found one bug, in 500 seeds: a lease that was extended into a window was evicted without a scheduled eviction, because windows after its old end had been skipped.

A lease that was renewed for 300 ms had ended before a relay delivered it, once a second for nine hours. A renewal is now padded by up to 3 s.

## Borrowers yield by slack

Under surprise cuts, 3% of the accepted tasks did not finish, against 0.1% with true declarations. A cut postpones the reservations with the most slack, but it took power from the latest leases, whatever their slack.
Means of three waves with false power on 96 cells, in the evaluator:

| Option | Goodput | Accepted tasks finished | Kept |
| --- | --- | --- | --- |
| The latest lease yields first | 0.849 | 0.969 | |
| A task asks 32 cells for a lease, not 4 | 0.849 | 0.961 | No |
| A new reservation may not displace a borrower; only a large one may | 0.847; 0.852 | 0.969; 0.968 | No |
| A small task borrows before it takes a cell that is half free | 0.852 | 0.966 | No |
| A new lease needs only the job's true draw, from an oracle | 0.838 | 0.948 | No |
| A suspended job displaces the borrowers that began after it | 0.862 | 0.976 | No |
| The borrower with the most slack yields first | 0.857 | 0.978 | Yes |
| And a suspended job displaces those with more slack; with twice its slack | 0.875; 0.874 | 0.988; 0.988 | The second |
| And only if that slack is a quarter of its own remaining time (chosen); all of it | 0.874; 0.863 | 0.989; 0.983 | The first |

The wrong guess was that large tasks lacked a start, since they are half of the work that expires. Easier starts only added jobs for the next cut to lose.
The change also raised three small missions from 0.812 to 0.822, without the last rule. Reserved windows gain little: 0.95 are kept, against 0.94.

On fresh seeds (951 to 953, 192 cells), the evaluator reaches 0.871, 0.889 and 0.879, against 0.847, 0.858 and 0.855. Real processes on 48 cells, which shared two cores and kept their data in tmpfs, reach
0.868, 0.875 and 0.895 on seeds 912, 941 and 942; seed 912 had 0.846 just before the change. They finish 0.991 to 0.998 of the accepted tasks, and keep 0.973, 0.971 and 0.925 of the windows. Every promise held. No idle machine was free for 640 cells.

## Programs

A program's need is its peak over windows of 100 ms, plus 15%. The sandbox lets a job use 95% of its cap, so a steady job draws 87% of the cap, and one that draws 91% gets everything back. Programs therefore
fill at most 87% of a cell, where the evaluator's constant draws need no margin. The floor of a third keeps a fleet of sleeping jobs from being started without bound.

## Overruns

A job that needs more than it declared lost its power to the next waiter as soon as its reservation ended. The share of such started jobs that finished, and the goodput:

| Precedence of an overrun in a long backlog | Mission with only false run times, 6 cells | HPC2N from line 30,000 | HPC2N from line 60,000 |
| --- | --- | --- | --- |
| None | 0.38, 0.919 | 0.72, 0.882 | 0.62, 0.932 |
| Over its own priority, to 4 times its duration (chosen) | 0.88, 0.958 | 0.91, 0.903 | 0.68, 0.921 |
| Over every priority but critical | 0.90, 0.961 | 0.91, 0.903 | 0.68, 0.921 |
| The same without a bound | 0.88, 0.959 | 0.91, 0.903 | 0.68, 0.921 |
| The chosen one, and a job that is predicted to overrun is urgent earlier | 0.89, 0.959 | 0.94, 0.902 | 0.67, 0.927 |

The first runs also showed an overrunning job without state moving between two cells every 15 ms, 6,800 times: it skipped the delay of a move, and accepted a window
that a lease replaced on arrival. Both are now refused.
