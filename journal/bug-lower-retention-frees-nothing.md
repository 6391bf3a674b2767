# A lowered retention left unreachable results on the cells

**Found by** a review of users' reports.

**Symptom.** After both retentions were lowered, a task was deleted, and its output of 20 MB stayed stored and charged.

**Cause.** A task expires by the present policy, but its object by the policy at the task's end.

**Fix.** The object records when its task ended, and expires with that task at the latest. A result whose task is retained keeps its original expiry.

**Cost.** One field, written from version 3 of the directory on; earlier results keep their expiry. Lowering the longer retention examines every object once.

**Test.** `planner.TestLoweredRetentionDeletesAResultWithItsTask`.
