# Rescuing stranded jobs, and relocating small ones

**Problem.** In the wave, 1.4% of the budget went to jobs that started and did not finish, and tasks of 900 W and
more finished 45% of their work against 70% for all. On a fleet with only a third of the large tasks and nothing else they finish
92%, so most of them are feasible.

**How we knew.** We listed each accepted task that failed, with its size and its slack when it lost its profile.

| Group | Cause |
| --- | --- |
| Jobs within 3 s of their deadline: 0.5% of the bound | Too late for a deferral, so a cut rejected them at once, nearly complete. Or the cell had throttled them during a ramp, and they had no slack to catch up. |
| Large jobs pinned to a platform: 0.4% | A surprise eclipse leaves no cell that fits them. No policy saves these. |
| Small jobs evicted by a rescue | They polled for room every 500 ms, but a cell hands freed load to waiting tasks at once. |
| Large tasks that never started | Small jobs without slack are on every cell, so none drains in time. |

## Each part's own gain

Virtual time, 640 cells, mean of wave seeds 11 and 12, `3ea0c88` with one part removed. Noise is about 0.002.

| Without | Goodput | Accepted finished | Windows kept | Large tasks finished | Decisions, moves a task |
| --- | --- | --- | --- | --- | --- |
| Nothing | 0.952 | 0.998 | 0.966 | 0.56 | 2.48, 0.07 |
| Relocating small jobs | 0.949 | 0.998 | 0.978 | 0.47 | 2.31, 0.03 |
| Cells that shed jobs with slack first | 0.949 | 0.997 | 0.967 | 0.57 | 2.50, 0.08 |
| A move in the last 3 s | 0.949 | 0.998 | 0.967 | 0.55 | 2.49, 0.08 |
| Cells that pull stranded jobs | 0.952 | 0.996 | 0.976 | 0.57 | 2.54, 0.08 |
| Ranking revoked windows first | 0.952 | 0.998 | 0.926 | 0.57 | 2.46, 0.07 |
| 700 ms of slack at a first start | 0.952 | 0.997 | 0.967 | 0.57 | 2.46, 0.07 |
| Raising the size that may postpone others from 64 to 128 W | 0.950 | 0.996 | 0.957 | 0.56 | 2.60, 0.08 |
| The pause after a fill with many misses | 0.951 | 0.998 | 0.968 | 0.56 | 2.48, 0.08 |

Pulling was expected to be the main gain, and only halves the failures. Searching eight times as often for an interrupted large task
gained 0.005 with 20 MB on every job (four seeds, 160 cells).

## Failures

These are means of four to seven workloads of 160 cells, with noise of about 0.002.

- **Moving every suspended job to free load elsewhere** gained 0.001 for two and a half times the moves. A sample of the free load
  showed why: in mid-run it is ramp headroom, lacks heat, or ends within seconds.
- **Relocating for every large task, or jobs of a third of its power,** finished up to 0.64 of the large work against 0.55, but only 98.3% of accepted tasks
  and 86% of windows. The victims revoked reservations in turn, once in a livelock that the evaluator caught.
- **Letting victims run on for 2 s** before the large task starts lost 0.003: it made the start a reservation, which they then revoked.
- **Relocating without evidence of room** lost 1.3% of accepted tasks on 64 slow cells with exact forecasts. Near the end of a run no job exits, so nothing pulled them.
- **Relocating jobs of 20 MB** lost 0.010.
- **Cells that admit only small tasks with much slack**, to keep them drainable, lost 0.001 to 0.006 and finished at most 0.02 more of the large work. A longer lead and more probes for large tasks did no better.
- **Shedding one step ahead of a ramp** gained 0.002 for 0.17 decisions a task. The cell's own order gained more, for none.
- **Keeping hot tasks off hot cells** gained 0.002 where all cuts are of heat; also steering them to cool cells lost that again.

## What remains

Jobs whose state takes seconds to move are not relocated. In the day on Iridium orbits, with 2 to 40 GB a job, large tasks
therefore finish 39% of their work, against 87% for the others, although goodput is 0.97.
