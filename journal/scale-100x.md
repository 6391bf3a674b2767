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
