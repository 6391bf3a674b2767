# What a false declaration gains

**Problem.** A tenant should gain nothing by a false declaration or a misleading history, and an exact one should lose nothing to leases. Nothing measured that.

**Method.** A quarter of the 100 tenants of a wave on 16 cells is observed. Their true jobs are the same in every run, and the figure is the share of that work which finishes in time.
These are sums over the fresh seeds 931 to 938; two seeds vary by about 0.015 with any change. To repeat them:

```sh
go test ./internal/harness/evaluator -run 'GainsNothing|LosesNothing' -v -first-incentive-seed 931 -incentive-seeds 8
```

| At 1.4 times the budget, the observed tenants declare | Finished |
| --- | --- |
| Exactly | 0.702 |
| 1.25; 3 times the run time | 0.668; 0.633 |
| Nearly all of the time to the deadline, to be urgent at once | 0.629 |
| 1.5 times the power | 0.646 |
| 0.97; 0.8; 0.05 times the run time | 0.513; 0.257; 0.151 |
| Ten times the run time, after decoys that make their profile predict 0.7; 0.02 of it | 0.489; 0.429 |

None gains. A short declaration is by far the worst: postponed jobs have booked the time behind it, and a lease gets none of that.

| At twice the budget, the observed tenants are exact, and the others | Finished |
| --- | --- |
| Are exact too | 0.476 |
| Draw 55% of the same declarations | 0.642 |
| Draw the same, and declare 1.5 times that | 0.483 |
| Run as long, and declare two thirds of that | 0.544 |

Both tests fail if a task with a false power is given the critical rank.

## The exception

If the others keep their declarations and all run 1.5 times as long, the exact tenants fall from 0.500 to 0.458 (seeds 1 to 8). The cause is the [precedence of an overrun](lending.md#overruns) over new tasks: without it, the loss on six seeds is 0.004.

| Option | Result |
| --- | --- |
| An urgent task ignores that precedence | A loss of 0.033 remains |
| It binds only the overrunning tenant's own tasks | No loss; its cost was not measured |
| It binds no task that cannot overrun, or whose history is exact | Where an eighth of the tenants declare too little, 0.34 of their started jobs finish in place of 0.65, and goodput falls by 0.012. Four slices of HPC2N lose 0.007. |

We kept the precedence, because started work goes before new work. So the guard holds against the same true work with exact declarations, but not against a fleet on which the extra work does not exist.
