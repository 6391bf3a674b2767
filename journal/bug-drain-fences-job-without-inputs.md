# A drain fenced a job whose target could not unpack its input

Found by an independent test of jobs. An input unpacked to 150 MiB, and the other cells had 100 MiB. The drain committed, and the task failed after its restarts.

The ledger knew only an input's stored size. A first fix had the source ask the target after the last delta. A second independent test showed that this is
too late for a job with a stop signal, which cannot finish once it is signalled. That exchange is deleted: the
[unpacked size is part of the job's footprint](bug-storage-of-unpacked-inputs.md), so no move to such a target begins.

A job that started before the upgrade has no measured size. It can still be moved to such a cell, and then waits for another with its checkpoint. So can any job whose target fails to stage for another cause, such as a disk error: `TestDrainKeepsAJobWhoseTargetFailsToStageItsInputs` is an expected failure.

Test: `TestDrainMovesAJobOnlyToACellThatCanUnpackItsInputs`.
