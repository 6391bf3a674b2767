# A cell lacked the address of its partner in a gap

**Found by** a tester, on real processes.

**How it showed.** After one failed connection, a degraded cell never reached its partner again, and its job died with it.

**Cause.** A failed dial deleted the address, and only a server could name it again. By reading, two more paths left a cell without it: addresses came only with object records, so a job without data
brought none, and neither did the unchanged records of an agent that had restarted from its stored schedule. The simulator's proxy hides all three.

**Fix.** An address stays until a server names another. Schedule flags that announce a gap bring the addresses of all cells of the platform.

**Tests.** `agent.TestFailedDialKeepsTheAddressWhileNoServerAnswers` and `schedule.TestFlagsNameTheNextGapAndBringTheAddressesOfThePlatform`.

**Cost.** A session on a platform with a plan gets its neighbors' addresses once, about 40 bytes each.
