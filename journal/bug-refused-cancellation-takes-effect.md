# A refused cancellation took effect later

**Found by** an independent test.

**Symptom.** On two shards during a restore, `CancelTasks` got `resource_exhausted`, and cancelled its task after the restore.

**Cause.** The call returned one shard's refusal, which promises that nothing has changed, although its [intent](bug-interrupted-cancellation.md) was stored.

**Fix.** On several shards that error is `unavailable`, with the refusal's message. Deleting the intent was rejected: another shard may already have cancelled its tasks, and the cancellation would stay partial.

**Cost.** None; clients retry both codes.

**Test.** `server.TestCancellationThatOneShardRefusesDoesNotClaimToHaveChangedNothing`.
