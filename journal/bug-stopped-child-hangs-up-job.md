# A stopped child killed its job in process mode

**Found** by an independent test of jobs. A job stopped a child, another of its processes exited, and the job ended with `SIGHUP`.

**Cause.** The job led its own session, so its process group was orphaned. The engine hangs up such a group at every exit, and Linux only when it becomes orphaned.

**Fix.** Under the engine the job gets its own group in the session of process 1.

**Test.** `TestStoppedChildDoesNotHangUpItsJob`.
