# A task is planned before its unpacked size is known

**Found by** an independent test of inputs. A booked critical task was rejected at its start, because later work had taken the storage for its unpacked input. Another evicted a job from a
cell that was too small for it, and then a second job.

**Cause.** Only a starting instance measured an archive.

**Fix.** The cell that completes an upload measures it, as a directory or else as an image. The artifact's record keeps the size from version 3 of the directory on, and a submission
copies it. The instance still measures, and raises a size that is too low. The cost is up to 10 s at the end of the upload of any tar archive.

**Still open,** as `window-lacks-unpacked-storage`: an artifact of an earlier release, or one that takes longer to read. The bound keeps the last call of an upload within its client's timeout.
Reserving the limit for those, 20 times the archive plus 256 MiB, would reject tasks that fit. They need a measurement in the background, which was not attempted.

**Tests.** `TestFirstDecisionCountsTheUnpackedSizeOfAnUpload`, `TestSizeFromAnUploadUsesTheReservationOfItsArchive`. `TestReservedWindowHoldsTheStorageOfUnpackedInputs` is the expected failure.
