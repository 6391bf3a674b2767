# A full disk hid the success of a job in process mode

**Found by** an independent test of the whole system.

**How it showed.** A job exited with status 0 while its cell's disk was full for 5 s. It ran again, or was rejected if it had little slack.

**Cause.** Process 1 of the engine reported the exit only by a file on that disk. Without the file, the supervisor reported an engine fault.

**Fix.** If the record of a success cannot be written, process 1 exits with status 77, which the engine passes on. Process 1 never passes on the command's status, and a signal gives a status above 128, so a job that fails cannot cause it. The limits on memory and state still take precedence.

**Cost.** None. The record is unchanged.

**Limits.** A job that an earlier release started keeps that release's process 1, and its behavior. A failure without a record is still an engine fault. So is an unrecorded success if a stop finds the engine exiting and kills it, which was not observed.

**Test.** `TestOnlyASuccessIsReportedWithoutAnExitFile`.
