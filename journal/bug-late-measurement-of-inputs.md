# A task is planned before its unpacked size is known

**Found by** an independent test of inputs. A booked critical task was rejected at its start, because later work had taken the storage for its unpacked input. Another evicted a job from a
cell that was too small for it, and then a second job.

**Cause.** Only a starting instance measured an archive.

**Fix.** A holder of the artifact measures it, as a directory or else as an image. The artifact's record keeps the size from version 3 of the directory on, and a submission
copies it. The instance still measures, and raises a size that is too low.

A first fix measured within the last call of an upload, for at most 10 s. That left out slow archives and those of an earlier release. The holder now measures in the background, and servers poll it:

- An upload stays incomplete until the result. The clients repeat their call until it is complete.
- A submission or a dry run has an artifact without a size measured, and gets `unavailable` meanwhile. The record then keeps that size.

Reserving the limit instead, 20 times the archive plus 256 MiB, would reject tasks that fit.

**Cost.** The upload of any tar archive takes the time to read it: 45 s instead of 14 s for 0.74 GB that unpack to 6.4 GB, on shared cores. For the same archive from c299a07, the first
submission after the upgrade failed at the client's timeout of 30 s, and the next succeeded after 2.5 s.

**Still open,** as `window-lacks-unpacked-storage`: a task that 0.1.0 accepted. The earlier release has booked its window without that storage, and may have given the storage to
another task, so no later measurement can keep both promises. A submission is also accepted without a size if no upgraded holder is connected, because it would otherwise fail for the whole outage.

**Tests.** `TestFirstDecisionCountsTheUnpackedSizeOfAnUpload`, `TestMeasurementOutlastsThePollsThatAwaitIt`, `TestArtifactWithoutUnpackedSizeGetsItFromALaterCommit`, `TestSizeFromAnUploadUsesTheReservationOfItsArchive`.
`TestReservedWindowHoldsTheStorageOfUnpackedInputs` is the expected failure.
