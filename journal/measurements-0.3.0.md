# The measurements of 0.3.0

These are the runs behind [Performance](../docs/performance.md), by someone who wrote none of the code. The authors of three areas measured their own rows: [tenants and the mission](real-tenants.md),
[links](link-measurements.md), [6,400 cells](scale-10x.md) and [64,000](scale-100x.md). Bug fixes landed after each of the commits below, and no timed run was repeated on the release's last commit.

## Method

Three series ran on an idle virtual machine with 32 cores, each on a fresh one. In each, a41727b4 (0.2.0) and the candidate alternated three times, with seeds 401 to 403 and files from the candidate's generator.
Independent benchmarks ran at once on separate cores, and shared the memory and one disk. The servers' data was on that disk, and that of evacuating cells in tmpfs. The memory had been written once beforehand.
The checker found nothing unless a section says so.

## First series: 9a95d0d0

`bench/cell-cost` had two sets of six cores, two comparisons of checkpoints six each, and the cold evacuation eight. In the second round of the candidate and the third of 0.2.0, the host withheld 11 and 39 CPU-s.

| | Candidate | Slurm | 0.2.0 |
| --- | --- | --- | --- |
| Sleeping jobs: cores | 0.0093, 0.0104, 0.0096 | 0.0024, 0.0027, 0.0025 | 1.37, 1.53, 1.67 |
| MB | 43.4, 41.8, 41.2 | 83.6, 82.6, 83.6 | 518, 521, 519 |
| Throttled jobs: cores of overhead | 0.081, 0.094, 0.089 | | 2.92, 2.95, 3.27 |
| Short jobs a second | 191, 152, 185 | 61.1, 60.7, 60.9 | 121, 89, 79 |
| Slot use | 0.886, 0.880, 0.882 | 0.492, 0.490, 0.490 | 0.820, 0.827, 0.725 |
| `evacuation-cold`: seconds, for a wire time of 24 | 29.25, 29.26, 29.25 | | 30.81, 30.84, 30.86 |
| Its longest pause, s | 1.22, 1.24, 1.33 | | 1.40, 1.37, 1.50 |

Checkpoints ran twice for each state, always with the candidate. A single figure stands for two equal ones, unless it is marked.

| Bytes for each changed byte | Umbra | rsync | With 4 KiB blocks | restic | borg |
| --- | --- | --- | --- | --- | --- |
| SQLite: first copy | 0.295, 0.292 | 0.197 | 0.197 | 0.195 | 0.195 |
| Update | 0.198, 0.197 | 2.116 | 0.418 | 13.995 | 19.39, 19.30 |
| Raster: first copy | 0.380 | 0.622 | 0.622 | 0.665 | 0.767 |
| Update | 0.524, 0.571 | 5.148 | 1.241 | 6.81, 6.82 | 7.77, 7.90 |
| Weights: first copy | 0.851 | 0.923 | 0.923 | 0.997 | 0.923 |
| Update | 0.576, 0.579 | 0.926 (once) | No result | 0.997 | 0.926 (once) |
| Log: first copy | 0.296, 0.267 | 0.185 | 0.185 | 0.181 | 0.174 |
| Update | 0.243, 0.231 | 0.201 | 0.380 | 0.188, 0.190 | 0.177, 0.218 |
| Insertion, in MB | 0.51 | 0.31 | 3.91 | 0.34, 0.32 | 1.06, 0.20 |
| EPSG: first copy | 0.246, 0.247 | 0.182 | 0.182 | 0.192 | 0.197 |
| Update | 0.417, 0.413 | 0.413 | 0.327 | 1.34, 1.05 | 6.02, 2.50 |
| GeoTIFF: first copy | 0.507, 0.503 | 0.814 | 0.814 | 0.935 | 0.816 |
| Update | 0.539 | 0.947 | 0.999 | 5.18, 3.87 | 6.46, 2.88 |
| Model: first copy | 0.875, 0.867 | 0.938 | 0.938 | 0.998 | 0.937 |
| Update | 0.802, 0.826 | 0.938 | 0.939, 0.938 | 0.999, 0.998 | 0.937 |

Both runs of the weights reached our timeout of 230 s among the peers' updates. Plain rsync was repeated alone on a busy host, where it took 71 s.
Umbra's first copy of text or of a database is 1.3 to 1.6 times rsync's, and that of the weights took 28 s against rsync's 9 to 10, since only Umbra's link was limited to 1 Gb/s.

## Second series: 07f30567

The wave had eight cores. The leader's crashes and then the cut had eight, the two evacuations four each, and the remaining rows eight.

| | Candidate | 0.2.0 |
| --- | --- | --- |
| `wave`: goodput | 0.957, 0.950, 0.950 | 0.958, 0.953, 0.955 |
| Standard work | 0.895, 0.902, 0.904 | 0.897, 0.902, 0.907 |
| Accurate estimates | 0.812, 0.805, 0.809 | 0.796, 0.806, 0.808 |
| Windows kept | 0.984, 0.989, 0.985 | 0.988, 0.986, 0.984 |
| Accepted tasks finished; critical ones | 0.999; 1.000 | The same |
| p50, ms | 2.6, 2.5, 2.8 | 2.6, 2.5, 2.6 |
| p99, ms | 7.9, 7.7, 9.3 | 8.6, 9.4, 14.3 |
| Of the worst 10 s | 11.4, 11.1, 14.7 | 17.7, 15.0, 30.1 |
| The planner's time for that wave in the evaluator, µs a task | 176, 176, 196 | 131, 152, 155 |
| `leader-kill`: longest gap, ms | 37, 37, 33 | 23, 30, 40 |
| `leader-isolate` | 163, 172, 173 | Not run |
| `cut`: acknowledged, ms | 313, 353, 310 | 352, 275, 334 |
| At a watcher | 359, 394, 389 | 373, 286, 344 |
| On the meters | 25, 28, 36 | 39, 35, 62 |
| `backlog`: 90% filled, s | 0.36, 0.30, 0.28 | Not run |
| `evacuation-warm`: seconds, for a wire time of 24 | 4.57, 4.41, 4.83 | 4.26, 4.01, 4.24 |
| Its longest pause, s | 0.39, 0.43, 0.33 | 0.33, 0.41, 0.37 |
| `evacuation-hot`: seconds | 8.93, 9.40, 8.95 | 9.92, 11.75, 16.16 |
| Its longest pause, s | 0.77, 2.10, 1.41 | 2.09, 1.94, 1.74 |
| `wave --false-power`, seeds 911 to 913: goodput | 0.837, 0.838, 0.835 | Not run |
| Accepted tasks finished; critical ones | 0.960, 0.960, 0.964; 0.999, 1.000, 0.999 | |
| Windows kept | 0.935, 0.924, 0.907 | |
| p99, ms | 36, 44, 41 | |

Seed 912 had one violation of `P1/silent_slowdown`, whose history we did not keep. [Its entry](bug-postponed-lease-keeps-decision.md) has the likely cause.
The wave's goodput is lower than that of 0.2.0 on each seed, by 0.001 to 0.005, and the planner takes 16% to 34% more time.

## Third series: c49f67e7

Each benchmark had the whole machine.

| | Candidate | 0.2.0 |
| --- | --- | --- |
| `umbra bench --eclipse`: p50, ms | 8.0, 7.6, 7.4 | 6.2, 6.1, 5.9 |
| p99, ms | 33.7, 27.9, 27.5 | 28.0, 27.2, 26.5 |
| Deferred | 0.41, 0.44, 0.44 | 0.49, 0.50, 0.50 |
| Estimated goodput | 0.938, 0.936, 0.931 | 0.947, 0.935, 0.935 |
| Windows kept | 0.989, 1.000, 0.988 | 0.979, 1.000, 0.982 |
| Backlog, in thousands | 33, 35, 36 | 30, 32, 38 |
| 40,000 unary calls: p50, ms | 7.6, 6.8, 9.7 | 6.2, 5.5, 5.7 |
| p99, ms | 27.3, 24.9, 43.5 | 27.3, 21.7, 23.2 |
| 75,000 streamed requests: decided a second | 54,075, 54,328, 53,606 | 76,069, 73,445, 75,090 |
| p50, ms | 3,236, 3,144, 3,322 | 232, 337, 9.7 |
| p99, ms | Unanswered | 588, 566, 17.9 |
| Unanswered requests | 51,052, 35,544, 66,964 | 0 |
| `evacuation-fast`: seconds, for a wire time of 4.8 | 5.98, 6.01, 5.99 | 6.29, 6.35, 6.35 |
| Its longest pause, s | 0.23, 0.23, 0.19 | 0.26, 0.18, 0.18 |

**The streamed rate is a regression of more than a quarter.** It was found after the last change of code, and was not profiled. The loop's [higher cost for each submission](speed-after-lifecycle.md#the-loop-has-less-spare-time) is the likely cause.
We did not search for the highest rate that has a short p99.

## The evaluator: 699470c5

Seeds 401 to 403. The first seven rows were repeated at 29acd98a, with the same goodputs. `day` on 640 cells did not finish in ten minutes with either commit, on a busy host.

| File | Goodput | 0.2.0 | Greedy | Accepted tasks finished | Windows kept | In 0.2.0 | Accurate estimates |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `wave` | 0.956, 0.948, 0.950 | 0.958, 0.952, 0.950 | 0.87, 0.87, 0.86 | 0.999, 0.999, 0.999 | 0.986, 0.987, 0.986 | 0.982, 0.988, 0.986 | 0.82, 0.80, 0.82 |
| `wave --flat` | 0.977, 0.976, 0.974 | 0.977, 0.975, 0.973 | 0.87, 0.87, 0.86 | 1.000, 1.000, 1.000 | 0.999, 0.999, 0.999 | 1.000, 0.999, 0.999 | 0.81, 0.83, 0.79 |
| `wave --heat-cuts 0.75` | 0.871, 0.888, 0.882 | 0.872, 0.890, 0.883 | 0.71, 0.85, 0.84 | 0.999, 0.999, 0.999 | 0.982, 0.987, 0.981 | 0.982, 0.989, 0.980 | 0.75, 0.79, 0.77 |
| `wave --pinned 0.7` | 0.896, 0.899, 0.892 | 0.896, 0.897, 0.895 | 0.83, 0.83, 0.83 | 0.997, 0.999, 0.995 | 0.924, 0.972, 0.973 | 0.926, 0.971, 0.969 | 0.66, 0.66, 0.68 |
| `wave --oscillating 0.5` | 0.931, 0.925, 0.927 | 0.935, 0.925, 0.934 | 0.87, 0.86, 0.86 | 0.998, 0.992, 0.995 | 0.968, 0.971, 0.970 | 0.975, 0.971, 0.970 | 0.73, 0.70, 0.72 |
| `wave --open-ended` | 0.808, 0.811, 0.803 | 0.804, 0.809, 0.799 | 0.80, 0.80, 0.80 | 1.000, 1.000, 1.000 | 0.992, 0.995, 0.988 | 0.988, 0.997, 0.990 | 0.82, 0.85, 0.83 |
| `stampede` | 0.945, 0.955, 0.959 | 0.947, 0.957, 0.960 | 0.63, 0.62, 0.66 | 0.999, 0.999, 0.999 | 0.949, 0.996, 0.993 | 0.938, 0.995, 0.995 | 0.35, 0.32, 0.39 |
| `overload` | 0.942, 0.941, 0.941 | 0.942, 0.942, 0.941 | 0.92, 0.92, 0.91 | 1.000, 1.000, 1.000 | 0.985, 0.986, 0.986 | 0.988, 0.989, 0.990 | 0.58, 0.56, 0.58 |
| `import openb_pod_list_default.csv --tle-file iridium-next.tle` | 0.952, 0.952, 0.952 | 0.952, 0.950, 0.951 | 0.60, 0.60, 0.60 | 1.000, 1.000, 1.000 | 1.000, 1.000, 0.999 | 1.000, 1.000, 0.999 | 0.31, 0.31, 0.28 |

| `failures`, in minutes | Candidate | 0.2.0 |
| --- | --- | --- |
| Random bytes: reset | 3.0, 3.0, 2.9 | 2.9, 2.9, 2.9 |
| Random bytes: destroyed cell | 32.9, 31.0, 30.9 | 33.5, 29.5, 31.8 |
| Random bytes: at risk with the platform | 198.9, 190.5, 195.4 | 198.9, 189.7, 195.2 |
| Mixed states: reset | 2.5, 2.3, 2.4 | Not run |
| Mixed states: destroyed cell | 14.0, 14.2, 13.5 | Not run |
| Mixed states: at risk with the platform | 69.8, 70.6, 70.3 | Not run |
| `--failure warn`: share of jobs that lose nothing | 1.000, 1.000, 0.996 | 1.000, 1.000, 0.992 |
| `--failure platform --failures 1`: destroyed platform | 197.7, 181.3, 190.6 | 182.9, 180.6, 187.4 |

## On three cores of a busy host: c49f67e7

The host's load average was 100 to 200, so these times are not comparable with those of 0.2.0 on an idle machine, where the pause was 1.4 to 1.6 s.

- A move in process mode with 1 GB, in tmpfs: pauses of 4.58, 4.07 and 5.78 s, in moves of 20.6, 19.5 and 21.6 s.
- `BenchmarkSlowdown`, in CPU seconds without and with the engine: a Python loop 1.9, 2.1 and 3.4, 3.3; `xz` 11.4, 11.1 and 14.7, 13.9; NumPy 4.3, 4.9 and 5.8, 5.9; large writes 3.1, 0.6 and 3.4, 1.5;
  SQLite 0.70, 0.77 and 19.5, 18.7. Our timeout ended it before the other programs.
- The state `shards`, once and on a disk: the local point read 16.8 MB, and the acknowledged checkpoint after it 6.0 GB on three cells together.

## Figures that were dropped

These were not repeated, and remain in [the page of 0.2.0](measurements-0.2.0.md): its runs on several machines or shards, `overload` and lost work on real processes, `day`, the joint bound, shared inputs,
the comparison with etcd, JSON requests, floods, background work, arrays, and a move of 4 GB in process mode.

## Where a streamed decision got slower

One profile of each release, at 25,000 requests a second on a busy host, has the leader's loop at 2.27 s of 5, against 1.97 s in 0.2.0. No function stands out:
submissions take 0.92 s against 0.80, exits 0.50 against 0.35, and the ledger's `Apply`, which both call, 0.46 against 0.36. That explains about half of the fall at saturation, and nothing was changed.
