# A restore changed the inputs of a stage that had begun

**Found by** a review of the manual.

**How it showed.** A dependency failed after the backup, and its stage with `min-succeeded` began without it. After the restore the dependency ran again and succeeded, and the stage resumed from its checkpoint with one more input.

**Cause.** A version's label did not say which dependencies its instance had run without. Tests for the fix showed three more cases:

- If the failed dependency was the youngest, the label's last producer differed from the spec's, and the stage lost its inputs.
- A dependency that had failed before the backup, and was requeued after it, kept its failure marker. The stage resumed without an input that its state had seen.
- So it did if a dependency had lost its outputs, ran again and failed.

**Fix.** The label has one bit for each dependency, and the stage adopts those with the version. A list of request IDs could take 1 MiB, and a label has at most 256 KiB.
A repeated requeue removes the marker, as the original did. A blocked stage with a saved state tolerates no further failure.
Discarding the checkpoint instead was rejected, since it may have committed outputs. A version that 0.3.0 captured has no bits, and is adopted as before.

**Tests.** The three `TestRestoredConsumer` tests of `planner`.
