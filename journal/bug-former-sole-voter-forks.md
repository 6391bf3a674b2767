# A former sole voter on an old disk started a second history

**Found by** an independent test of the replicated core.

**Symptom.** One of three servers, rolled back to a time when it was the only voter, elected itself and acknowledged tasks that were then lost. In half of the runs the two sides went on deposing each other.

**Cause.** A sole voter confirmed itself at its first tick.

**Fix.** It first pings the replicas that the directory assigns, and waits for all of them, or after 2 s for a majority. If it learns of a membership whose first change its log lacks, it discards
that log: what it has appended since may have the index and the term of other entries.

**Cost.** A sole voter that restarts while its shard grows needs a majority of the assigned servers. Two cases can still acknowledge tasks that are lost, until a peer reaches the server. Its directory
may be rolled back too, and then nothing on it names a peer. And after a restore or a forced recovery it waits for only 2 s, because the assigned servers may be gone for good.

**Tests.** `consensus.TestFormerSoleVoterWaitsForTheAssignedReplicas`, and `consensus.TestFormerSoleVoterWithAnOldAssignmentDiscardsItsHistory`, which has the expected failure.
