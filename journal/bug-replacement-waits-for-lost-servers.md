# The replacement of one lost server waited for the others

**Found by.** An independent test of the operator's procedures.

**How it showed.** After a forced recovery, `remove-server --successor` for the first of two lost servers never returned. With four of five lost, it was refused.

**Cause.** The client waited until no replica was a learner, and the recovery had made every lost server one. The server refused any list of replicas of which most were silent.

**Fix.** The client does not wait for a silent learner other than the successor. The server accepts a list that keeps every replica that answers, and adds only servers that do.

**Test.** `TestLostServersAreReplacedOneByOneAfterAForcedRecovery`.
