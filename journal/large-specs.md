# Large specs

## Problem

A transaction lists whole records, so every change of a task repeated its spec in the log, the store and the agent's schedule.
A spec may have 64 KiB, and a cut changes every task of a cell. One tenant with 500 such tasks on each cell thus made a cut write
32 MB a cell, and every other tenant's submission waited behind that.

## Options

| Option | Verdict |
| --- | --- |
| Lower the limit of a spec | It breaks programs that follow the released docs, and only divides the cost. |
| Omit every spec after the first record | Live tasks are held as the bytes of their log entry, and a young task's record is a slice of the feed. Both would need a second lookup, on the path that every small task takes. Not built. |
| Make the spec a ledger record of its own | Every reader of `Task.Spec` would change, and a submission would write two records. Not built. |
| Omit only specs above 1 KiB | Chosen. A transaction below that size pays one comparison in the encoder, and its bytes are those of 0.1.0. |

## Design

- The planner and `Apply` always see whole records. The encoder drops a large spec that is the same pointer as in the replaced record,
  and a follower puts it back before `Apply`. Such a task stays decoded, so all its records share one spec.
- The store keeps the spec in a row of its own, which expires with the task. It commits that row before the write's batch, because a young
  task's record is visible earlier than that. A task from 0.1.0 gets its row at its first change.
- The row has only the last spec, so a watch that read an older revision after `UpdateTask` showed it with the new deadline. Each amendment now has
  a small row, keyed by the task's revision, from which the feed restores the earlier values.
- A scan counts a row without its spec as 17 rows, and a watch counts the specs that it reads, so a small record cannot stand for unbounded work.
- Each agent session has a cache at both ends. An agent of 0.1.0 does not announce one, and gets every spec.

A server of 0.1.0 would read an omitted spec as an empty one. So such an entry has version 2, which that server refuses, and no leader writes
one until the directory says that every server knows it. The leader of shard 0 raises the directory's version once all servers have answered.
A store, and so its snapshots, keep version 1 until the first such entry, which lets a new leader repair an old follower.

## Measurements

Three servers and six cells on four shared cores of a busy machine. One tenant runs 1,500 tasks with 64 KiB specs on three cells, whose power is
cut by 35%. The runs alternated.

| | 0.1.0 | Specs stored once |
| --- | --- | --- |
| Slowest submission of another tenant, ms | 365, 325, 473 | 23, 11, 11 |
| Until the cut has committed, s | 0.5, 0.5, 0.4 | 0.1, 0.1, 0.1 |
| Largest server, MiB | 1,286, 1,262, 1,328 | 954, 1,038, 983 |

With 4,000 tasks, one run of the new code had 23 ms. The shares of the log, the store and the schedules were not measured apart.
