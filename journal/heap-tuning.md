# Which of the heap's tuning pays

A server had three mechanisms: huge pages, threads that touched free pages ahead of their use (in assembly, since the write
raced with the heap's users), and a pacer that started each collection by time and growth. Only huge pages had been measured
alone, at 35%. The others were committed together with other changes.

We ran all four combinations of the other two, alternately, three times each, on an idle 32-core machine:
`taskset -c 0-15 umbra bench --rate 55000 --duration 8s --warmup 2s --checked-rate 0 --fleet-cpus 16-31`, on an empty fleet.
`GOGC=200` stood in for the pacer.

| Collections | Prefaulting | p99, ms | p99.9, ms | Leader, cores | Leader, MiB |
| --- | --- | --- | --- | --- | --- |
| Pacer | Yes | 25.6, 14.6, 15.6 | 41, 23, 24 | 3.28, 2.72, 2.74 | 1,601, 1,496, 1,465 |
| Pacer | No | 16.3, 13.6, 13.6 | 28, 21, 22 | 2.81, 2.77, 2.75 | 1,367, 1,369, 1,367 |
| `GOGC=200` | Yes | 14.5, 14.1, 13.2 | 20, 21, 19 | 2.86, 2.79, 2.77 | 1,131, 1,175, 1,325 |
| `GOGC=200` | No | 14.3, 13.3, 12.5 | 22, 18, 19 | 2.79, 2.78, 2.70 | 1,008, 1,015, 1,012 |

Neither gains anything, and each costs memory. Both are deleted. These runs had no surprise cut, for which
[cut-latency.md](cut-latency.md) saw a gain from delaying a collection.

A constant `GOGC=200` would triple a heap of a million tasks, which the pacer let grow by half. So the server still derives
`GOGC` from the live heap, and leaves the timing to the runtime.

A full fleet later showed what that rule costs. It rounded `GOGC` down to a multiple of 50, so a live heap of 630 MB grew by 250 MB and not by 512, and was marked for 0.3 s of
every 2. The headroom now follows the rate of allocation, at first for a cycle of 10 s, up to 2 GiB and an eighth of the memory. With 12,800 connections at 8,000 requests a second, a run had 19
cycles instead of 44, and the p99 went from 49 to 43 ms (one run each; that build also limits [a hot platform's searches](full-load.md)). A busy server's resident memory went from 1.7 to 2.6 GB, and an
idle one's is unchanged. That gives up the bound of 2 KiB a live task while a server is busy. The first version could lower the goal late in a cycle, and one such mark had ten times the assists.
On quiet machines nearly every request above 50 ms still overlapped a mark, in which the loop takes about twice as long. So the cycle is now 20 s, up to 4 GiB: with a fifth of the tasks pinned, the
p99 went from 54 to 49 ms (one run each). More would gain little, since `GOGC=600` at 64,000 cells lowered the requests above 50 ms only from 4.7% to 3.5%. `GOMAXPROCS=6` gave 60 ms.

Three smaller mechanisms went at the same time, on earlier evidence. Decoding without copying strings saved about 2% for 21,000
generated lines. The constructor that limited glibc's arenas is now a line of the systemd unit. The lazy removal from a cell's
set of tasks had saved at most 4% together with other changes. Prefetching and arenas stay: in `BenchmarkCore`, removing
the first cost 30 to 56%, and removing the second (with the copy-free decoding) 9 to 34%.
