# The data of a tolerated failure never expired

**Found by.** An independent test of the operator's tools.

**How it showed.** After a stage with `min-succeeded` had run without a failed task, three cells kept that task's state for good, although its record had expired.

**Cause.** A consumer pins the inputs of its first record and unpins those of its last, but it drops the failed input in between.

**Fix.** Both counts use the submitted inputs.

**Test.** `TestToleratedFailureExpiresAfterItsConsumer`.
