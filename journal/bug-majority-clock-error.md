# A clock error of most servers rejected tasks for good

**Found by** a review of the documented limits, and reproduced by an independent test.

**How it showed.** Two of three clocks were an hour ahead for 20 s. Tasks with 50 minutes left ended for their deadline, and stayed so after the correction.

**Cause.** Trusted time followed any step of a majority after 15 s, even while a server's wall clock and every monotonic clock contradicted it.

**Fix.** For a step forward, those 15 s begin only when no voter's wall clock shows the old time. The step is still followed once it has lasted for as long as it is large. A late decision can be made up for, and a rejection cannot.

**Cost.** If all clocks were behind and one is not corrected, the shard stays behind for up to the size of the step. `umbra cluster status` shows the step, and correcting or stopping that server ends it.

**Second fix.** The first entry called the rest impossible, because the servers cannot tell an error of all their clocks from a correction. But the cells are further clocks, usually with another source.
Every 3 s, a request of an agent now has its wall clock. The leader holds a step forward while more agents show the old time than the new one, and the pongs spread that hold. An agent that shows neither,
such as one without a set clock, does not count. An agent can only delay a step, so no fence or deadline depends on its clock. It costs 7 bytes a reading, and no lock without a step.

**What has no fix.** If the cells' clocks step too, or no cell is connected, or most servers restart during the error, the servers see what they would see after a correction or an outage.
A step that has lasted for as long as it is large is also followed, so that cells that are never corrected cannot keep a shard behind for good. There
they must reject the overdue tasks. Reviving such tasks at a rewind was rejected: clients have seen the rejection, and may have submitted the work again.

**Tests.** `consensus.TestStepOfAllVotersWaitsWhileMostWitnessesShowTheOldTime`, `agent.TestClusterRecoversFromStepOfAllClocks`, `consensus.TestStepForwardThatOneVoterContradictsWaitsForItsWholeSize` and `consensus.TestStepForwardIsFollowedOnceTheLastVoterHasIt`. `shard.TestClockErrorRejectsNoWaitingTask` is the expected failure for the rest.
