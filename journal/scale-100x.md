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

That is 26 machines, once. They were held for 16 minutes.

## The run

One run, at c49f67e7 with a faster fill. It was rehearsed on one machine with 4 shards and 256 cells.

1. [bench/multihost](../bench/multihost/main.go) provisions the cluster, with `--shards 16 --platforms 4000 --agents 400`.
2. The simulator gets `--orbits --direct-transfers`, and each agent `--session-per-cell --disable-exec --storage 20TB`.
3. `umbra bench --config cluster.json --long-jobs --tenants 300000 --rate 230,40000,40000,40000 --warmup 2s --duration 40s --checked-rate 400` fills the fleet, and runs four phases.
4. `umbra limit set` cuts every platform to 0.65 and restores it in the first phase. It begins a ramp of 90 s to 0.65 with the third.
5. One server is killed for good as the fourth phase begins.

The machines were virtual, with tunneled networks and round trips of at least 3 ms. In the last two phases their hosts withheld 2% to 43% of a server's CPU time (steal; median 15%),
and up to 40% of an agent machine's. Servers were 36% to 54% busy, with 8.5 to 10.9 GB and 2.3 GB of disk.

| Phase | Decided a second | Unanswered | p50 and p99 of the decided, ms | A publication commits in, s |
| --- | --- | --- | --- | --- |
| Fill: 8.8 million tasks at 60,000 a second, of which 3.8 million are accepted | 50,600 | 15% | 63; 11,000 | |
| The cut, at 230 a second | 231 | None | 18; 698 | Median 5.1, at most 16.8 |
| Its restoration | | | | Median 1.5, at most 3.6 |
| 40,000 a second, without a change | 39,900 | None | 32; 1,361 | |
| The ramp | 26,800 | 30% | 291; 11,500 | Median 12.6, at most 32.5 |
| One server is lost | 24,900 | 35% | 311; 27,000 | At most 0.7 |

The check of 107,936 tasks and every cell found violations of P2 only: 4,482 late publications, 9,802 metered samples over a limit, and one reservation over a limit.
The 20 metered samples that the report lists exceed a falling limit by 0.2%, in the ramp. The history was too large to fetch, so the rest were not examined.

**The answer is no.** P2 does not hold in a cut of this fleet on these machines, a cut takes 17 s and not 2, and the p99 is 14 times its target even without a change.
The server was not lost during the ramp, as planned: the third phase waited 75 s for its unanswered requests, and the ramp ended meanwhile.

## What limits it

We expected a cut of 4,000 cells to take 1.8 to 2.1 s, from one shard that had 32 idle cores. Here a leader had 8 cores less the steal, and shared them with two followers that applied their own cuts at the same time.
A quarter of the cores, with 43% of those withheld, predicts 14 s if the cut's planning scales with cores, which is near the slowest publication. No profile was taken, so this is an estimate.
The servers were half idle on average while queues overflowed, as expected if each shard's serial loop is the limit. Requests that wait for the slowest shard then decide the p99.

A cut [revises every job that it sheds](scale-10x.md), so its cost grows with the jobs. Reaching the target needs the other design, in which only the limit is committed, and which was not built.
Until then a fleet of this size needs smaller shards, on servers with cores of their own. How small was not measured.

## The second run

### The question

Two causes of the first result have since been found on one machine, and both were in the simulator: [its meter](bug-meter-outlasts-lease.md), and [its 64 publications in flight](limit-only-cut.md#the-publisher), each of which waited for the slowest of 8 shards.
Neither shows with one shard on one host. **With both fixed, does every promise hold on the same 26 machines in a cut, in a ramp at 40,000 requests/s, and when a server is lost during that ramp? Does the cut take 2 s?**
A smaller cluster cannot answer it, for the reasons above.

### The run

One run at cef47f95, with the same commands, but phases of 35 s. The machines were held for 17 minutes. In the ramp, their hosts withheld 0% to 48% of a server's CPU time, and up to 61% for 2 s.
The first run was of 0.3.0, so the differences include two releases of other changes.

| Phase | Unanswered; before | p50 and p99 of the decided, ms; before | The slowest publication, s; before |
| --- | --- | --- | --- |
| Fill, at 60,000 a second | 3%; 15% | 173, 22,600; 63, 11,000 | 2.6 |
| The cut | None; none | 15, 2,094; 18, 698 | **6.6**; 16.8 |
| Its restoration | | | 2.5; 3.6 |
| 40,000 a second, without a change | None; none | 16, 111; 32, 1,361 | 0.2 |
| The ramp, with a server killed after 38 s | **11%**; 30% | 134, 12,500; 291, 11,500 | **57**; 32.5 |
| 40,000 a second without that server, after the ramp | **1.5%**; 35% | 35, 14,400; 311, 27,000 | 1.6; 0.7 |

The check of 110,111 tasks and every cell found **no metered sample and no reservation over a limit, and 10,306 late publications.** There were 4,482 before, when only 64 could be in flight.

**The answer is still no.** P2's bound on publications does not hold, in the cut or in the ramp.

- **The ramp's late publications came almost all from one shard,** to judge by the simulator's warnings and by eight cells whose records we read. Two cells of shard 15 got a record only every 8 to 9 s. Five of six cells on other shards waited at most 3.5 s, and one 6.4 s.
  That shard's first leader lost 46% of its CPU time to its host, had 10 to 20 runnable threads, and gave its loop 2.3 s of a profile of 10 s. Its two followers' loops took 5.9 s, and the garbage collector 4.9 s.
  Leadership then moved to a server that led another shard too, and the gaps returned.
- **57 s is not the age of a limit in the ledger.** A server gives up on a shard after 3 s, and the simulator then sends all 128 cells again. While a pass takes 8 s no attempt is answered, although each commits. Those repeats also add to the load of the other shards.
- **In the cut,** a leader lost its office to a timeout of 150 ms. In two servers' profiles, planning had 15% of the CPU time, the followers' work about 20%, and the garbage collector over 20%.
- **The lost server's shard** had a new leader after about 1.3 s. The server was killed during the ramp, as planned, but just as the load's third phase ended. The fourth began only 150 s later, apparently because the benchmark's listing of all cells took that long.
  So the loss of a server **under load** in a ramp has still not been run.

In this build, submissions also [got a share of the loop](limit-only-cut.md#submissions-in-a-ramp) throughout a ramp. We do not know what that, or the larger batches, did to shard 15.

### What to try next

A leader that cannot keep up should hand over to a server with spare CPU time, and its followers' loops should yield to it. A publisher should repeat only the cells of the shard that did not answer. Smaller shards on the same machines were not tried.
