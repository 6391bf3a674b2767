# A late measurement of inputs dropped earlier logs

**Found by** a [review of changed tests](review-of-changed-tests.md), in a unit test only.

**Symptom.** A task without a checkpoint had run before its unpacked inputs were measured. Its cell then lacked the storage for them, and the logs of its earlier instances were lost.

**Cause.** The planner deleted the object of the waiting task to free its storage. That object also names the cells with unsaved logs.

**Fix.** The object stays and releases its replicas. The task then needs the storage of every copy, as a new one does, and gets replicas with its next instance.

**Cost.** A program that was started but never ran keeps an object record without storage until it expires.

**Tests.** `TestLateMeasurementOfInputsKeepsTheLogsOfAnEarlierInstance`, `TestTaskThatReleasedItsReplicasWaitsForTheStorageOfItsCopies` and
`TestTaskThatIsRejectedAfterItsMeasurementKeepsItsObjectUntilItExpires`.
