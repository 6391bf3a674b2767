# A job read an input that was damaged after its staging

**Found by** an independent test of cells: the target of a move staged an input, its disk changed one byte, and the task succeeded with a wrong digest. Damage during a run was [known](bug-damaged-input-cache.md), with the same result.

**Cause.** An entry of the cache was verified only when a task first acquired it.

**Fix.** A start verifies what was staged earlier, and fetches a damaged input again. `workspace.verifyInputs` follows every pause and exit, before a version or an exit record is written.
Damage interrupts the instance without an attempt, so the job resumes from a version that preceded it. An entry stays damaged for its users even if its bytes return.

| Option | Outcome |
| --- | --- |
| Check only before the result | A checkpoint commits outputs for good, and the restart would resume from its state. |
| Read everything at each capture | A call or an evacuation would wait for a read of all inputs, which may exceed the page cache. |
| Read again only if the block device has had reads | Exact, but a disk has reads just when the pass is most expensive. |
| **Chosen:** read up to 64 MiB of inputs each time. For the others, compare every inode's number, size and change time, and read the content if one differs, at the exit, and otherwise for a twentieth of the time. | Finds every write through the file system, and all damage that lasts until the exit on that cell. |

**Still open:** `large-input-decays-between-checks`, for damage from below the file system. fs-verity would close it at no cost to a checkpoint, but needs a feature of the file system that the agent cannot set.

A later attempt read everything at each capture. A job with an input of 1 GiB called `umbra job checkpoint` 12 times, on real processes and a busy host:

| Median and range of a call | Kept design | Prototype |
| --- | --- | --- |
| Input in the page cache | 68 ms (45 to 194) | 170 ms (125 to 203) |
| Input evicted every 0.2 s | 63 ms (52 to 116) | 423 ms (376 to 615) |

It was not kept. At that rate an input of 100 GiB delays every call, and every evacuation of a failing cell, by over half a minute, which loses work on healthy disks. Nor does it close the issue:
a disk can return wrong bytes to the job and right ones to the check. Only a check within the job's own read can tell, and that is the file system's.

**Cost.** A start after a move, and every exit, read the inputs and the image once more. The record of an exit waits for that. Each capture walks their inodes while the job is paused.
From the page cache, on a busy host, one file of 1 GiB took 83 ms to read and 0.1 ms to walk. A tree of 52,000 files and 905 MB took 0.75 to 0.81 s and 0.24 to 0.25 s.

**Tests.** `TestJobCommitsNothingFromADamagedInput`, `TestEveryCheckFindsAWriteToALargeInput` and `TestChecksFindSilentDamage` in `agent/inputs`.
