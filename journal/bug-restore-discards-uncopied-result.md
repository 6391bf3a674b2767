# A restore discards a result that has not been copied

**Found by** an independent test of jobs' results. It is open, as `restore-discards-uncopied-result`.

**How it shows.** A job exits with 0, its agent stops before the result is copied, and the servers are restored. The job runs again from its
checkpoint, and is listed in `mayRunAgain`. Nothing that was acknowledged is lost.

**Cause.** After SIGKILL, the restored schedule fences the instance before its result is captured. After SIGTERM, the result has one copy, and the adoption
prefers the checkpoint with three.

**Why it is open.** An object has one content, so adopting the result would replace three copies of the committed outputs with one, and nothing repairs
before `finish`. The loss of that disk would then lose acknowledged data to save a rerun. A safe fix captures and copies the result of a fenced
instance during the reconciliation, and has not been written.

**Test.** `TestRestoreDoesNotRerunAJobWhoseResultHasOneCopy`, an expected failure.
