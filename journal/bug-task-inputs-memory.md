# Task inputs took ten times the memory that the quota counted

**Found by** an independent test of the guards.

**Symptom.** An array of 600 tasks with 10,000 task inputs each took over 1 GiB on every replica, and 8% of the default quota.

**Cause.** The quota counted encoded bytes, and a large spec stays decoded. An input has about 13 bytes encoded and 150 decoded. Dependencies, arguments and maps grow in the same way.

**Fix.** A spec counts once for each 2 KiB of its decoded size, if that is more than its encoded KiB. A unit of quota then takes 2.1 to 2.3 KB with inputs, dependencies or map entries.
Making the specs smaller was considered and not built. Keeping them encoded would decode 10,000 inputs at each read of a task, on the shard's loop, and sharing equal lists would help only arrays.

**Cost.** The memory of a task is unchanged. The default quota admits about 1,300 such tasks instead of 7,500, which is an upgrade step. Specs below 1 KiB, or with long values, count as before.

**Test.** `planner.TestMemoryOfSpecsIsProportionalToTheQuota`.
