# Another job's writes counted as a job's state

**Found by** an independent test of cells. A job that held 70 of its 100 MB removed a directory with a running program, and was killed.

**Cause.** Only the host's root can see the size of a file that is mapped, closed and removed. It got all bytes that had left the directory and that the disk's free space did not show, and another job's writes hid those.

**Fix.** A removed program is measured through `/proc/PID/exe`. Any other mapped file gets at most its size at the previous check, plus the job's own writes since.

**Test.** `TestRemovedProgramCountsWithItsOwnSize`, `TestMappedFileGetsNoBytesThatItCannotHave`.

**Cost.** The supervisor remembers the size of each state file above 64 KiB.

**What is left.** While others write, a job can still be charged with a file that it writes and removes in the very check interval in which it hides a mapped one. Deducting the kernel's
`cancelled_write_bytes` would let it hide any amount. Descriptors that wait in a socket have no known inode, and keep the earlier estimate until the queue is empty.
