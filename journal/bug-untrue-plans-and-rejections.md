# Plans, reasons and suggestions were untrue

**Found by:** Independent tests of the planner and of the clients.

**Symptom:** A plan accepted a task whose dependency had failed. A rejection said `ADMISSION_PAUSED` 15 s after the pause. A suggested deadline or power was rejected for the same reason.

**Cause:** `planTask` resolved no dependencies, and ran on any shard. An expiry repeated the last committed cause. The suggestions ignored quotas, the pause, a declared heat, memory and storage.

**Fix:** A plan runs the submission's admission on its group's shard, so an unknown dependency is now an error; `task plan` omits dependencies among its own tasks. `findExpiryCause` replaces a cause that has ended. A suggestion that cannot be shown to fit is omitted. The ledger cannot tell a declared heat that equals the power from the default, and treats it as the default.

**Test:** `internal/planner/rejection_test.go`, `TestPlanFindsAFinishedDependencyOnTheShardOfItsGroup`.
