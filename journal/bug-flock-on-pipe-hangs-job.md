# A lock kept a pipe open

**Found by** an independent test of cells. Workers locked their standard output and exited, and `sort` waited until the job timed out.

**Cause.** The supervisor emulates `flock` on the host's files, and keeps a duplicate of each locked descriptor. It took pipes, sockets and terminals for such files.

**Fix.** The kernel locks pipes and sockets, which no other job has. The duplicate of a device, such as a terminal or a GPU, is closed within about 0.5 s of the job's last close.

**Test.** `TestLockKeepsNoFileOpenThatItsJobHasClosed`.

**Cost.** While a job holds a lock on a device, its descriptors are listed twice a second, at its expense.
