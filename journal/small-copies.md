# The agents' CPU time in the mission

## Problem

On 640 cells the agents took 14 cores and 22 GB, the simulator 4.3 cores and the runner 0.9. The scaled mission's states have 10 to 200 kB, so
the time goes to the fixed costs of a copy: each task causes about five verified copies, and a push carries 46 kB.

## Method

Three platforms of the mission (`--time-divisor 15 --byte-divisor 200000`, links 100 times as fast, the cells' data in tmpfs) play 32 requests a second.
The figures are CPU seconds from 60 to 120 s. The host was shared, and runs that followed each other could not show a gain of a tenth.
Two builds therefore ran **at the same time** on the same four cores. They differed only in the changes below, and made the same copies within 2%.

| Seed | Agents, s | For each task, ms | Their resident MB | Simulator, s | Its MB | Runner, s |
| --- | --- | --- | --- | --- | --- | --- |
| 7001 | 49.1 to 32.8 | 25.6 to 17.1 | 1,827 to 646 | 12.5 to 11.3 | 186 to 125 | 10.3 to 10.6 |
| 7002 | 50.7 to 33.4 | 26.4 to 17.4 | 1,849 to 786 | 12.5 to 11.2 | 161 to 119 | 9.9 to 10.2 |
| 7003 | 52.0 to 36.5 | 27.1 to 19.0 | 1,883 to 705 | 11.8 to 11.3 | 178 to 123 | 10.1 to 10.6 |

## Each change

Each row is one such pair, on seed 7001, with the rows above it in both builds. **Three fifths of the gain are the harness's, and no real cell gets them.**

| Change | Part | Agents, s | Besides |
| --- | --- | --- | --- |
| Histograms rank the compression filters, and only a winner that shuffles bytes gets a trial. Thirty trial encodings were 12% of the profile | Agent | 49.8 to 44.8 | A choice takes 0.1 to 0.5 of the time. Of 17 files, six take 1% to 3.4% more bytes (a SQLite database, ICU's tables, a program, an array of structures); arrays of numbers and text take the same |
| The link emulator delivers the packets of one write together, at most 10 ms late | Harness | 45.0 to 43.4 | The simulator: 11.1 to 10.6 s, and 191 to 135 MB |
| Cells with equal devices share a process, although a GPU cell lies between them. `--cells-per-process 16` gave eight processes a platform | Harness | 45.8 to 37.5 | 1,802 to 716 MB, of which much is the shared program. The simulator: 12.2 to 11.0 s |
| An operation lists an object's directory once, and opens files without the poller | Agent | 37.4 to 36.7 | Within the noise of one pair |
| A waiting stream holds no buffer, a goroutine grows its stack once, a label is decoded three times in place of seven, and a small synthetic state is one write | Agent | 34.8 to 33.5 | 693 to 638 MB |

No sync and no read that verifies data was removed. A planted change showed that no test covered the sync of a second object's directory, so
`TestPowerLossKeepsTheFirstVersionOfALaterObject` now does.

## The limit, and what stands in the way

In a loop with warm caches, the unavoidable steps of one copy take 0.21 ms: three hashes 0.07, encryption 0.02, two files with their syncs 0.08, and four messages 0.04.
That is 1.1 ms a task, and **the agents take 16 times as much.** The profile is now flat. On nine platforms, from 150 to 180 s:

| Work | Share |
| --- | --- |
| Receiving and storing copies | 25% |
| Sending them | 14% |
| Checking an acknowledged version, and releasing the older | 11% |
| Captures, with the synthetic job's own writes | 10% |
| The core's decisions, of which a third is the order of shedding | 8% |
| Garbage collection; Go's scheduler | 6%; 4% |
| The session | 4% |
| TLS handshakes, which the first two rows include | 3% |

A copy is a dozen short steps in two processes, each after a wake-up and with cold caches, and no step has more than 2% to give. A larger gain needs fewer
steps: one log for the small versions of all objects in place of a directory for each, which is a new format. At true sizes, hashing and encryption take seconds a copy, and none of this matters.

## What failed, and wrong guesses

- Handshakes, schedule files, polling and the sensor's readings were the suspects. A schedule is written only when a session ends, handshakes take 3%, polling 1%, and the sensor's stream 6%, mostly for job events, which are the checker's evidence and must not wait.
- A bound from the collision entropy, which only skipped hopeless trials, halved their cost. The zeros of a delta passed it.
- Coalescing packets at the sender of the emulator gained nothing (12.3 s for both), since a congested link admits one packet at a time. Admitting whole bursts would change its queueing delay.
- Not tried: a timer slack for Go's monitor thread (3% to 10%), which would delay the handoff at each sync on a real disk, and a larger heap, which trades 3% for a doubled memory.
- The runner has no cost above 15%: it decodes and digests the commits of three servers. It is unchanged.
- The cells' tmpfs holds 16 to 21 GB at full size. That is the workload: 38,400 states of 105 kB, each in a working directory and three stores.

## A test that hung

`TestFailureOnCongestedLinkIsNoFaultOfThePeer` hung in about one run of 20 on four cores, also before these changes. Both sides began a heartbeat as a push ended, and each waited in
`detach` for a write to a `net.Pipe` that nobody read. A socket buffers those five bytes. The test's pipes now buffer one write, and 900 runs passed.

## Reports

Agents' reports were thought to cause most of a task's transactions. They cause 36%. These are the first 130 s of six platforms, with 57,000 transactions:

| Cause | Transactions | What the ledger needs of a report |
| --- | --- | --- |
| Submissions, with the runner's probes | 14,150 | |
| The tick lends spare power | 10,370 | |
| Report: draw | 7,450 | The job's need, once a start. Its cell lends the rest |
| Report: checkpoint | 6,650 | The acknowledgement |
| The tick expedites a stage | 3,910 | |
| Report: job end | 2,820 | It frees the power, and protects the instance while its result is copied |
| Report: exit | 2,810 | The result |
| Report: progress | 980 | An extension, or a lease |
| Other work of the tick, and publications | 7,900 | |

Every such report changed a record, and starts and copies send none. A cell sends about two a second, so merging them means delaying them: a later draw or job end
leaves power unused, and a later checkpoint lengthens the interval. None was removed.
