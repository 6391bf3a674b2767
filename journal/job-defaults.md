# Caveats about jobs and checkpoints, reread

**Problem.** The manual had caveats, and a caveat can excuse a wrong default. Each was compared with the design and the public
interface, and traced through the code to its worst outcome.

## Fixed

| Caveat | Worst outcome | Fix |
| --- | --- | --- |
| On two platforms, a silent one holds up the other's commits for 15 minutes | A task is failed 10 minutes after its deadline if no exit has committed. A job that finished in time on the healthy platform so lost its result. | That timeout starts again while too few cells could take a copy. |
| Storage is polled | The interval is 20 times the duration of a walk. A job with very many files had that long to fill the disk under its neighbors. | A cheap `statfs` every 200 ms starts a walk once an eighth of the free space has gone. |
| The state directory's own mode is not restored | A program that checks it behaves differently after a move. | The manifest has it. |
| Extended attributes are omitted | A program that keeps state in them resumes without it, and nothing says so. | Setting one fails with `EOPNOTSUPP`, as on a file system without them. `cp -a`, `mv` and `sed -i` carry on silently. Storing them would need a quota of their own. |
| A hot receiver receives more slowly | At a heat limit below the safety share its rate is zero, and heartbeats keep the transfer alive. The results of healthy cells then waited for it without end. | Such a holder is replaced like an unreachable one, and is not chosen. |
| None; found on the way | A job that had exited with status 0 failed for good if its agent lacked descriptors or space to copy its outputs. | It is an interruption, and so is a failure after a call that met such an error. |

The default checkpoint mode was kept at first, and that was wrong: see [checkpoint-modes.md](checkpoint-modes.md).

## Kept

**The wait on two platforms itself.** The alternative is to acknowledge copies on one platform while the shard has two. It costs time and no result.

**A small shard acknowledges fewer than three copies.** The design asks for as many as there are healthy cells. Requiring three would keep every
job with data from finishing on two cells, and would leave its newer work with no acknowledged copy at all. The ledger refuses when most cells are lost.

**Memory is polled without a cgroup.** A job can be over for 50 ms, against the 30% of the machine that no cell offers, and `/tmp` has a hard
size. Kernel buffers escape the poll, but only a cgroup can count those, and the unit file asks for one. An agent without one logs that.

**Times after 2262 saturate, and files lose setuid and setgid.** The mount is `nosuid`. ext4 itself ends in 2446.

**Chunks that a state of over 64 MiB shares with its previous version are not read again for each checkpoint.** Each was read back from that disk when it was
written, there are three copies, and every read and the scrub check them. [chunk-store.md](chunk-store.md) has the cost of the alternative.
