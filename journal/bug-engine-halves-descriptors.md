# In process mode a job could open only half of its files

**Found by** an [independent test of the engine](leads-engine.md): `EMFILE` at 9,938 of 20,000.

**Cause.** The engine holds two descriptors for each open state file, and gave its job its own limit.

**Fix.** The unit file gives the agent 262,144 descriptors, of which the job's soft limit is 65,536, as in the other modes. Under a lower limit the job is told 7/16 of it, which leaves room for the engine's cache.
The engine takes the hard limit for itself: with a soft limit of 4,096, a job opened 4,086 files. The unit file's value has not been run, for lack of a host that allows it.

**Test.** `TestJobUnderTheEngineCanOpenAsManyStateFilesAsItsLimitAllows`.

**Cost.** Under the old unit file, a job with over 28,672 sockets or pipes must raise its soft limit. Several processes of one job still share the engine's descriptors.
