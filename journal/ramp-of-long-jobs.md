# A long job is shed once for a whole ramp

**Problem.** A ramp of 35% over 90 s without a forecast made 180,828 re-decisions on 640 cells with jobs of hours, for 16,300 jobs that it slowed.
One task reached version 74. Each step lowers the limit at all future times. A job that an earlier step had postponed filled that future up to the
limit, less the headroom for one more step, so it was in the way again two steps later. Being the first in shedding order, it was chosen again.

| Option | Result |
| --- | --- |
| Keep the decision while only its figures change | Not built. The records, the log and the agents' traffic would stay, and the decision's window would be untrue. |
| Shed only the near future: take the profile, and plan it again after the ramp | Not built. It takes two decisions for each job, and gives up the reserved window meanwhile. The choice of a victim could not tell whether all suspended jobs will still fit. |
| Fit the victim's profile below the ramp's expected end (chosen) | One decision, with a reserved window. Later steps meet only the jobs that have not yielded yet. |

A ramp is expected to keep its mean rate until the next multiple of 100 s. Only a job that outlasts that time and has 10 minutes of slack leaves this
headroom, so the scenarios with jobs of seconds are unchanged. It gives the headroom up instead of its profile.

`BenchmarkRampOfLongJobs` has 160 cells, and is deterministic. Figures are decisions, and in parentheses records, for each job that ends up slowed.

| Ramp | Before | With the headroom | And no speed-up of long jobs during a ramp |
| --- | --- | --- | --- |
| One step | 1.3 (1.4) | 1.3 (1.4) | 1.3 (1.4) |
| 20 s | 2.7 (3.6) | 1.8 (2.5) | 1.8 (1.9) |
| 90 s | 10.2 (14.9) | 1.4 (13.5) | **1.4 (1.5)** |
| 300 s | 33.0 (37.9) | 1.9 (17.9) | 1.7 (1.7) |
| Segments after 90 s | 65,854 | 36,726 | 32,765 |

We had not expected the third column to be needed. A speed-up keeps the decision, so its 12 records for each job showed only in the count of revisions.

**Cost.** During the ramp of 90 s, 0.979 of the limit is reserved, against 0.996. That is 1.5 s of the fleet's power. 30 s after the end both have 0.9997 or more.
