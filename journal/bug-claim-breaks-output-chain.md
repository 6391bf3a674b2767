# An adopted claim committed the outputs of a discarded point

**Found by.** The simulation (pipeline seeds 8201433 and 8205117), and then an independent test of gaps.

**How it showed.** A task succeeded with an `output_count` of 5 and three outputs. Its checkpoints had announced two digests that no file had.

**Cause.** An instance took its outputs and its work from the resume point once, but each attempt to start read that point again. Under a claim the
point can change without a new epoch. The job then ran from an earlier state, with the outputs of a point that the ledger had dropped.

**Fix.** The successful start sets the outputs, the work and the [ancestry](version-ancestry.md) together, from the record that it has restored.

**Test.** `TestClaimedInstanceContinuesOnlyWhatItHasRestored`.
