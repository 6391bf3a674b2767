# The tutorials failed when they were pasted

**Found by.** A tester who pasted the quick start and the three tutorials in order.

**How it showed.** The first ended in `FileNotFoundError`, the second looped for ever, and the third had no GPUs. The simulator's example was refused, because the cluster "was created with 0" for a flag whose default is 1.

**Cause.** Nothing waited for `umbra dev`, nothing stopped it, and all pages used one directory. The tests skipped exactly those commands, and supplied a cluster of their own.

**Fix.** Each page creates a directory, waits for `cluster.json` or the end of the process, and each tutorial stops its cluster. `umbra dev` reports the first contradicting flag by name, and the default time scale as 1.

**Test.** `TestImagingTutorial` runs the page's own commands for the cluster, which the other pages repeat.
