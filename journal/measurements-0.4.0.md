# The measurements of 0.4.0

These are the runs behind those figures in [Performance](../docs/performance.md) that were measured again for 0.4.0, by someone who wrote none of the code. The authors of the mission, the tenants, the links and a shard's speed measured their own rows.
Changes of the planner and the agent landed after each of the commits below, and no run was repeated on the release's last commit. The other figures remain those of [0.3.0](measurements-0.3.0.md).

## Real processes: 4fd910a4

On an idle virtual machine with 32 cores, 560e578f (0.3.0) and the candidate alternated three times, with seeds 1401 to 1403. Both generators wrote identical files for `wave`, `leader-kill` and `cut`. The evacuations and the checkpoints' states take no seed.
Five groups of benchmarks ran at once, and shared the memory and one disk. The servers' data was on that disk, and that of evacuating cells and of the checkpoints in tmpfs. Beforehand, 50 GB of the memory had been written once.

| Cores | Commands, in order |
| --- | --- |
| 8 | `bench/run -s SEED wave -- --cells-per-process 16` |
| 8 | The same with `leader-kill`, then `cut` |
| 6 | `bench/cell-cost --rounds 1 --systems umbra`, then `slurm` |
| 4 | `bench/run evacuation-warm -- --fleet-dir DIRECTORY`, then `bench/checkpoints/compare.py --systems umbra rsync-4k --states model geotiff` |
| 6 | The same with `evacuation-cold`, then the states `sqlite` and `raster` |

In all 30 scenario runs, the checker found nothing and every request was answered. The host withheld 12, 6 and 70 CPU-s from the candidate's rounds, and 33, 24 and 10 from those of 0.3.0.

| | Candidate | 0.3.0 |
| --- | --- | --- |
| `wave`: goodput | 0.955, 0.959, 0.959 | 0.956, 0.957, 0.959 |
| Standard work | 0.896, 0.905, 0.903 | 0.906, 0.910, 0.913 |
| Accurate estimates | 0.871, 0.870, 0.882 | 0.792, 0.803, 0.810 |
| Windows kept | 0.984, 0.984, 0.987 | 0.986, 0.985, 0.989 |
| Accepted tasks finished; critical ones | 0.999; 0.999, 0.999, 1.000 | 0.999; 0.999, 0.999, 1.000 |
| p50, ms | 2.6, 2.6, 3.0 | 2.6, 2.6, 2.7 |
| p99, ms | 9.5, 9.1, 11.9 | 10.0, 8.8, 9.3 |
| Of the worst 10 s | 14.3, 12.9, 18.7 | 15.5, 14.1, 13.0 |
| `leader-kill`: longest gap, ms | 29, 29, 36 | 46, 43, 25 |
| `cut`: acknowledged, ms | 335, 311, 316 | 373, 369, 336 |
| At a watcher | 439, 351, 472 | 438, 445, 357 |
| On the meters | 35, 47, 43 | 41, 37, 25 |
| `evacuation-cold`: seconds, for a wire time of 24 | 29.31, 29.32, 29.30 | 29.29, 29.28, 29.29 |
| Its longest pause, s | 1.23, 1.24, 1.40 | 1.24, 1.35, 1.23 |
| `evacuation-warm`: seconds | 4.64, 4.60, 4.85 | 4.77, 4.24, 4.40 |
| Its longest pause, s | 0.30, 0.35, 0.33 | 0.33, 0.30, 0.35 |

Each evacuation saved all 60 jobs. **The wave finishes 0.005 to 0.010 less of the standard work on every seed**, at the same goodput. We did not search for the commit.

| `bench/cell-cost` | Candidate | Slurm, in the candidate's rounds | 0.3.0 |
| --- | --- | --- | --- |
| Sleeping jobs: cores | 0.0094, 0.0092, 0.0097 | 0.0027, 0.0026, 0.0028 | 0.0087, 0.0092, 0.0095 |
| MB | 42.1, 42.2, 42.8 | 83.6, 83.7, 83.4 | 41.9, 42.2, 42.3 |
| Throttled jobs: cores of overhead | 0.121, 0.123, 0.124 | | 0.115, 0.105, 0.124 |
| Short jobs a second | 170, 178, 154 | 60.8, 60.4, 60.3 | 188, 174, 190 |
| Slot use | 0.862, 0.881, 0.855 | 0.489, 0.489, 0.485 | 0.884, 0.865, 0.862 |

The overhead of throttled jobs misses its target of 0.1 with both commits, whereas the earlier series had 0.081 to 0.094 beside other benchmarks.
The median rate of short jobs is 10% lower than that of 0.3.0. The ranges overlap, and the earlier series had 152 to 191, so three runs do not establish a regression or exclude one.

| Bytes for each changed byte | Candidate | 0.3.0 | rsync with 4 KiB blocks |
| --- | --- | --- | --- |
| SQLite: first copy | 0.310, 0.274, 0.313 | 0.317, 0.267, 0.302 | 0.197 |
| Update | 0.198, 0.197, 0.198 | 0.198, 0.198, 0.198 | 0.418 |
| Raster: first copy | 0.377, 0.393, 0.378 | 0.378, 0.387, 0.377 | 0.622 |
| Update | 0.553, 0.545, 0.547 | 0.543, 0.559, 0.558 | 1.241 |
| GeoTIFF: first copy | 0.524, 0.518, 0.523 | 0.516, 0.508, 0.513 | 0.814 |
| Update | 0.540, 0.539, 0.540 | 0.540, 0.540, 0.540 | 0.999 |
| Model: first copy | 0.872, 0.877, 0.873 | 0.877, 0.877, 0.878 | 0.938 |
| Update | 0.804, 0.819, 0.814 | 0.808, 0.807, 0.827 | 0.939 |

rsync's figures were equal in every run. Our timeout of 212 s ended its last update in each round of 0.3.0.

## The evaluator: bd5df4da

Seeds 1401 to 1403, with `--no-greedy` and the candidate's files for both commits. The page's ranges also cover [seeds 401 to 403](honest-windows.md) at the same commit, and its greedy column has only those.
The host was saturated, so the planner's times are rough. No task was overdue.

| File | Goodput | Standard work | Accepted tasks finished | Windows kept | Accurate estimates | Planner, µs a task |
| --- | --- | --- | --- | --- | --- | --- |
| `wave` | 0.957, 0.956, 0.956 | 0.903, 0.905, 0.903 | 1.000, 0.999, 0.999 | 0.987, 0.984, 0.984 | 0.88, 0.87, 0.89 | 237, 205, 186 |
| In 0.3.0 | 0.955, 0.954, 0.955 | 0.900, 0.911, 0.906 | 0.999, 0.999, 0.999 | 0.987, 0.987, 0.991 | 0.80, 0.81, 0.82 | 266, 203, 166 |
| `wave --flat` | 0.975, 0.974, 0.975 | 0.956, 0.949, 0.951 | 1.000, 1.000, 1.000 | 0.998, 1.000, 0.998 | 0.88, 0.87, 0.87 | 242, 188, 176 |
| In 0.3.0 | 0.975, 0.975, 0.974 | 0.958, 0.955, 0.959 | 1.000, 1.000, 1.000 | 1.000, 1.000, 0.999 | 0.82, 0.81, 0.80 | 257, 185, 169 |
| `wave --heat-cuts 0.75` | 0.882, 0.878, 0.868 | 0.829, 0.841, 0.818 | 0.999, 0.998, 0.998 | 0.981, 0.978, 0.977 | 0.85, 0.86, 0.84 | 295, 258, 242 |
| In 0.3.0 | 0.883, 0.880, 0.870 | 0.835, 0.842, 0.828 | 0.999, 0.999, 0.999 | 0.983, 0.979, 0.975 | 0.75, 0.75, 0.74 | 288, 262, 223 |
| `wave --pinned 0.7` | 0.902, 0.904, 0.900 | 0.714, 0.743, 0.731 | 0.997, 0.995, 0.997 | 0.971, 0.965, 0.976 | 0.79, 0.78, 0.76 | 290, 259, 180 |
| In 0.3.0 | 0.901, 0.899, 0.897 | 0.715, 0.740, 0.729 | 0.996, 0.996, 0.998 | 0.970, 0.969, 0.976 | 0.68, 0.66, 0.65 | 293, 266, 186 |
| `wave --oscillating 0.5` | 0.935, 0.940, 0.939 | 0.863, 0.873, 0.858 | 0.997, 0.996, 0.996 | 0.979, 0.976, 0.980 | 0.83, 0.83, 0.80 | 392, 468, 384 |
| In 0.3.0 | 0.932, 0.943, 0.940 | 0.868, 0.887, 0.867 | 0.998, 0.997, 0.996 | 0.973, 0.978, 0.979 | 0.74, 0.76, 0.75 | 365, 364, 410 |
| `wave --open-ended` | 0.823, 0.810, 0.824 | 0.604, 0.595, 0.589 | 1.000, 1.000, 1.000 | 0.992, 0.986, 0.991 | 0.90, 0.89, 0.90 | 109, 129, 86 |
| In 0.3.0 | 0.823, 0.811, 0.825 | 0.599, 0.595, 0.592 | 1.000, 1.000, 1.000 | 0.990, 0.984, 0.992 | 0.84, 0.84, 0.83 | 98, 116, 95 |
| `stampede` | 0.956, 0.954, 0.950 | 0.708, 0.717, 0.697 | 0.998, 0.998, 0.999 | 0.987, 0.996, 0.981 | 0.52, 0.56, 0.48 | 471, 409, 355 |
| In 0.3.0 | 0.956, 0.955, 0.949 | 0.716, 0.717, 0.697 | 0.999, 0.999, 1.000 | 0.995, 0.996, 0.988 | 0.31, 0.42, 0.36 | 394, 337, 291 |
| `overload` | 0.941, 0.941, 0.941 | 0.894, 0.889, 0.880 | 1.000, 1.000, 1.000 | 0.989, 0.984, 0.984 | 0.66, 0.65, 0.66 | 271, 230, 277 |
| In 0.3.0 | 0.941, 0.941, 0.942 | 0.905, 0.895, 0.878 | 1.000, 1.000, 1.000 | 0.992, 0.988, 0.988 | 0.61, 0.60, 0.58 | 164, 148, 170 |
| The Alibaba GPU trace | 0.954, 0.954, 0.954 | 0.755, 0.755, 0.758 | 1.000, 1.000, 1.000 | 1.000, 1.000, 1.000 | 0.73, 0.72, 0.74 | 406, 379, 350 |
| In 0.3.0 | 0.953, 0.951, 0.952 | 0.754, 0.755, 0.752 | 1.000, 1.000, 1.000 | 0.999, 1.000, 1.000 | 0.33, 0.33, 0.32 | 347, 345, 374 |

Over the 27 pairs, goodput changes by -0.003 to +0.005, and by 0.000 on average. Standard work falls in 18 of them, by 0.003 on average over all and by 0.014 at most.
The planner takes 55% to 65% more time in `overload` and 20% to 22% more in `stampede`, on every seed. Neither was profiled.

| `failures` on seed 1401, in minutes | Candidate | 0.3.0 |
| --- | --- | --- |
| Random bytes: reset; destroyed cell; at risk with the platform | 3.0; 35.2; 199.0 | 2.9; 35.2; 199.0 |
| Mixed states | 2.4; 13.9; 73.0 | 2.4; 13.9; 73.0 |

The other seeds of `failures`, `--failure warn`, and most runs with the greedy baseline did not finish or start within our timeouts on that host.
