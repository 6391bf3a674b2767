# A reused grant replaced committed outputs

**Found by.** An independent test of gaps.

**How it showed.** A job committed three outputs under its reset epoch. In the next gap its cell returned with its disk of the first gap, and ran the job
to its end under that epoch again. The task succeeded, and the three outputs had other content on every copy.

**Cause.** The cell took the first adoption for its own, and reported its exit. The ledger compared only the sequence, which was higher, and the output count.

**Fix.** The result's [ancestry](version-ancestry.md) lacks the checkpoint, so the planner fences the instance, and the job resumes from that checkpoint.

**Test.** `TestSecondExecutionOfAnEpochIsFencedAndCommitsNothing`, and for a restore `TestRestoreIgnoresAClaimThatDoesNotContinueACopiedVersion`.
