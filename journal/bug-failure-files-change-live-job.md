# A revoked timeout changed the modes of a running job's files

**Found by** an independent test of cells. A job timed out in a gap, an update raised its limit, and it continued with mode 0600 on every `keep-on-failure` file. It could not run its own tool, and succeeded with 9 of 20 tiles.

**Cause.** Failure files were kept by a hard link and a `chmod`, as outputs are after an exit. A job that has timed out is only suspended.

**Fix.** They are copied unless the job's processes are gone. That costs a copy of at most 256 MiB at a timeout.

**Test.** `TestFailureFilesOfASuspendedJobAreCopies`.
