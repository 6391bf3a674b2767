# Why evacuations waited under load

**Problem.** In the mission on 640 cells, about 60 jobs left a degraded cell in 6 to 17 s, for a wire time of 0.6 s. The target is twice the wire time plus 1 s, and a longest pause of 2 s.

**Method.** The mission with times divided by 15, bytes by 200,000 and links 100 times as fast as scaled, on four cores: 48 or 64 cells, of which one degrades every 13 s. The phases
come from the history. A traced build logged each operation, slot, dial and receive rate of the last jobs.

## Where the time goes

Seconds from the fault until half of the jobs, 90% and the last one had finished each phase.

| Phase | 640 cells at `55d6251e`, 170 jobs | 64 cells before, 603 jobs | 64 cells after, 613 jobs |
| --- | --- | --- | --- |
| The fault is committed | 0.02 to 0.05 | Under 0.1 | Under 0.1 |
| The move is decided | 0.21; 0.52; 0.71 | 0.07; 0.19; 1.66 | 0.07; 0.14; 0.39 |
| The pre-copies end, and the job stops | 1.88; 4.66; 10.76 | 2.13; 7.00; 16.41 | 0.90; 1.63; 4.57 |
| The final copy is verified | 2.15; 5.12; 10.78 | 2.44; 7.55; 16.42 | 1.01; 1.68; 4.85 |
| The job has left | 2.20; 5.15; 10.86 | 2.50; 7.58; 16.43 | 1.04; 1.72; 4.94 |
| Its next instance starts | 2.33; 5.16; 19.32 | 2.55; 7.68; 16.58 | 1.08; 1.75; 26.73 |
| A job's pause, from its stop to that start | 0.47; 1.13; 8.56 | 0.25; 1.24; 7.71 | 0.16; 0.39; 23.68 |
| From its stop until the ledger grants it power | 0.8; 13; 134 | 5.3; 23; not within the run | 5.5; 20; 222 |

The last two columns are alternating runs of three fresh seeds, on the same code with and without these changes. The last run of two seeds followed the others.

| Seed | Its four evacuations before, s | After, s | Target after, s |
| --- | --- | --- | --- |
| 21 | 2.9, 7.6, 8.6, 15.6 | 1.7, 2.3, 4.8, 2.5 | 2.3, 1.7, 2.3, 2.5 |
| 22 | 6.3, 5.6, 9.0, 14.5 | 1.3, 1.4, 4.4, 1.8 | 2.2, 1.8, 1.8, 2.4 |
| 23 | 4.1, 4.3, 10.0, 16.4 | 1.8, 1.9, 4.9, 2.2 | 2.3, 1.8, 1.8, 2.4 |

The leader was never the wait. In order of cost:

| Wait | Evidence | Change |
| --- | --- | --- |
| The receivers' rate was 0 | In over a quarter of all pushes. A delta of 2 kB took 1.2 s, and a move has up to six of them. | Each start of a job on a cell with under 150 W of free heat stopped reception for 1.2 s, because the limit of its port counted as heat that it had received. Now only received bytes lower the rate, and only while a job waits for their heat. |
| The target's fetch met a holder out of contact | The last jobs, whose moves were aborted after 6 to 9 s | [A refusal no longer takes 13 s](bug-refused-fetch-waits.md). |
| The crosslink has a quarter of the backplane's rate | 85% of the bytes crossed it, and got 1.1 to 2 MB/s of its 2.3 | A job without a copy goes to a neighbor if it arrives there sooner. |

## Each change's own gain

Single runs of five evacuations, on the seeds that were traced.

| Change | Cells | Without, s | With, s |
| --- | --- | --- | --- |
| The receive rate | 48 | 6.9, 5.6, 7.5, 9.8, 8.1 | 2.1, 3.3, 2.7, 2.1, 2.6 |
| The refused fetch, which only the fourth evacuation meets | 64 | 6.4 | 1.5 |
| Neighbors | | Not measured alone on real processes. The runs with the first change alone were bound by the crosslink. | See below |

The first change alone left the mission on 640 cells at 7.6 to 13.3 s, on a host that lost a quarter of its time. The last jobs took 13 s, as a refused fetch did.

## Choosing the link

| Option | Result |
| --- | --- |
| A neighbor only if its window is at most three wire times later than the other target's | No gain: 1.6 to 4.2 s against 2.1 to 3.3. In a full fleet every window is 10 s or more away, and they differ by more than that. |
| A neighbor unless another cell can run the job at once, with the crosslink at its planned rate | 1.5, 2.1 and 3.1 s where no fetch stalled. The crosslink still ended last, since its receivers' periodic traffic does not yield. |
| The same with half of the crosslink's rate | 1.7, 1.7 and 2.1 s for those three cells; 1.4, 1.9, 6.3 and 3.3 s on seed 22 |
| No balance of the two queues, since a move over the crosslink waits for the backplane too (chosen) | 1.3, 1.4, 4.4 and 1.8 s on seed 22; on seed 21 worse than the previous row, at 1.7, 2.3, 4.8 and 2.5 s against 1.3, 1.6, 4.6 and 1.3. It is simpler. |
| Always neighbors | Not built. A stalled crosslink shows it: 57 jobs in 0.8 s. But no handoff would be acknowledged, and a state with a copy elsewhere would be sent whole, which at true sizes loses jobs. |

At true sizes, the evaluator played five hours of the mission on 64 cells with eight warnings of ten minutes, once. The second option raised the jobs that lose nothing from 65% to 77%, and the warned cell's use of its
backplane from 0.55 to 0.84. Goodput was 0.764 against 0.768. The chosen option gave 75% and 0.82, on a later planner.

**Cost.** Such a handoff is a recovery point on one platform, until the other replicas have fetched it after the evacuation. The job had no copy at all before it.

## What is left

- **Five of the twelve evacuations miss the target.** Two do so by 0.1 and 0.6 s. In the third of each run, the last jobs cross to the one other platform that takes most copies in so small a fleet. A stream got 60 kB/s there
  while its receiver would have taken 5 MB/s. Only the source's platform holds back its periodic copies.
- **The pause misses 2 s for a job without a target,** which 2 of 610 were. No cell can reserve its declared work, so it is saved and waits in the backlog.
- **The pause is not the wait for power.** An instance starts on its target even if its window is later, and three quarters of the running jobs waited over 2 s for that. An evacuation displaces nothing, and it takes only reservations,
  while the power that becomes free in a full fleet is lent. A lease for a job that awaits its window was not tried.
- **With all crosslinks at 50 kb/s, unplanned,** every job that was still running left, the last after 5.4 s, which is the grace time. The jobs that had exited kept their results on the cell, and lost them with it: 15 of 103. That [was fixed](bug-evacuation-leaves-results.md) later.
  On 640 cells no job left, and the source completed three dials to neighbors in 7 s. The simulator's proxy was at its limit of connections, which is the likely cause, and was not confirmed.
- **With links at their scaled rates,** 22 of 159 jobs were saved in 40 s of warning, against 12 of 180, in single runs. The wire time is 55 to 75 s, and the source got about 40% of its backplane, probably because the handshakes of other cells' results take the rest.
  Up to 16 moves divide that equally, because their queue forms in the backplane, which knows no priorities.
- The cold evacuation of an idle fleet is unchanged: 29.2 s, or 1.22 times the wire time.
