# A restore took a granted epoch for a requeue

**Found by.** The simulation (restore seed 12000398).

**How it showed.** A task had failed before the backup. A rolled-back cell then ran its job under the reset epoch, and the restore reopened the task.

**Cause.** Any version above the epoch of a finished task counted as proof of a lost requeue.

**Fix.** The version must exceed the granted epochs too, as the instance of a requeue does.

**Test.** `TestRestoreTakesNoVersionOfAGrantedEpochForARequeue`.
