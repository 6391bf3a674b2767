# A restarted sole voter waited for its dead learner

**Found by** an independent test of the fixes of restore and the ledger.

**How it showed.** A shard with one voter was assigned a second, dead server. After a restart of the voter, it had no leader.

**Cause.** The [check for a rolled-back disk](bug-former-sole-voter-forks.md) needed a majority of the assigned servers, which of two is both.

**Fix.** Half of them suffice if the log has the silent ones as learners. A disk that is rolled back to the time when its only peer was a learner is therefore not detected while that peer is down; the two cases look the same.

**Test.** `consensus.TestRestartedSoleVoterLeadsWithoutItsDeadLearner`.
