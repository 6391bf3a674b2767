# The cost of a decision

**Problem.** One goroutine must decide 100,000 tasks a second, and the cost must grow neither with the backlog nor
much with the cells.

## Structure

| Need | Choice | Rejected |
| --- | --- | --- |
| A cell with room now | 128 buckets by free load, with a bitmap: constant time for the fullest and the emptiest | A heap, built first. It cannot answer best fit, and each sift step writes to another cell. |
| A cell with room later | At most 32 probes, the rest pseudorandom | An index of future holes for each size, on paper: every change would update it. 16 probes lose 0.003 of goodput or less, and 64 gain nothing. |
| A waiter for a free load | One ordered queue for each size and heat class; a visit examines a bounded number beyond those it starts | Scanning the backlog |
| Deadlines | One alarm for each waiter, served before all optional work. A running task has none. | One index with the retries: 50,000 failing searches would delay the rejections behind them. |
| Followers | They only mark cells; the leader ranks the marked ones before a search | Keeping every index current on every replica |

## Cache misses

At 4,000 cells and 200,000 running jobs the profile was flat, and nearly all of it was first touches of cold
memory. These changes went in together:

- Up to 16 tasks of one millisecond share a cell, in fleets of 1,024 cells or more.
- Best fit runs only while large tasks are 2% of the live power. It chooses cells with room for one task, so every
  decision touched a new cell, and some probes failed.
- A cell without waiters is visited when its limits change, not at the end of every grant.
- A timeline shifts its shorter side, and remembers that it has no overcommit, so distant reservations cost nothing.
- The fields of the cell record that each probe reads are copied into the index entry.

`go test ./internal/shard -run '^$' -bench Core`, both versions at the same time on a loaded host, one run: the
leader's time for a task and its exit fell from 28.4 to 22.7 us, and a follower's from 19.9 to 18.2 us. The
changes were not measured one by one. Afterwards most of a submission is the ledger's maps and the allocator.

`go test ./internal/planner -run '^$' -bench TaskLifecycle` measures the planner and the ledger alone. A live task
takes 1.1 to 1.2 KB in them.

## Under overload

The wave costs 0.3 to 0.5 ms of planner time a task on a loaded host, against about 0.1 ms before tasks could
postpone others; making room was about half of it. That is under a fifth of a core at 400 requests/s. Nearly all of
it runs in ticks of bounded effort, so a submission waits for at most one.

## A sample can be blind

With 15 shards, unpinned tasks were deferred on half-empty shards. The search tried only the emptiest cells, and a
cell with all its 512 slots booked for later stays the emptiest. This was not reproduced in virtual time, so the
cause is inferred. Such a cell now ranks as full, and a search that fails although the index shows room goes on to
random cells.
