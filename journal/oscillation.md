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

## A prediction is no limit

That design kept its guess in the ledger's limits, which caused two faults. An old leader that was elected again released limits that another had since
replaced. And after repeated cuts to nothing, a critical job waited for 60 s on an idle fleet: it was longer than the last rise, and the ledger said that no power would follow.
The delay of a rise, the headroom of a ramp and the damping also each had their own history of falls.

The ledger now always has the published limits. One history of falls for each limit (`trend.go`) predicts the next, and the prediction only shapes
new profiles. So it can be waived for one task, needs no field in the ledger and no transaction to end it, and cannot endanger P2.
The fallback for stale telemetry and the withdrawal of a rise remain. They smooth nothing: they lower a limit that nobody confirms.

`wave --oscillating 0.5` on 320 cells, means of seeds 1 to 3 (1 to 4 in the last row):

| The oscillation binds | Goodput | Standard work | Decisions a task | Moves a task |
| --- | --- | --- | --- | --- |
| The ledger's limits, as before | 0.919 | 0.86 | 2.3 | 0.05 |
| Every profile but those of critical tasks | 0.932 | 0.86 | 2.9 | 0.15 |
| **Nor a waiting task on a cell that is half free** | 0.931 | 0.86 | 2.9 | 0.15 |
| The same for a quarter; for an eighth | 0.928 | 0.80; 0.79 | 4.5; 5.0 | 0.39; 0.50 |
| A half, and no waiting task in a short backlog | 0.931 | 0.83 | 3.6 | 0.24 |

We had expected no change in goodput. We attribute the gain, and its price in decisions and moves, to postponement, which now makes room only against the published limit, and so fills the rises.
The plain wave is unchanged at 0.954.
