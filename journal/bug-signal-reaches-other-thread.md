# A signal during a pause reached the wrong thread

**Found** by an independent test of the sandbox. A drain restarted 5 of 8 throttled Python jobs from nothing, because their `SIGTERM` handlers never ran.

**Cause.** Linux gives a signal for a process to its main thread if it can, and CPython needs that to end a wait. During a pause the signal stayed queued, and the first thread to be resumed took it.

**Fix.** The freezer resumes main threads first, and a process's other threads once its main thread has taken the pending signals. Each resumption reads one more file of `/proc` for each process of a job with threads.

**Test.** `TestSignalDuringAPauseReachesTheMainThread`.
