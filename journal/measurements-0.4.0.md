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
