# Only a cell's newest publication is planned

**Problem.** An independent load test played a cut and then a ramp against 60 jobs of hours a cell and a backlog, on 1,280 cells. P2 was violated
2,593 times, and a publication took 69 s. Publications waited in the control queue in order of arrival. Once a pass over the cells took longer than
the ramp's interval of 1 s, the leader planned ever older limits, and hedged and resent calls added to the queue. No earlier load had that shape.

| Option | Result |
| --- | --- |
| Substitute the newest publication when an old command runs (the tester's prototype) | Overcommitments of 2.9 s in place of 35.5 s on 640 cells. Acknowledgements still took 17 s, every queued publication stayed in memory, and another publisher's entry could replace a cut. |
| Drop the commands of abandoned calls | Not built. A forwarded call is not cancelled with its client, and a ramp would still queue 4 s of stale limits. |
| One entry for each cell, publisher and platform, which answers the commands that it has superseded (chosen) | By itself, on 1,280 cells: 2 violations, publications p50 0.45 s and at most 4.5 s. One run on a shared host. |

**The last two violations** were 0.06 W, on a platform that left an eclipse during the ramp. Each publication lowered the forecast rise, so the last
forecast was always too high when the rise began. A rise that a publication has just lowered now waits for an observation (`delayLoweredRises`).
A first version delayed every rise below the previous limit, which hid a contradicted forecast from `addContradictedForecast`.
A ramp that begins within a second of a rise can still make that rise too high until the next publication.

**Order.** Entries are served by due time. A forecast cut more than a minute ahead is not yet bound by P2, so its shedding, which can take
9 ms a cell, no longer delays a cut in force. Its acknowledgement can take longer than 5 s.

**Share of the loop.** After 300 ms, ticks and reports used to get a turn for each 4 ms of limits, however long theirs was. A turn of limits now lasts
four times as long as the rest of the last step, up to 40 ms.

**Decoding.** On 6,400 cells of real processes, decoding took 34% of the serial time of a cut. Other goroutines now decode the next 32 cells.
In three paired runs of `BenchmarkCutOfLongJobs` on a shared host, the serial CPU time for 6,400 cells fell from 4.1 to 5.1 s to 3.8 to 4.1 s.
On 1,600 cells the gain was within the noise.

**Result.** With these changes and without the storm of fair-share preemptions, the scenario on 1,280 cells kept every promise, on 10 cores of a
separate machine. Publications took 0.13 s at the median and at most 1.7 s (one run).
One cut of 6,400 cells on real processes has not been shown to commit within 5 s. Before the parallel decoding, on a host with a load of 96 on 32 cores,
5,341 cells had committed after 19 s, in which the loop got 7.7 s of CPU time. Two attempts on a separate machine did not reach the cut.

**What remains.** Before that change, on 1,600 cells, the benchmark took 0.64 ms of the serial loop for each cell: 49% in the commit, 22% to choose the victims, 16% to build
their revisions and 11% to decode the tasks. The limits alone would take 6 µs. Only a cut that rewrites no task can approach that (`cut-of-many-jobs`).
