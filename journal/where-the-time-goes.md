# Where the time goes in the mission on 640 cells

## Question for a machine of 32 cores

What do a request, a cut, an evacuation and a contact wait for when all 640 cells run at the peak rate, and what does each change gain there?
The run needs about 22 cores for 17 minutes. On a shared host its agents wait for a core, which hides every other wait.

## Method

The scenario is `umbra scenario generate mission --duration 4h --time-divisor 15 --byte-divisor 200000 --seed 9101`: 404,070 requests in 16 minutes. The rates of its backplanes and crosslinks
were then multiplied by 100, since handshakes and manifests do not shrink with the bytes. `umbra scenario run --cells-per-process 16` played it with three servers, TLS and fsync, and the cells' data in tmpfs.
Each run had a fresh virtual machine of 32 cores and 64 GB, whose host withheld a varying share of the CPU time. Cells with GPUs divide a platform's process, so there are 325 agent processes.

`go run -C bench ./phases` gives the phases from the history. CPU and run-queue times are from `/proc`, between 60 and 900 s, and the loop's shares from profiles of 20 s.

## Before the speed work: 55d6251e

One run. Every promise held, and the goodput was 0.720.

| Phase, in ms | Count | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| **Request:** due until answered | 404,070 | 21.7 | 95 | 648 | 623,418 | 2.6, the median of `wave`: two round trips and an fsync |
| A stage waits for the answers to its dependencies | 72,150 | 52 | 160 | 1,705 | 623,404 | 2.6 for each earlier level |
| Sent until planned | 404,070 | 7.4 | 38 | 253 | 8,009 | |
| Planned until answered | 404,070 | 8.2 | 22 | 46 | 215 | |
| **Exit** in contact, until planned | 212,319 | 74 | 555 | 4,014 | 17,910 | About 5: the result's copies and a report |
| **Cut:** until a cell's draw is within it | 112 | 3.3 | 29 | 78 | 78 | 1: a reading and a cap |
| Until committed, in contact | 80 | 73 | 119 | 119 | 119 | 3 to 50: the link's round trip and an fsync |
| **Evacuation:** until a job has a target | 169 | 225 | 541 | 702 | 718 | |
| Until its pause | 166 | 1,560 | 3,696 | 10,088 | 10,761 | |
| Until it has left | 170 | 2,205 | 4,995 | 10,192 | 10,860 | 500 to 700: the state over the backplane's rate |
| Until it runs again | 166 | 2,323 | 5,158 | 16,652 | 19,319 | |
| **Contact:** until a cell is ready | 608 | 2,147 | 5,619 | 8,420 | 8,919 | 12: four round trips |
| Until an exit of the gap is planned | 44,921 | 2,555 | 5,923 | 8,806 | 10,768 | 70: a platform's 1,200 exits at a follower's 58 µs |

| Role | Computing, cores | In the kernel | Waiting for a core, s a second | Writes, MB/s |
| --- | --- | --- | --- | --- |
| Agents | 9.1 | 5.0 | 57 | tmpfs |
| Simulator, which forwards all links | 2.0 | 2.0 | 6.2 | |
| Leader | 1.7 | 0.3 | 1.2 | 10.5 |
| A follower | 0.45 | 0.17 | 0.55 | 10 |
| Runner | 0.7 | 0.14 | 0.7 | 0.9 |

The machine was 28% idle, waited for its disk for 0.4%, and lost 7% to its host.

**The leader's loop computes, and everything else waits for it.** It had 80% to 87% of a core, at 2,700 to 3,000 transactions a second: 300 µs each, against a follower's 58. In an execution trace of 15 s it was blocked for 2 ms,
so for the rest it waited for a core. Reports took 40% to 54% of it, ticks 27% to 49%, and submissions 6% to 14%. `reconcileTransaction` was 44% to 56% of all three. A task cost 6.1 transactions.

**Why the last were last.**

- The slowest requests name an artifact that was ingested on a platform out of contact. The runner sends those only once the ingest is acknowledged, which is the next contact.
- 1,587 submissions were refused after a second in the leader's queue, and were sent again.
- The cause of the slow evacuations and contacts is not visible in these figures. The wire was idle for nine tenths of an evacuation.

## The leader's other goroutines

A third of the platforms get each record as a delta. S2 builds a table of 32 kB for each dictionary, and cannot reuse one, which was 47% of all that the leader allocated, and so of its collections.
A plain delta with a table on the stack replaced it. On 80,000 revisions of a mission, with a mean of 373 bytes, it took 3.0 µs and 59 bytes each, and S2 12.3 µs and 65 bytes. It compresses nothing within a record, so a first version is as large as before.
