# A requeue bypassed the pause and the approval

**Found by.** Independent tests of the planner and of the request history.

**How it showed.** A failed task of 1,000 W was requeued during a pause and above an approval threshold of 500 W, and ran at once.

**Cause.** The reopened task kept its start time, and a task that has started is exempt from both.

**Fix.** A reopened task counts as not started, and is checked for approval. It thereby also loses its precedence over waiting tasks.

**Second fix.** A task that had been approved kept that approval, and so could run any number of times on one. A requeue now clears it.

**Test.** `TestRequeuedTaskIsAdmittedLikeANewOne`.
