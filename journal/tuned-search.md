# The search of 0.1.0, tuned

This is the design that lost to the fluid plan. It keeps the search that each request makes for itself, and bounds the searches
that fail. The commit "Tune the search: budget displacement, and pace failed fits" has it, and the next commit withdraws it.

## The profile

In an overload on 320 cells the planner took 540 µs a task, of which `ledger.Apply` was 5%.

| Part | Share | Why |
| --- | --- | --- |
| Plans of preemption | 35% | Each copies up to eight cells. A tenant below its share may try one, and among 20,000 tenants nearly every tenant is. |
| Speeding up slowed tasks | 23% | Every visit of a cell reads all of its slowed tasks. |
| Retries of waiters | 19%, partly the first row | They repeat a search that a cell with free load would make unnecessary. |
| Filling cells | 14% | Most offers end in a failed fit. |

## The changes

A token bucket gives optional preemption 10 units of cost for each submission. A cell speeds up its tasks at most twice a second in a
long backlog. Each unit of a fill's wasted cost delays the next fill by 4 ms. An ordinary waiter searches only at its reservation time, and
a search for a late window tries 4 cells instead of 16. We varied them in groups, so none has a figure of its own.

| Setting | Wave on 320 cells: goodput, µs a task | Overload on 320 cells |
| --- | --- | --- |
| Untuned | 0.955, 433 | 0.948, 479 |
| Credit 30, speed-ups every 0.1 s, 16 late probes | 0.946, 235 | 0.942, 205 |
| **Credit 10, every 0.5 s** | 0.950, 243 | 0.937, 166 |
| The same with 16 ms for each wasted unit | 0.945, 213 | 0.935, 171 |
| Credit 3, every 2 s, 16 ms | 0.947, 192 | 0.932, 155 |

## Result

These are single runs of `umbra scenario evaluate` with seed 1. The machine was busy, so times are good to about a third.

| Scenario | Greedy | Goodput before, after | µs a task before, after | Standard work before, after |
| --- | --- | --- | --- | --- |
| `wave` | 0.868 | 0.952, 0.945 | 495, 269 | 0.72, 0.72 |
| `stampede` | 0.661 | 0.911, 0.940 | 1,008, 251 | 0.59, 0.60 |
| `overload` | 0.921 | 0.937, 0.936 | 1,351, 302 | 0.81, 0.79 |
| `wave --flat` | 0.862 | 0.972, 0.966 | 443, 211 | 0.74, 0.75 |
| `wave --heat-cuts 0.75` | 0.710 | 0.870, 0.864 | 534, 358 | 0.66, 0.66 |
| `wave --pinned 0.7` | 0.839 | 0.897, 0.886 | 390, 225 | 0.67, 0.66 |
| `wave --oscillating 0.5` | 0.858 | 0.910, 0.904 | 547, 410 | 0.68, 0.69 |
| `wave --open-ended` | 0.804 | 0.822, 0.818 | 138, 215 | 0.58, 0.57 |

Tuning gains a factor of two to four where the backlog is long, and usually costs half a point of goodput. The stampede gains
three points, because fewer accepted tasks are preempted and then lost. What it cannot do is the larger part: 9% to 58% of its estimates are
accurate, it warns of no rejection, and the worst small tenant finishes between 0% and 25% of its standard work outside the open-ended wave. A request that searches
alone does not know what else waits.
