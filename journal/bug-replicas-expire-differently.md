# Replicas kept different tasks after a change of the retention

**Found by** an independent test of the replicated core.

**Symptom.** After the retention was raised, three leaders listed 24, 35 and 24 tasks. A task that one of them requeued was `not_found` on another, and ran again.

**Cause.** Each replica deleted by the policy at the end of its own write batches, and by a bounded amount. A raise froze the difference.

**Fix.** What has expired is a function of the log: `ledger.Retention`. A change of the policy records, in the setting `expiry`, the cutoffs that the old policy had reached.
Deletion still runs at each replica's pace, but every read omits what is before the cutoff, and the leader asks the ledger before a requeue. A requeue writes the request key again, for stores that have diverged already.

A cutoff in the store's progress row was rejected: the leader needs it for transactions that the store has not seen.

**Cost.** One setting for each change of the policy. A task whose exit is committed later than it happened has one more field, `finish_delay`. Stores that an earlier release let diverge differ until those tasks expire.

**Tests.** `store.TestExpiryDoesNotDependOnTheWritesOfAReplica`, `store.TestRetentionCountsFromTheCommitOfALateExit` and `shard.TestTaskThatExpiredUnderAnEarlierPolicyIsNotRequeued`.
