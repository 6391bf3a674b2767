# A restarted job took memory that it had released

**Found by** an independent test of the operator's tools.

**Symptom.** Two jobs with 90% of a cell's memory each ran together, after the agent restarted without the result of the first.

**Cause.** A job releases its memory at its end. The restart kept its cell without a new admission.

**Fix.** Such a task becomes pending, and is placed like any other.

**Cost.** It may wait for the memory.

**Test.** `planner.TestEndedJobThatItsAgentHasLostWaitsForItsMemory`.
