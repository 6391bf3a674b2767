# A restore gave a requeued stage an empty input

**Found by** an independent test of the fixes of restore and the ledger.

**How it showed.** A stage was rejected at its submission, and requeued after the backup. After the restore it read 0 of its producer's 1,000 lines, and succeeded.

**Cause.** The [repetition of a lost requeue](bug-restore-lost-requeue.md) kept the ids of the inputs, which such a task never got. It also assumed that the producers' results had survived.

**Fix.** The repetition resolves the dependencies by request ID, requeues those that the backup has as failed, and blocks the stage like any restored one. A producer whose result no cell holds runs again first. A stage whose producer has expired stays rejected. Each finished dependency costs one read of the store.

**Test.** `TestStageWithALostRequeueReadsItsProducersResult`, `TestStageWithALostRequeueStaysRejectedIfItsProducerHasExpired`.

**Second case.** A further independent test showed the empty input for a stage that was rejected while blocked, and whose producer had expired and been submitted again: the stage kept the old id. A stage that has never run now binds the later producer, as a requeue does. One that would have to resume stays finished if its producer and that producer's outputs have expired. The test is `TestStageWithALostRequeueDoesNotReadItsExpiredProducer`.
