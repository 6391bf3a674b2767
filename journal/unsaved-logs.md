# A stopped job's logs stay on its cell

**Problem.** In 0.1.0 a drain, a preemption or a restart of the agent deleted the lines that an instance had written after its last
checkpoint, and nothing named the loss.

**Decision.** The task's object lists the cell and the epoch of such logs, apart from its replicas. [checkpoint-modes](checkpoint-modes.md#logs-after-the-last-checkpoint)
compares the options.

- The cell keeps the files while the object names them. They are no copy, so they hold up no drain.
- A server sends the saved lines first, because the cell's files were not synced, and then the lines of each listed epoch (`server/logs.go`).
- If that cell is retired, has lost its disk, is not connected or lacks the files, the stream names the loss and continues with the next epoch.

The same change let a program that fails keep its last checkpoint, which `umbra task outputs --state` downloads.

**Limit.** These lines have one copy. The cost of the new record was not measured.
