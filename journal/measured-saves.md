# Planning saves from measurements

**Problem.** The planner charged every job its declared state, and every program a tenth of that for each later copy. [Deltas and filters](deltas.md) thus freed bandwidth that nobody was granted,
and a program that rewrites all of its state overloaded the link unseen.

## Options

`umbra scenario evaluate --copy-ratios 0.2:0.2,0.41:0.6,0.85:0.58,0.2:0.2` gives equal parts of the jobs the ratios of the generated database, raster, weights and log. The ratios are an input of the model: no run of real
processes has such states at this scale. These are mean minutes on `generate failures --platforms 2 --failures 6`, with seeds 401 and 402.

| Plan | Lost with a destroyed cell | At risk with the cell | At risk with the platform | Backplane use |
| --- | --- | --- | --- | --- |
| Declared sizes | 29.8, 27.7 | 30.1, 31.4 | 196, 185 | 0.40 |
| Each job's own measurements | 16.3, 15.4 | 15.9, 15.9 | 83, 81 | 0.85 |
| The true mean ratio before a job's first copy, as an oracle (seed 401) | 14.4 | 14.6 | 68 | 0.91 |
| **The shard's mean, in which unmeasured jobs count as incompressible** | 12.7, 13.4 | 14.2, 14.3 | 69, 72 | 0.89 |

The first plan matters because it chooses the partner, and a later change costs a second full copy. A mean of the measured jobs alone would let one small log admit a hundred large models at a fifth of their cost.

On four platforms with seeds 301 to 303, which were not used for this choice, a destroyed cell costs 14.0, 14.8 and 13.9 minutes, and 72, 74 and 72 are at risk with a platform. The targets were 15 and 90.
Declared sizes give 32.0 and 190 for seed 301. Incompressible states are unchanged: 31.7 and 194, against 31.2 and 195.
At 699470c5, on two platforms with the new seeds 311 and 312, a destroyed cell costs 14.5 and 12.0 minutes, and 71 and 71 are at risk with a platform.

On real processes, a program that declared 5 GB and wrote 36 MB was granted a checkpoint every 10 minutes on a link of 100 Mb/s. After its first point it had the 3 s that it requested.

## Disks and pauses

Measured deltas opened a new fault. A state of 20 GB with a tiny delta would be acknowledged every 10 minutes, and each holder reads all of it each time: 6 GB/s on a cell with 180 such copies.
Acknowledgements are now bounded by an equal share of an assumed 1 GB/s, and the job takes points in between. The figures above precede that bound; with it, seed 302 gives 13.9 and 74. The rate is not measured.
The interval of local points follows the measured pause, which includes the read of a changed large file.

## Keeping the link full

Since d9c07141 a cell sent one periodic copy at a time, so each capture's and commit's latency idled the link. It now begins the next copy once the last has had its planned share of the link, with at most eight in progress.

`generate failures --failure destroy,warn --platforms 2 --cells-per-platform 8 --backplane 5Gb/s --failures 4 --duration 13h --time-divisor 300 --byte-divisor 50000`, on three saturated cores of an otherwise idle machine, with seeds 1 to 3 three times each:

| Scaled-back minutes | Lost with a destroyed cell | At risk in a reset |
| --- | --- | --- |
| One copy at a time (58b60ea1) | 155 to 182 | 5.8 to 6.3 |
| Paced (a43a7e36) | 62 to 95 | 7.0 to 8.4 |

That is still above the 45 to 67 minutes that c299a07 had on another host. In one simultaneous run at a load average of 150, c299a07 lost 168, the paced build 106, and one with 32 copies in progress 125.
Alternating with c299a07 on the same three cores of a busy host, with the data in memory and seeds 1 to 3, 7bad217c lost 83, 91 and 82 minutes, and c299a07 162, 154 and 154. So side by side the regression is gone.
The goodput of those runs was lower, though: 0.884, 0.910 and 0.894, against 0.932, 0.925 and 0.913. The cause was not examined. Every promise held in the runs of 7bad217c.
An earlier run with the data on the shared disk stopped answering after 87 s, and so violated P2 and P4. It had saturated that disk, with over 1,300 of its threads blocked there, and other clusters on the host timed out too. Its logs were not kept.

What remains is CPU time, which this scale multiplies by 300: captures take 26%, the release of old versions 11%, and the senders with their encoding 4%.

## Parity

Parity was counted in backplane crossings, which are what the planner prices, and not run in the evaluator: no variant has fewer than a full copy, so none can lose less work.

| Protection of a delta | Against the loss of a cell | Of a platform | Recovery reads |
| --- | --- | --- | --- |
| A full copy | 1 | 2 | Nothing, on the partner |
| Parity of k jobs on different cells, or platforms | 1 | 2 | k states |
| Parity of the jobs of one cell, or platform, computed there | 1/k, but they fail together | The same | Impossible |
| Reed-Solomon 4+2 of one job | 1.5 | 3 | One state |

Each delta must leave its failure domain once before anything is combined with it. Parity saves only storage.

## What stays open

- `large-job-lacks-remote-copy` remains for incompressible states. The job of its test needs 67 minutes of its link for one copy. At a fifth of that, the same job gets a copy outside its platform every hour.
- `large-handoff-has-one-copy` no longer concerns a job that only declares a large state. For one that has it, a second healthy cell still [needs the whole state](open-issues-moves.md).
- `full-disk-damages-state` is [unchanged](open-issues-moves.md#a-full-disk-damages-a-jobs-state). Pausing jobs near a full disk, or releasing a reserve file, would shorten the time in which a write can fail. Neither closes it, since another process can fill the disk in one call, so neither was built.
