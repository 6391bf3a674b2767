# Reading finished dependencies stopped a shard

**Found by** independent tests of the ledger and of the guards.

**Symptom.** An array of 40 tasks that depended on 10,000 finished tasks with large specs stopped the shard for 12 to 23 s, and other tenants' deadlines passed. Each requeue of a similar task stopped it for seconds, and took the leader to over 5 GiB.

**Cause.** Each dependency was decoded with its whole spec. A lookup that took over 200 ms fell behind the floor of the recently finished tasks and was discarded, so the loop read everything again, once for each command. A requeue or an update always read on the loop.

**Fix.** `Store.FindDependencies` takes only the group from a spec. The caller holds the floor while it reads, and looks up a requeue's dependencies too. An update reads none. If a lookup is unusable all the same, the loop reads at most 16 dependencies, and otherwise refuses as overloaded, which clients retry.

**Cost.** One more message to the loop for a call with a group. The bytes of each spec are still read from Pebble, off the loop, so a call that depends on gigabytes of specs is slow itself.

**Test.** `shard.TestLoopReadsNoDependencyAfterASlowLookup`.
