# After an upgrade, jobs with archives waited for each other

**Found by** an independent test of inputs. Four jobs with checkpoints ran under the previous release. After the agents' upgrade none resumed on the idle fleet.

**Cause.** That release admitted them without their unpacked size. The measurement fenced each, and only an empty object is released then.

**Fix.** If the cell lacks the storage for a task with saved state and no measured size, the planner refuses the report, and the job unpacks without a reservation. The cost
is that such a job can still overcommit a disk, as it could before the upgrade.

**Test.** `TestJobWithACheckpointOfAnEarlierReleaseDoesNotWaitForUnpackedStorage`.
