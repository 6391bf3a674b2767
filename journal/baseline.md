# The baseline

Commit `c93a7ca` is the first whole system, before any tuning. Later work is measured against it:

```sh
git worktree add /tmp/baseline c93a7ca && go build -C /tmp/baseline -o /tmp/baseline/umbra ./cmd/umbra
UMBRA=/tmp/baseline/umbra bench/run -s 1 t1 t5 t7
```

## Figures

One run each, seed 1, on an otherwise idle 32-core AMD EPYC guest, with fsync and TLS: 3 servers and 640 agent
processes (64 for T6). One run gives no range; treat a difference of a few percent as noise.

| Scenario | Figure | Target | Baseline |
| --- | --- | --- | --- |
| `t1` | Goodput | 0.94 | 0.907 |
| | Accepted tasks that finished; critical ones | 99%; 99% | 99.6%; 99.9% |
| | Reserved windows kept | 95% if limits follow the forecast | 82.1% (half of the cuts are surprises) |
| | p99 in the worst 10 s | 50 ms | 13.8 ms (p50 2.5 ms, p99 8.4 ms) |
| `t2` | p50, p99 without checkpoint traffic | 1.4 ms, 2.8 ms (half of the etcd ledger's reference) | 2.4 ms, 7.0 ms |
| `t5` | Cut to the last commit; to metered draw | 250 ms; 1 s | 472 ms; 35 ms |
| `t5-failover` | The same, with the leader killed and a platform isolated | 2 s; 1 s | 918 ms; 34 ms |
| `t6-cold` | Evacuation time over wire time; longest pause | 1.1; 1 s | 1.03 (24.66 s); 0.07 s |
| `t6-warm` | The same at 10% dirty | 0.2; 1 s | 0.09 (2.10 s, 93 MB, after 1.4 GB beforehand); 0.16 s |
| `t7` | Overdue tasks; 90% of the opening in use; p99 in the worst 10 s | 0; 2 s; 50 ms | 0; 0.26 s; 68.5 ms |
| `t1-failover` | Longest gap in answers after SIGKILL (T8) | 70 ms | 332 ms |
| all | Memory of the fleet (PSS) | 8 GiB | 5.3 to 6.8 GiB |

## The wave against later releases

Seeds 301 to 303, each on one machine of 8 cores that also runs the 640 agents and the load. Seed 302 had another machine than the others.

| | Goodput | p99, ms | Reserved windows kept |
| --- | --- | --- | --- |
| `c93a7ca` | 0.905, 0.404, 0.906 | 316, over two fifths unanswered, 66 | 0.81, 0.84, 0.82 |
| 0.1.0 | 0.952, 0.951, 0.941 | 32, 61, 25 | 0.97, 0.98, 0.98 |
| 0.2.0 | 0.955, 0.957, 0.953 | 40, 118, 19 | 0.98, 0.99, 0.99 |

The baseline's own checker failed all three of its runs. Two had only `P2/reserved_over_limit`, the rule with the error that is described below; we did not check them again. The run that collapsed also broke P4.

## The acceptance runs

| Run | Result |
| --- | --- |
| `real`: 29,020 Alibaba pods on 40 Iridium orbits, 240 s at 60 times real speed | No violation. Goodput 0.919; p99 37.5 ms, 134.7 ms in the worst 10 s. |
| `t1-failover` | Goodput 0.907, every request answered. See below. |
| `t6-cold` | No violation. All 60 jobs moved and succeeded after their cell was destroyed. |
| `t7` | No violation. 59,473 deferrals, none overdue. |

The checker of that commit reported 164 to 250 `P2/reserved_over_limit` findings on each wave (`t1`, `t1-failover`,
`t2`), and exits 1 on them. Those that were examined are its own error, a truncated timestamp, which
[fault-runs.md](fault-runs.md) explains. The histories of these three runs were not kept. A 70 s wave recorded later had 75 such
findings, and none after the fix. To judge the baseline, run `umbra scenario check` of a later commit on its output.

`t1-failover` with seed 31 ran without a finding at `032a136`, with the corrected checker.

`t6-cold` has 64 cells. With 640 agent processes (`umbra scenario generate evacuation --platforms 40`) at `cf82554`,
all 60 jobs moved in 24.7 s, paused for at most 0.10 s and succeeded, with no violation and 5.0 GiB of PSS.

The `t8-kill` and `t8-isolate` scenarios did not generate at that commit: their 70 s could not hold the offered load.
