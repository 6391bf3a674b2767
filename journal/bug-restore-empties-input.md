# A restore gave a requeued stage an empty input

**Found by** an independent test of the fixes of restore and the ledger.

**How it showed.** A stage was rejected at its submission, and requeued after the backup. After the restore it read 0 of its producer's 1,000 lines, and succeeded.

**Cause.** The [repetition of a lost requeue](bug-restore-lost-requeue.md) kept the ids of the inputs, which such a task never got. It also assumed that the producers' results had survived.

**Fix.** The repetition resolves the dependencies by request ID, requeues those that the backup has as failed, and blocks the stage like any restored one. A producer whose result no cell holds runs again first. A stage whose producer has expired stays rejected. Each finished dependency costs one read of the store.

**Test.** `TestStageWithALostRequeueReadsItsProducersResult`, `TestStageWithALostRequeueStaysRejectedIfItsProducerHasExpired`.
