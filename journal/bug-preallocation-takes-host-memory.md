# Without cgroups, one preallocation in /tmp took the host's memory

**Found by.** An independent test of the fix for [damaged instances](bug-damaged-instance-commits.md), which had caused it.

**How it showed.** A job with 64 MB of `memory` preallocated 2 GB in `/tmp`. The kernel killed a process of its neighbor, which succeeded with 12 of 150 rows.

**Cause.** That fix had made `/tmp` as large as the host's memory. The monitor stops a job before it kills it, and only a fatal signal interrupts `fallocate` on tmpfs.

**Fix.** Without a cgroup, a preallocation in memory that alone exceeds `memory` gets `EDQUOT`, as one above both limits already did. `/tmp` exceeds `memory` by at most 4 GiB. One huge `write` can still take that much before the kill.

**Test.** `TestPolledJobCannotPreallocateMoreThanItsMemory`.
