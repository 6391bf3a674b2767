# How much goodput is left

Goodput was 0.95 of the energetic bound in the wave, and 0.82 to 0.91 with heat cuts, pinning, oscillation or an open end. That bound takes the
smallest of three separate relaxations, so we could not tell a poor planner from a loose bound.

## Options

| Option | Verdict |
| --- | --- |
| One linear program with a variable for each task, platform and interval | A wave would have about 40 million variables. Not built. |
| The same with similar tasks merged | It stays a bound, but lets a fraction of a task run at full power in idle moments. Not built. |
| **Column generation** | The master has about 6,000 rows. A task's best schedule at given prices is a sort. Every iteration gives a valid bound, whatever the solver's tolerances, and the master's value shows how far that is from the optimum. |

A wave converges to 0.1% in six iterations with 60 intervals. With 120 intervals and 0.05% it takes several times as long, and the ratio moves from 0.9987 to 0.9981.
Our first master maximized, and its value never rose; it does once it minimizes the negated work and negates the duals.

## Result

The table has seed 1, and the planner before the fluid plan. [The page of 0.2.0](measurements-0.2.0.md) has the present one.

| Scenario | Joint bound over energetic bound | Goodput against the energetic bound | Against the tighter one |
| --- | --- | --- | --- |
| `wave` | 0.999 | 0.952 | 0.953 |
| `wave --flat` | 1.000 | 0.972 | 0.972 |
| `stampede` | 1.000 | 0.911 | 0.911 |
| `wave --oscillating 0.5` | 0.999 | 0.910 | 0.911 |
| `wave --open-ended` | 0.989 | 0.822 | 0.831 |
| `overload` | 0.964 | 0.937 | 0.972 |
| `wave --pinned 0.7` | 0.961 | 0.897 | 0.933 |
| `wave --heat-cuts 0.75` | 0.943 | 0.870 | 0.923 |

We expected heat and pinning to lower the wave's bound by one or two points. They do not: a scheduler that knew the future and could divide a
platform's power freely would lose nothing to them. They explain two fifths of the loss with deep heat cuts, and a third with heavy pinning. What
remains is packing into cells, padding, and not knowing the future, and this program bounds none of those.
