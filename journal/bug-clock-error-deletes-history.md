# An error of all clocks deleted the history

**Found by** an independent test of the replicated core.

**Symptom.** Clocks that were 40 days ahead for 25 s deleted every finished task, and a retry ran a succeeded task again. Outputs and artifacts expire by the same time.

**Cause.** Expiry followed ledger time at once, and a rewind restores nothing.

**Fix.** Nothing can tell a wrong step from an outage, but deletion can wait. A gap of over 10 minutes between two transactions pauses the expiry of tasks, pointers, objects and call records for as
long as the gap, or for a day. A rewind ends the pause. Each pause begins at the previous transaction, so rare transactions do not postpone expiry for ever.

**Cost.** After an outage, or on an idle shard, disks are freed up to a day later. An error that lasts for over a day still deletes, and deadlines that pass in the wrong time still reject their tasks.

**Tests.** `store.TestClockErrorExpiresNoTask` and `planner.TestClockErrorDeletesNoObject`. `shard.TestClockErrorRejectsNoWaitingTask` is an expected failure.
