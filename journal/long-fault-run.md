# Half an hour of cuts and crashes

**Problem.** [Ten minutes with faults](scale-10x.md) on 6,400 cells left open whether memory, disk and latency level off.

**At 6,400 cells the run failed, for lack of a machine.** It had 12 cores that it shared with other work, at a load average of 250, and its leader got 0.3 to 1.2 cores.
Decisions took up to 12 s without any fault, and publications up to 132 s. It was stopped after 13 minutes, and shows only that a starved shard breaks the 5 s of P2.

**At 640 cells** it ran for 32 minutes at 5aef1f0f, on four cores of the same host with a raised priority. This is one run of the independent load program, with stateless jobs and without the promise checker.
A cycle of 55 s had 23 requests/s, a cut of 35% on every cell, its end, and the leader's crash. That made 36 cuts and 35 crashes. A tenth of the cells was lost for good in minute 14.

| Minutes after the fill | 1 | 8 | 16 | 24 | 32 | Levels off |
| --- | --- | --- | --- | --- | --- | --- |
| Live tasks, in thousands | 89 | 90 | 91 | 93 | 94 | |
| The largest live heap of a server, MB | 335 | 335 | 343 | 354 | 367 | Nearly: 3% more for each task |
| The largest resident memory of a server, MB | 930 | 1,041 | 949 | 929 | 976 | Yes, below 1,200 |
| The largest store, MB | 41 | 136 | 262 | 375 | 412 | From minute 27, at 371 to 412 |
| The agents' memory together, MB | 516 | 726 | 745 | 823 | 820 | From minute 24 |
| Suspended jobs, in thousands | 1.9 | 9.2 | 13.1 | 15.0 | 16.6 | **No** |
| Reservation segments, in thousands | 66 | 145 | 183 | 222 | 255 | **No** |

The decisions' p99 between the faults was 5 to 310 ms, without a trend. The slowest publication of a cut took 1.0 s at the median and 2.0 s at most. The probe saw no overcommitment of 5 s, and the ledger refused no transaction.
Suspended jobs and their segments still grow after half an hour. In virtual time the segments still grew after eight hours, until [a later change](scale-10x.md) bounded them. This run was not repeated with it.
