# A restore gave a task another tenant's outputs

**Found by** an independent test of operations.

**How it showed.** Tasks that had never run were `FAILED`, and their tenant downloaded another tenant's files.

**Cause.** A platform that the backup lacked joined another shard than before. Shards issue the same ids, and versions were matched by id alone.

**Fix.** A version must have the task's tenant and request ID, and a copy counts only with the ledger's trees. The other shard's tasks are
reported as unknown, and the platform's copies of them are still deleted at the end.

**Test.** `TestRestoreIgnoresVersionsOfAnotherTaskWithTheSameID`.
