# A clock error of most servers rejected tasks for good

**Found by** a review of the documented limits, and reproduced by an independent test.

**How it showed.** Two of three clocks were an hour ahead for 20 s. Tasks with 50 minutes left ended for their deadline, and stayed so after the correction.

**Cause.** Trusted time followed any step of a majority after 15 s, even while a server's wall clock and every monotonic clock contradicted it.

**Fix.** For a step forward, those 15 s begin only when no voter's wall clock shows the old time. The step is still followed once it has lasted for as long as it is large. A late decision can be made up for, and a rejection cannot.

**Cost.** If all clocks were behind and one is not corrected, the shard stays behind for up to the size of the step. `umbra cluster status` shows the step, and correcting or stopping that server ends it.

**What has no fix.** If every running server's clock steps, or most restart during the error, the servers see what they would see after a correction of clocks that were behind, or after an outage. There
they must reject the overdue tasks. Reviving such tasks at a rewind was rejected: clients have seen the rejection, and may have submitted the work again.

**Tests.** `consensus.TestStepForwardThatOneVoterContradictsWaitsForItsWholeSize` and `consensus.TestStepForwardIsFollowedOnceTheLastVoterHasIt`. `shard.TestClockErrorRejectsNoWaitingTask` is the expected failure for the rest.
