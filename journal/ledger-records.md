# The ledger replaces immutable records

**Problem.** The leader must plan against transactions that have not committed, reveal nothing
uncommitted, and forget its speculation when it is deposed. Replicas must recheck the invariants without
running policy. Pebble, watches and agents each need to learn what changed.

## Options

These were compared on paper; only the last was built.

| Option | Cost |
| --- | --- |
| Typed operations (`Reserve`, `Release`, `Transfer`, ...) | Each operation needs apply, undo, persistence, a watch event and a schedule update: five pieces of code for each of about twenty operations. A new planner feature changes the log format. |
| Two states on the leader, committed and speculative | Every transaction is applied twice on the one serial goroutine, and the indexes are doubled. A follower has to copy its state on election, which a failover of 70 ms has no time for. |
| One state; a transaction lists whole replacement records | Undo is the old pointer. Persistence, watches and schedules are functions of the (old, new) pair. The log is larger, since an update repeats the spec. |

The invariants become comparisons of two records: the revision is one higher, the epoch changes exactly
when an instance is created or fenced, a new checkpoint carries the old record's epoch, and the touched
timelines fit. They do not depend on why the planner made the change.

## Details that were not obvious

- **Trimming and revert.** Apply discards timeline steps before the transaction's time. After a revert,
  ledger time is earlier again, and the next leader's first transaction may fall into the discarded range.
  The deposed leader would then check it against different steps than its peers. Revert therefore rebuilds
  the touched timelines from the records. `TestRevertAndLoadReproduceAppliedState` covers it.
- **A task's id is the sequence of its first transaction.** A counter would have to survive the departure of
  finished tasks from memory, and be reverted too.
- **No limit of 60 jobs a cell.** The first plan had one. The figure describes the customer's load; 72 jobs
  of 25 W fit a cell's power, so the limit would only have cost goodput. The bound that remains, 512 tasks a
  cell, limits the size of a shedding transaction.
