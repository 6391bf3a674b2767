# An upgrade that replaces every server can strand the agents

**Found by.** An independent test of upgrades.

**How it shows.** Each earlier server is replaced by an upgraded one within a minute. After a restart of the new servers, the agents dial only removed addresses.

**Cause.** The last earlier server can receive its own `RemoveServer`, and lacks [the wait for the nodes](bug-stranded-nodes.md).

**Open.** No fix was implemented. Two were considered. The client could avoid the server that it removes, but its configuration may list no other that remains.
It could withhold the call from 0.1.0, as it does with new fields, but could then remove no dead server from a cluster that is not yet upgraded. The changelog has the step.

**Test.** `TestServerOfTheFirstReleaseDoesNotRemoveItself` is the expected failure.
