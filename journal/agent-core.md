# The agent: a pure core, and no goroutine a cell

**Problem.** The same code must hand a job over correctly through crashes and lost messages, run in the
seeded simulation, cost almost nothing when 640 idle copies share a machine, and start and end tens of
thousands of jobs a second when one process holds thousands of cells.

## Level-triggered, with the schedule as the only acknowledgement

An input only records a fact. One `Advance` then compares the facts with the schedule. A report counts as
accepted when the schedule shows its effect; its result only says that it is time to look. So there is no
queue of reports to replay after a reconnection: the full schedule voids them all, and whatever is still
missing is reported again.

A checkpoint, a pre-copy, a handoff and a result are one type with three steps (capture, replicate,
report), and an instance has one at a time. The first sketch had a state machine for each.

A move's pause is a power share of zero, not a driver state. Resuming after an abort therefore needs no
operation that could fail or race with a capture.

The simulation found two bugs in this code that no other test did. A job could finish in the same `Advance`
that admitted its move, and the admission loop then dereferenced the dropped move (1 seed in 5,000). And a
capture could overlap the deletion of the same object under an earlier grant (1 in 30,000).

## Changing a grant does not delete data

The plan was to delete an object whenever its grant changed. Keeping it is as safe, since a receipt names
the grant under which it was issued, and it makes the next transfer a delta. What must not happen is a
deletion that overlaps a push or a capture under the new grant, so the two exclude each other.

## Exits are written late

An exit is appended to one log for the process, and only if the ledger has not accepted it within 100 ms.
A connected agent thus hardly ever syncs. Losing a record costs the work since the last checkpoint.

## Heat lags

The first version set the receive rate from the free heat at that instant. But the meter averages reception
over a second, so a job that started into heat which a transfer had just given up would have read as
over the limit. Excusing that in the checker was refused, rightly: real heat lags too. Received bytes now
count for 1.2 s, and delay an increase of power without ever shedding a running job.

## The cost of a job without data

| Change | Before | After | Measured by |
| --- | --- | --- | --- |
| Ids and wake times in arrays of their own | 7.2 to 8.0 µs | 4.3 to 4.5 µs | `BenchmarkJobWithoutData`: 4,000 cells of 60 jobs, three alternating runs |
| One timer goroutine, and batches of up to 8 ms under load | 3.18 cores | 1.87 cores | The agents of `umbra bench --rate 15000`, one run each on a busy machine |

The second also cut the simulator from 0.83 to 0.31 cores, and raised the 99th percentile of the
completion delay from 22 to 36 ms. The expectation had been that the core or protobuf would dominate. With
a timer a cell, 28% of the profile was the Go scheduler, 16% was socket writes and 15% was the core. What
remains is mostly a cost for each message, since the leader sends one after every commit.

A process with one cell took 0.3% of a core and 8.7 MB (PSS) in a 64-cell eclipse wave. `GOGC=50` saved 6% of
that memory, so the default stayed.

## An idle agent

In an eclipse wave on 640 processes, the Go scheduler and its monitor thread were 42% of the agents' samples, and about
60% of their CPU time was spent with no task at all. A trace showed seven wake-ups a second: the leader's keepalive, the
agent's own heartbeat, the sensor's ping, and a stale timer.

Cores used by 64 agents. The variants of a row ran at the same time on loaded CPUs, so only a row compares.

| Change | Idle | At 40 requests/s |
| --- | --- | --- |
| Pooled transfer connections | 0.160 to 0.159 | 0.258 to 0.234 |
| One thread, not two | 0.159 to 0.119 | 0.234 to 0.183 |
| Both, with a heartbeat only in answer to the leader, keepalives every 400 ms, and no timer for an accepted exit | 0.118 to 0.051 | 0.216 to 0.116 |

Two threads were also too few for an evacuation, so the agent now changes `GOMAXPROCS` with its work.

For processes of 1,000 cells, the sensor's batches grew to 32 ms and got generated encoders, the threads fell to two, and
the leader paces its responses. At 10,000 jobs a second the agents then used 0.25 cores and the simulator 0.05, against
0.97 and 0.23 at 17,000 before. Those are single runs on loaded CPUs, with the changes measured together.

## Wrong guesses

- A scrub was started whenever a peer asked for a version that was not there. That is the normal result of
  a race with a newer checkpoint, and a scrub may read 40 GB. Now only damaged data starts one.
- Injected disk faults never reach a job's own writes, so every test passed while a really full disk
  failed healthy programs for good: they met `ENOSPC` and exited with 1. A failure on a disk that has less
  room than the job may use is now an interruption.
- The time that a program waited for its checkpoint counted as run time, so 15 s without a quorum failed a
  healthy job as an overrun. So did a capture's pause.
- Reconnecting within 20 ms seemed right. With 640 agents the handshakes starved the election: five leader
  crashes left gaps of 233 to 734 ms in the answers, and 95 to 242 ms once the agents waited 0.1 to 0.6 s.
