# A nonblocking `flock` fails with `EINTR`

**Found by** a review of the promises that earlier releases had weakened.

**How it shows.** With a timer of 10 ms whose handler lacks `SA_RESTART`, 75 to 141 of 50,000 calls with `LOCK_NB` on the job's own file failed with `EINTR`, which Linux never returns for them. A program may take that for a lock that another holds.

**Cause.** The supervisor answers each `flock`, so that jobs do not see each other's locks on the host's files. A filter sees only a descriptor's number, so that includes private files, and the wait for the answer is interruptible.

| Option | Outcome |
| --- | --- |
| `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` | Tried. It protects a call only once the supervisor has received it: 81 and 90 still failed. An alarm after 0.1 s also no longer ended a blocked `flock`, which returned with the lock after 3 s. |
| Leave the call to the kernel | One tenant could again [block another's lock](bug-shared-inodes.md), and a script that locks itself would succeed without working. |
| Give each job its own inodes through an overlay | [Tried earlier](kernel-limits.md): jobs saw stale entries once the host changed. |

**Still open** as `flock-fails-with-eintr`. `TestSignalDoesNotInterruptANonblockingLock` is an expected failure.
