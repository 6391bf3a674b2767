# A drain fenced a job whose target could not unpack its input

Found by an independent test of jobs. An input unpacked to 150 MiB, and the other cells had 100 MiB. The drain committed, and the task failed after its restarts.

The ledger knew only an input's stored size. A first fix had the source ask the target after the last delta. A second independent test showed that this is
too late for a job with a stop signal, which cannot finish once it is signalled. That exchange is deleted: the
[unpacked size is part of the job's footprint](bug-storage-of-unpacked-inputs.md), so no move to such a target begins.

A job that started before the upgrade has no measured size. It can still be moved to such a cell, where it [unpacks without a reservation](bug-upgrade-deadlocks-jobs-with-archives.md).

## Other causes than the size

A review of the deleted tests found that a disk error on the target fenced the job again; it reached epoch 17 without starting. The exchange is therefore
back, as the first step of a move. The target stages as soon as it sees the move. The source waits for the result before it signals, copies or pauses the job, which
commits checkpoints meanwhile. A failure aborts the move like a failed transfer, and for 30 s no job with inputs moves to that cell, for a drain or for power.

- A lost or unusable input aborts the move without that penalty, or one job would exclude every healthy cell.
- A job without a measured size moves as before, or it would block the drains of an upgrade. So does one whose source or target runs an earlier release.
- A degraded source [does not wait](bug-staging-delays-evacuation.md).
- The signal goes early if the deadline or a suspension would otherwise shorten the grace period.

The cost is one exchange for each such move, outside the pause, and a small job no longer leaves before its inputs have arrived. No stored format changes.

Tests: `TestDrainMovesAJobOnlyToACellThatCanUnpackItsInputs`, `TestDrainKeepsAJobWhoseTargetFailsToStageItsInputs`, `TestSourceLearnsTheResultOfStagingOnItsTarget`,
`TestJobIsNotSignalledUntilItsTargetHasStagedItsInputs`, `TestStagingDoesNotShortenTheGracePeriod`, `TestJobWithoutPowerAvoidsATargetThatFailedToStageItsInputs`.

**A regression,** found by an independent test of this fix: every cell that had failed any transfer was excluded for every job with inputs, so an agent's restart held a job on a degraded cell for 27 s.
A target is now excluded only for the task whose move it failed, for 10 s, and never in an evacuation (`TestFailedMoveExcludesItsTargetForNoOtherJobAndNoEvacuation`).
