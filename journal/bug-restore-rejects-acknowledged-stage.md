# A restore rejected a stage whose result was acknowledged

**Found by** the simulation, in restore seed 113020570.

**How it showed.** A stage had succeeded on board behind a producer without data. That producer ran again during the restore, and was rejected before the last inventory. The stage was rejected too, and lost its committed outputs.

**Cause.** The restore dropped every version that contradicts the present end of a producer, even one that its holders had seen acknowledged.

**Fix.** Such a version stays. The acknowledgement shows that its producers had succeeded.

**Cost.** The stage can then be `SUCCEEDED` behind a producer that is not, which is part of `restore-forgets-later-work`.

**Test.** `TestRestoreKeepsAnAcknowledgedStageWhoseProducerIsCancelledMeanwhile`.
