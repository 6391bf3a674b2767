# The measurements of 0.2.0

This was the manual's page of figures at that release, so "this release" is 0.2.0. [Performance](../docs/performance.md) has the current figures.

Every run has fsync and TLS on, uses seeds that the code was not tuned on, and passes the [promise check](../docs/guarantees.md) unless its command turns that off.
The machine is a 32-core AMD EPYC virtual machine unless a section names others. A range covers three runs. Latency is
measured from the time at which a request was due. The [journal](README.md) has the individual runs and the earlier figures.
Except for the run at 4,000 requests/s, the figures with several shards precede a [correction of overflow](sharding.md#uneven-shards) in long backlogs.
Except for `evacuation-cold` and the run of [lost work](#lost-work) with seed 304, all precede the [fixes](README.md#bugs) of this release, some of which cost time.

**Goodput** is the requested watt-seconds of the tasks that finish by their deadline, divided by an
[upper bound](../docs/scenarios.md). The **greedy** scheduler is an [idealized baseline](../docs/scheduling.md).

## Planning a full fleet

[Scenarios](../docs/scenarios.md) describes the workloads. These figures are from real processes, with 3 servers.

| Load | p99, ms | Service | 0.1.0 |
| --- | --- | --- | --- |
| 1,200 requests/s on 1,600 cells, all on 8 cores | 22 to 63; worst 10 s 31 to 110 | 90% deferred; goodput 0.938 to 0.942; 98% of windows kept | p99 3.8 to 17 s; goodput 0.940 |
| 4,000/s on 6,400 cells and 4 shards (one run) | 102; worst 10 s 203, on a [busy host](full-fleet-speed.md#what-remains) | All answered; 88% deferred; goodput 0.943; 95% kept | 6% unanswered; goodput 0.919 |
| 20,000/s on one shard, through an eclipse | 20 to 23 | 51% deferred; goodput 0.941 to 0.952 of the budget; 99% kept | p99 21; goodput 0.940 (one run) |
| 40,000/s on 3 shards, with flat limits | 32 to 44 | 73% deferred; goodput 0.929 to 0.944 of the budget; all kept | |
| 52,000/s on 3 shards, with flat limits | 50 and 104; over 90 in a third run | 66% deferred; goodput 0.913 to 0.916 of the budget; all kept | p99 158; goodput 0.919 (one run) |

The first two rows play a 240 s overload without arrays, from an independent generator, with `umbra scenario run --cells-per-process 160`. In the second, 0.1.0 played another seed.
`umbra scenario generate overload` makes the same kind with arrays of up to 500 simultaneous calls; with `--duration 60s`, its p99 on 8 cores is 45 to 61 ms.
The third row is `taskset -c 0-15 umbra bench --eclipse --duration 12s --fleet-cpus 16-31`. The last two have `--shards 3 --checked-rate 0` and `--rate` in place of `--eclipse`.

In `umbra scenario evaluate` the planner takes 99 to 172 µs a task in the wave and 184 to 271 in the stampede, on three machines.
At those rates it has time to spare, and spends up to half of it on preemption. The journal has the [roofline](full-fleet-speed.md#roofline).

### Goodput and windows

The next table has seeds 301 to 303 of `umbra scenario evaluate`, which runs the production planner in virtual time. [Scenario runs](../docs/scenario-runs.md) defines its columns.
The figures of 0.1.0 and of the greedy scheduler are from the evaluator of 0.1.0, whose model of transfers is simpler.

| Scenario | Goodput | Of the [joint bound](../docs/scenarios.md) | 0.1.0 | Greedy | Standard work; in 0.1.0 | Small tenants' work; the worst one's | Accurate estimates | Rejections warned; warnings right |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `wave` | 0.955 to 0.959 | 0.96 | 0.952 to 0.955 | 0.87 to 0.88 | 0.897 to 0.911; 0.72 | 0.92; 0.39 | 0.80 to 0.83 | 0.89; 0.76 |
| `wave --flat` | 0.977 | 0.98 | 0.971 to 0.972 | 0.86 to 0.87 | 0.96; 0.74 | 0.97; 0.50 | 0.81 | 0.87; 0.76 |
| `stampede` | 0.939 to 0.952 | 0.95 | 0.926 to 0.942 | 0.54 to 0.60 | 0.70; 0.61 | 0.90; 0.00 | 0.27 to 0.36 | 0.73; 0.71 |
| `overload` | 0.941 to 0.942 | 0.98 | 0.937 | 0.92 | 0.84; 0.80 | 0.93; 0.00 | 0.56 | 0.68; 0.26 |
| `wave --heat-cuts 0.75` | 0.866 to 0.874 | 0.91 | 0.868 to 0.871 | 0.71 to 0.83 | 0.82; 0.65 | 0.88; 0.33 | 0.72 | 0.88; 0.74 |
| `wave --pinned 0.7` | 0.895 to 0.903 | 0.93 | 0.896 to 0.905 | 0.83 | 0.73; 0.68 | 0.74; 0.16 | 0.65 | 0.84; 0.74 |
| `wave --oscillating 0.5` | 0.930 to 0.935 | 0.93 | 0.914 to 0.917 | 0.87 | 0.85; 0.69 | 0.88; 0.27 | 0.69 | 0.86; 0.71 |
| `wave --open-ended` | 0.806 to 0.817 | 0.82 | 0.809 to 0.821 | 0.80 to 0.81 | 0.58; 0.57 | 0.97; 0.68 | 0.82 | 0.52; 0.51 |
| `day --tle-file iridium-next.tle` | 0.950 to 0.953 | | 0.965 to 0.967 | 0.90 | 0.89; 0.77 | 0.88; 0.06 | 0.29 | 0.88; 0.51 |
| The Alibaba GPU trace, [imported](../docs/scenarios.md) with the same orbits | 0.951 to 0.953 | | 0.959 | 0.59 to 0.60 | 0.75; 0.68 | 0.79; 0.38 | 0.28 to 0.49 | 0.87; 0.76 |

A single figure of this release is that of the worst seed. In every run at least 99.3% of the accepted tasks finished, and 97.9% of the reserved windows were kept.
In the wave, batch tasks finish 0.36 of their work, and tasks of 900 W or more 0.57 to 0.61. The journal [accounts for the losses](goodput-losses.md).

The same waves on real processes (`umbra scenario run`), with the servers, the load and 640 agents on one machine of 8 cores, alternating with 0.1.0:

| | Goodput | Standard work | Accurate estimates | Windows kept | p50, ms | p99, ms | p99 of the worst 10 s, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| This release | 0.953 to 0.957 | 0.896 to 0.906 | 0.79 to 0.81 | 0.98 to 0.99 | 3 to 11 | 19 to 118 | 33 to 221 |
| 0.1.0 | 0.941 to 0.952 | 0.71 to 0.72 | | 0.97 to 0.98 | 4 to 6 | 25 to 61 | 51 to 119 |

### Cuts and openings

| Figure | Measured | Command |
| --- | --- | --- |
| A cut of 35% on every platform is committed, and reaches a watcher (one run) | 181 and 198 ms | `bench/run cut` |
| The same with everything on 8 cores | 257 to 732 ms, and 319 to 712; in 0.1.0, 226 to 253, and 389 to 445 | `bench/run cut -- --cells-per-process 16` |
| Metered draw follows that cut | 22 to 46 ms | Both |
| 50,000 deferred tasks fill 90% of an opening, on 8 cores | 0.3 s | `bench/run backlog -- --cells-per-process 16` |

## Keeping work

A failing cell has 60 jobs of 20 MB, and a backplane of 400 Mb/s. The **wire time** is the time that their state needs on that link. The whole cluster ran on one
idle machine of 8 cores, unless a row names another, in turn with release 0.1.0. That machine's memory had been used beforehand, since a virtual machine's first use of a page is slow.

| Case | Time over wire time | Longest pause, s | Both in 0.1.0 | Command |
| --- | --- | --- | --- | --- |
| Nothing copied beforehand | 1.28 to 1.30 | 1.31 to 1.38 | 1.02 to 1.03; 0.06 to 0.12 | `bench/run evacuation-cold` |
| 10% dirty since the last checkpoint | 0.09 | 0.22 to 0.35 | 0.08; 0.18 to 0.25 | `bench/run evacuation-warm` |
| The same with half of the jobs pinned, and hot receivers of which one fails | 0.34 to 0.37 | 0.55 to 0.59 | 0.64 to 0.65; 2.9 to 3.0 | `bench/run evacuation-hot` |
| Nothing copied, with jobs of 100 MB at 10 Gb/s and all data in tmpfs, on 32 cores | 1.24 to 1.29 | 0.24 to 0.32 | 1.68 to 1.80; 0.21 to 0.41 | `bench/run -o /dev/shm/out evacuation-fast` |
| The same with 30 jobs, on 8 cores | 1.8 to 2.6 | 0.24 to 0.36 | 2.7 to 3.3; 0.58 to 0.78 | |

At 10 Gb/s [the CPU is the limit](evacuation.md#the-cpus-roofline-at-10-gbs): a source needs about five cores, and so do its receivers together.

| Case | Measured | Command |
| --- | --- | --- |
| 40 programs with 5.4 GB leave a machine of 8 cores for four others. Plain TCP needs 7.9 to 8.1 s over their tunneled network if faster receivers take more | 8.5 to 13.1 s, with pauses of up to 0.76 s. Release 0.1.0 takes 14.7 to 15.4 s, and pauses for up to 2.3 s | `go run -C bench ./evacuate -config FILE` |
| The same over 600 Mb/s, and a receiver loses power for 5 s after 44 s; one run | 60 s, with every state intact. That receiver's five jobs resume from their moves' checkpoints, up to 22 s back | The same with `-check-delay 45s` |
| A program with one file of 20 GB moves between two machines at about 150 MB/s. Its copies are on ext4 and its directory is in tmpfs; one run | 143 s, with a pause of 1.2 s, and every block's checksum intact | The same with `-jobs 1 -kinds array -bytes 20000000000` |

### Lost work

`umbra scenario generate failures` gives each cell 60 jobs of 2 to 40 GB and 4.6 hours on average, and each platform of 16 cells 10 Gb/s. A job rewrites a tenth of its state
between two copies, and one cell in five fails during 16 hours. The figures are the mean minutes of run time that a job repeats, for seeds 301 to 303.

`umbra scenario evaluate` plays four platforms at those sizes. Real processes play two, with times divided by 50 and sizes by 10,000, on a machine of 8 cores with the cells' data in memory.
Timeouts and manifests are not scaled, and each job requests the default interval's upper limit. Release 0.1.0 played the same files at the same time on other machines, two on each.

| | True sizes, evaluator | Scaled, evaluator | Scaled, real processes | The same in 0.1.0 |
| --- | --- | --- | --- | --- |
| A cell is reset | 3.0 to 3.1 | 2.9 to 3.1 | 3.1 to 3.2 | 115 to 146 |
| A cell is destroyed | 32 to 34 | 31 to 33 | 32, 33 and 39 | 121 to 154 |
| At risk with the cell, over all jobs | 33 to 35 | 34 to 35 | 34, 34 and 43 | 121 to 123 |
| At risk with the platform, over all jobs | 195 to 196 | 193 to 196 | 191 to 196 | 121 to 123 |
| Goodput | 0.996 to 0.997 | 0.990 to 0.993 | 0.991 to 0.995 | 0.968 to 0.974 |
| With ten minutes of warning (`--failure warn`): jobs that lose nothing | All | All | All 1,110 | 33% to 43% |
| The failing cell's share of its link, until it is empty or dead | 0.98 to 0.99 | 0.96 | 0.89 to 0.94; single cells 0.72 to 0.96 | 0.17 to 0.22 |
| Goodput with warnings | 0.999 to 1.000 | 0.999 to 1.000 | 0.998 to 1.000 | 0.973 to 0.975 |

With seed 304, on six cores of a busy host, real processes lose 3.0 minutes at a reset and 34 with a cell. Runs of real processes on earlier commits lost 42 to 58 minutes with a cell, and 130 in one on nine cores. On an overloaded host, a warning saved [68% to 93% of the jobs, and 12% with times divided by 300](leads-moves.md#a-warning-saves-almost-no-job).

A destroyed platform costs 175 to 188 minutes at true sizes (`--failure platform --failures 1`), with a goodput of 0.92 to 0.93. That loss is higher than in 0.1.0, and a shorter
[`--platform-loss-mtbf`](../docs/checkpoints.md) trades it [against the loss with a cell](recovery-points.md#filling-the-link).

```sh
umbra scenario generate failures --platforms 2 --failures 6 --time-divisor 50 --byte-divisor 10000 --seed 301 --output scaled.jsonl
mkdir /dev/shm/fleet    # It takes 14 GB.
umbra scenario run scaled.jsonl --output results --fleet-dir /dev/shm/fleet --cells-per-process 8
```

The minutes are `lost_seconds_by_fault` and `exposure_seconds` of the report, scaled back.

### Shared inputs

200 jobs that share 445 MB finish in 6.1 to 6.3 s on 16 cells, on one idle machine of 8 cores (`bench/inputs`). In process mode they take 18 to 20 s, since each
then starts an engine. Each cell without a replica fetches the input once, and each platform receives it once.

## Process mode

A program holds random data in memory, and keeps rewriting it while it moves between two cells on one idle machine of 8 cores. The pause is by its own clock,
and covers the save, the last transfer and the restore. The target is 1 s, plus 1 s for each GB. Before that, each copy that is made while it runs stops it for a save, of about 0.6 s a GB.

| Memory | Pause | Whole move | Command |
| --- | --- | --- | --- |
| 1 GB | 1.4 to 1.6 s | 6.7 to 7.6 s | `go run -C bench ./evacuate -config FILE -jobs 1 -kinds memory -bytes 1000000000` |
| 4 GB | 4.1 to 4.5 s | 20 to 21 s | The same with `-bytes 4000000000` |

The run times below are from an idle virtual machine with 4 cores, in two runs. The engine adds 0.3 s to each start.

| Program | Run time over that without the engine |
| --- | --- |
| NumPy sort; `xz`; a Python loop | 0.9 to 1.0; 1.1; 1.0 to 1.3 |
| 2 GB written and read in blocks of 1 MiB | 0.3 to 0.4 |
| 10,000 SQLite transactions; 20,000 small files | 6.2 to 6.4; 7.3 to 7.4 |
| 2 million system calls; 500 processes | 12 to 15; 15 |

```sh
go test ./internal/driver/exec -run '^$' -bench Slowdown -benchtime 1x
```

## Decisions a second on an empty fleet

Nearly every task fits, so this measures the ledger and not the planner. Three servers and the load share 16 cores and one disk,
and the agents of 4,000 cells have the other 16. [Inside a shard](../docs/shard.md) describes the load. The peer is a
[ledger on etcd 3.7](../bench/etcdledger/main.go), which keeps no timelines and commits no completions.

| Interface | Requests a second | p50, ms | p99, ms | p50 and p99 of 0.1.0 | Command |
| --- | --- | --- | --- | --- | --- |
| Unary gRPC | 40,000 | 4.8 to 5.3 | 16 to 22 | 4.4 to 5.4; 16 to 19 | `bench/compare -d 12s unary=40000` |
| Streamed gRPC | 75,000 | 7.8 to 8.5 | 16 to 17 | 4.6 to 6.1; 14 to 15 | `bench/compare -d 12s stream=75000` |

With everything on 8 cores, on three machines, unary calls at 400 a second have a p50 of 2.1, 2.5 and 11.9 ms, against 2.9, 2.9 and 17.6 for etcd (`bench/compare unary=400 etcd=400`).
12,000 JSON requests a second saturate such a machine: two of them had a p99 of 175 and 272 ms, and the third decided only half (`bench/compare json=12000`).

## Uneven load

| Case | Measured | Command |
| --- | --- | --- |
| A tenant makes 200 calls a second while another saturates servers that have 16 cores | p50 7 ms, p99 14.0 to 14.6 ms; the flood gets 91,000 to 92,000 decisions a second. 0.1.0: p99 33 to 35 ms, and 124,000 to 134,000 | `bench/flood -d 8 stream=150000` |
| Each server shares 2 cores with 6 busy processes, and a flood of 20,000 a second requests 2.4 times the budget through an eclipse | Limits and deadlines hold. The quiet tenant has a p99 of 0.41 to 0.50 s. The flood gets 4,900 to 5,900 decisions a second, with a p99 of 3.1 to 4.5 s, and the rest is refused at once. 0.1.0 sheds nothing: 0.8 s, and 6,500 to 7,600 with a p99 of 22 to 23 s | The loads of `bench/flood -b 6 -l 2.4 stream=20000`, with each server on its own machine |
| One server of three is slow; one run on three cores | Its shard gives up a sixth of its slots in the third minute | `bench/uneven -r 40000 19 20 21` |
| Half the jobs of a 150 s wave are stateful, with the servers, the fleet and the load on five machines | p99 of the worst 10 s 15 to 18 ms. 0.1.0: 14 to 19 ms | `umbra scenario generate wave --stateful 0.5`, played with `scenario run --config` |

The runs with one slow server skip the promise check, and keep their data in memory.

## Failures and background work

| Event | Measured | Command |
| --- | --- | --- |
| The leader is killed | Answers pause for up to 33 to 42 ms, on 8 cores | `bench/run leader-kill -- --cells-per-process 16` |
| The leader is paused, on separate machines with a million waiting tasks | Streamed answers pause for 201 to 211 ms. 0.1.0: 733 to 744 ms | The phase of `bench/tails -r 400 pause` |
| The leader is silently cut off, on one machine of 8 cores | Answers pause for 168 to 175 ms. 0.1.0: 718 to 723 ms | `bench/run leader-isolate -- --cells-per-process 160` |
| Round trips of 80 ms between the servers, for a minute at 400 requests a second and one at 150,000 offered | No election, and no follower's timeout (one run) | `umbra bench --config`, with a delay on each server's link |

`bench/tails` measures the rest, at 20,000 requests a second on three servers of 8 cores with separate machines for the fleet and the load.

| Event | Measured |
| --- | --- |
| A follower is down, catches up or gets a snapshot, or a cell is drained, with 500,000 waiting tasks | p99 15 to 26 ms |
| A wiped follower receives 2.9 to 3.6 GiB, on a link where plain TCP reached 46 to 52 MB/s | 54 to 69 MB/s, and active after 52 to 78 s; p99 22 to 49 ms. A fourth run had not finished after 95 s. 0.1.0: 35 to 39 MB/s, and 90 to 97 s for 2.5 to 3.1 GiB |
| All servers restart with a million reserved tasks | Ready after 1.5 to 1.6 s. Every later request is answered, with a p99 of 33 to 43 ms in the first 10 s. 0.1.0: 7.8 to 10.4 s |
| The same with a million queued tasks, from five arrays | Ready after 1.0 to 1.3 s. Every request is answered, with a p99 of 360 to 500 ms in the first 10 s |

## Arrays

These ran on `umbra dev --platforms 2 --cells-per-platform 3`, with all of its processes on 4 cores of a busy machine, and without the promise check.

| Figure | Measured | Command |
| --- | --- | --- |
| Submitting 200,000 tasks | 8.2 to 9.8 s | `umbra task submit --id b --array 200000 --power 800W --duration 1m --deadline 480h -- sleep 50` |
| Cancelling them | 3.0 to 3.7 s | `umbra task cancel --group b` |

## Many shards

15 servers of 8 cores each lead one shard and follow two. [bench/multihost](../bench/multihost/main.go) provisions them, and
`umbra bench --config cluster.json` offers the load from other machines. The machines differ in speed, and under load a round trip takes 3 to 6 ms.

The full load is 64,000 cells with a connection each, 300,000 tenants, and 40,000 requests a second at 1.2 times the budget through an eclipse. A tenth of the tasks
are pinned, and one server is lost at the peak. [The journal](full-load.md) has the command and each run. The promise check covers every cell and 3.75% of the tasks.

| Figure | Measured |
| --- | --- |
| Latency under the full load, four runs | p50 16 to 17 ms; p99 78 to 130 ms, and up to 330 in the worst 10 s. Release 0.1.0 had a p99 of 2.4 s |
| Service under the full load | Every request answered; 98% to 99% of reserved windows kept; goodput 0.93 to 0.95 of the budget, against 0.96 to 0.97 for one shard alone |
| The same requests as small jobs that all fit, with 64 cells a process and no loss; one run | p99 37 ms |
| One shard with a fifteenth of that fleet and load | p99 22 to 27 ms |
| Resident memory of a server under the full load | 3.2 to 4.5 GiB, most of it [headroom for the collector](../docs/shard.md) |
| Saturation of 15 servers, with small jobs and no promise check | 540,000 to 630,000 decisions a second, which is [4.3 to 4.6 times](load-balancing.md#15-servers-against-3) that of 3 |
| Goodput of [four uneven shards](sharding.md#uneven-shards) against one: a shard has 40% of its power; is cut to 25%; or each is in eclipse in turn | 0.001 to 0.002 higher; 0.004 to 0.015 lower; 0.009 to 0.018 lower |
