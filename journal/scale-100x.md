# 64,000 cells with jobs of hours

## The question

[One shard of 6,400 cells](scale-10x.md) keeps P2 on 32 cores, where its cut plans on every idle core, no replica shares a server, and no message crosses a network.
[The earlier run of 64,000 cells](full-load.md) had jobs of seconds, so its cuts rewrote few records. Neither answers this:

**With 3.8 million running jobs, do P2 and the other promises hold when each server of 8 cores has three replicas, every shard sheds at once, one publisher serves all of them,
and a lost server's shard moves to a server that already leads one? Does the cut then take 2 s, and is the p99 100 ms?**

One machine cannot answer it. Ten times the measured load needs about 110 cores and 200 GB, and the result depends on which processes compete for the same 8 cores.
Fewer shards would omit the load that grows with their number: the publisher's, and the requests that a full shard forwards to another.

## The smallest cluster

| Role | Measured for 6,400 cells | For 64,000 | Machines of 8 cores and 32 GiB |
| --- | --- | --- | --- |
| Servers | A cut takes 2.9 to 3.4 s. At 4,000 requests/s the leader uses 2.8 to 3.7 cores and up to 5.9 GB, and a follower 0.9 cores and up to 4.6 GB | 13 shards hold the jobs, but a cut in 2 s allows only 3,800 to 4,400 cells a shard. With 16, a server needs 3.5 cores and 10 GB, and 5.2 cores once it leads two | 16 |
| Agents | 2.3 to 4.0 cores and up to 6.5 GB, averaged over a phase | 40 cores and 65 GB, and half as many cores again for the network and for bursts | 8 |
| Simulator | 0.3 to 0.8 cores | Up to 8 cores, in one process | 1 |
| Load and check | 1 core for 20,000 requests/s | 3 cores for the fill | 1 |

That is 26 machines, once, for about a quarter of an hour.

## The run was not made

Its preparation ended after the last time at which it could start before the release. **The question is open, and no figure here was measured at 64,000 cells.**
From one shard, we expect a cut of 4,000 cells to take 1.8 to 2.1 s at best, and longer on 8 shared cores or on a server that leads two shards.
We expect the p99 to miss 100 ms, since one shard has 83 to 100 ms in a ramp without a network, and jobs of seconds had 78 to 130 ms on such machines.

This procedure ran once on one machine, with 4 servers, 4 shards, 256 cells, 200 requests/s and phases of 12 s. No request was unanswered, and no promise was violated among 11,616 checked tasks.

1. [bench/multihost](../bench/multihost/main.go) provisions the cluster, with `--shards 16 --platforms 4000 --agents 400`.
2. The simulator gets `--orbits --direct-transfers`, and each agent `--session-per-cell --disable-exec --storage 20TB`.
3. `umbra bench --config cluster.json --long-jobs --tenants 300000 --rate 230,40000,40000,40000 --warmup 2s --duration 40s` fills the fleet, and runs four phases.
4. `umbra limit set` cuts every platform to 0.65 and restores it in the first phase. It begins a ramp of 90 s to 0.65 with the third.
5. One server is stopped for good as the fourth phase begins.

The benchmark fills at 15,000 requests/s at most, whatever the number of shards, so 8.8 million tasks take ten minutes. Raise `maxFillRate` for this run.
