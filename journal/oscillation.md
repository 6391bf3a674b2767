# Oscillating limits

**Problem.** With every platform stepping between 100% and 65% without a forecast, the planner fell below the greedy
baseline, and gave a task up to 14 decisions. Its only defence was to delay a rise by 3 s. A longer rise was booked as
if it would last, and the next fall stranded those jobs. A shorter one stayed 3 s ahead in the ledger, so windows were booked on it and revoked at every fall.

**Options.** Holding the low level for as long as the limit oscillates gives no churn, but on paper only 76% of the budget. We chose to
book each rise for as long as the last one lasted. Plans then fit the low level, and a rise only speeds jobs up, which needs no decision.

Virtual time, 160 cells, one seed; before and after:

| Each level lasts | Greedy | Goodput | Accepted finished | Windows kept | Decisions a task | Moves a task |
| --- | --- | --- | --- | --- | --- | --- |
| 1 s | 0.889 | 0.725, 0.873 | 0.93, 0.998 | 0.28, 0.99 | 10.50, 3.06 | 0.63, 0.02 |
| 1, 2, 4 or 8 s, by platform | 0.892 | 0.761, 0.887 | 0.88, 0.998 | 0.47, 0.98 | 13.58, 2.97 | 1.49, 0.03 |
| 10 s | 0.883 | 0.882, 0.924 | 0.93, 0.994 | 0.88, 0.96 | 6.09, 3.31 | 0.43, 0.05 |
| 1 to 9 s, at random | 0.886 | 0.862, 0.871 | 0.90, 0.991 | 0.80, 0.93 | 8.92, 4.07 | 0.93, 0.07 |

The first version changed nothing at 1 s, because the delay of a rise hid the falls from the ledger; a fall during that delay now
counts. That gave 0.775. The rest came with lowering the least gain that is worth a new profile from 1 s to 400 ms. Expecting the
shortest recent rise instead of the last one did not help.

Greedy stays ahead at short periods, since it knows the true limit and suspends for free. Gradual oscillations are treated as ramps.

## The published limits are in the ledger

At first only the leader's memory held the limits that damping kept back. An old leader that was elected again once released limits that
another had since replaced, and a new leader could release nothing until the cell published again. They are now a field of the
publication's `Telemetry`, so the next publication replaces them with it, also on a leader of 0.1.0, and any leader can end the damping.

We looked at merging the four mechanisms that smooth limits. The delay of a rise and the damping already are one function with two
horizons. The fallback and the withdrawal of a rise lower limits on a timer, and the headroom of a ramp changes no limit, so they stay apart.
