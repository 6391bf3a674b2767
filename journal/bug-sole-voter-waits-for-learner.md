# A restarted sole voter waited for its dead learner

**Found by** an independent test of the fixes of restore and the ledger.

**How it showed.** A shard with one voter was assigned a second, dead server. After a restart of the voter, it had no leader.

**Cause.** The [check for a rolled-back disk](bug-former-sole-voter-forks.md) needed a majority of the assigned servers, which of two is both.

**Fix.** Half of them suffice if the log has the silent ones as learners, and the credentials directory records no promotion.

A second test found the same wait with two dead servers of three. That wait has to stay: the two may have been promoted and have elected a leader, before this machine was rolled back whole.
Instead `SetReplicas` no longer leads there. It is `unavailable` while most of the servers that it names do not answer.

**Cost.** If most of the new replicas die between that call and their promotion, a restart of the voter stalls the shard until one returns. A moment later their death would have stalled it anyway.

**Tests.** `consensus.TestRestartedSoleVoterLeadsWithoutItsDeadLearner` and `server.TestSoleVoterIsNotAssignedAMajorityOfDeadServers`. `consensus.TestFormerSoleVoterWaitsForLearnersThatAreAMajority` shows why the wait stays.
