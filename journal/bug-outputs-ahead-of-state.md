# A version held outputs that its state did not cover

Independent tests of jobs, of checkpoints and of the whole system each found this. A job resumed, got status 409 for
its own outputs, and failed or succeeded with the outputs of two runs. It took a timeout, a failure or a failed save
after a pre-copy, or a missing declared output.

**Cause.** The driver decided when an output entered the result directory, and the agent decided, later and by other
conditions, whether to capture the present state or repeat an earlier one. The result tree was always the whole directory.

**Fix.** `planVersion` in the agent chooses one instant, and returns its state, work and outputs together. The store
leaves out every output that is neither in the previous version nor in that plan (`AppendOnlyDirectory`). A pre-copy
or a failed capture therefore changes nothing. Patching each trigger in the driver was rejected: the driver cannot know whether a capture will succeed.

One result has outputs beyond its state by design; see [requeue](bug-requeue-repeats-outputs.md). It says so in
`Checkpoint.outputs_ahead_count`, and the ledger refuses such a resume point for an unfinished task. The ledger cannot infer
the count from digests, since a job may commit an output without changing its state. It therefore cannot catch an agent that has
not been upgraded. The history checker cannot either, as the API shows nothing inside a state.

**Cost.** The agent keeps the chunk lists of a running job's outputs in memory.

**Tests.** `TestVersionHasTheOutputsAndTheWorkOfItsState`, `TestOnlyAFinishedTaskHasOutputsAheadOfItsState`, and `checkResult` in the simulation.
