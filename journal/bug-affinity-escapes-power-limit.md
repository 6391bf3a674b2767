# A job that widened its affinity had no CPU limit

**Found by** an independent test of cells. Under an agent pinned to one CPU, a job of 7.5 W drew 19 to 20 W.

**Cause.** A grant that paid for all CPUs in the agent's affinity mask got no quota.

**Fix.** Only a grant for more CPUs than the host has gets none. Polling also times its samples by the host's CPUs.

**Test.** `TestGrantOfEveryCoreOfTheAgentIsStillALimit`.

**Cost.** A job whose power pays for exactly the host's CPUs gets 95% of them, like any other.
