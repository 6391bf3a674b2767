# The task retention cut the retention of outputs short

**Found by** an independent test of the operator's tools.

**Symptom.** With a task retention below the object retention, outputs were `not_found` while three cells stored them.

**Cause.** Outputs and logs are found through the task's record, and through its pointer.

**Fix.** A program that has started, any task with a result, a requeued task and every pointer expire by the longer of the two retentions. The existing expiry table follows that one, so the rows of earlier releases are safe. A new table lists the other tasks.

**Cost.** Those records, and their request IDs, stay for the object retention. The history limit still counts them for the task retention only.

**Tests.** `store.TestProgramIsKeptForTheObjectRetention`.
