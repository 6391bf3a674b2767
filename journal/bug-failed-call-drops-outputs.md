# A failed call dropped the staged outputs

Independent tests of jobs and of checkpoints saw a task succeed without an output for which it had got status 204.

**Cause.** A `PUT` only spooled its file. The next call linked the whole batch, and discarded all of it after any error:
two contents for one name, a limit, or a full disk. In a periodic checkpoint the same error killed the job.

**Fix.** The second step is deleted. A `PUT` checks its name and the limits, and renames its file into the outputs directory, so each error
goes to the request that caused it. That is safe because [the agent selects a version's outputs](bug-outputs-ahead-of-state.md).

**Test.** `TestRefusedOutputAffectsNoOther`.
