# A job stayed on a failing cell while its target staged inputs

**Found by** an independent test of moves. A job with 1 MiB of state and an input of 50,000 files lost its work when its cell died 5 s after the warning.

**Cause.** A target withholds the receipt of a pre-copy until it is prepared, which keeps the pause short, and the preparation includes the inputs.

**Fix.** The planner sets `Move.skips_staging` while the source is degraded, also in a move that has begun, and the target then waits only for the restore.
The cost is a longer pause: such a job starts once its inputs are staged. An earlier release ignores the field.

**Tests.** `TestOnlyAMoveFromAFailingCellSkipsStaging`, `TestTargetDelaysNoReceiptOfAFailingSourceForItsInputs`.
