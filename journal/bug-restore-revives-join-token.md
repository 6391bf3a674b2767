# A restore revived a used join token

**Found by** an independent test of restore.

**Symptom.** A join token that was used after a backup admitted a second key after its restore.

**Cause.** Only a setting of shard 0 records the use.

**Fix.** `PlanRestore` deletes the records of unused join tokens, in a forced recovery too. A token without a record is refused.

**Cost.** A token that was never used must be created again.

**Test.** `TestRestoreRevivesNoJoinToken`.
