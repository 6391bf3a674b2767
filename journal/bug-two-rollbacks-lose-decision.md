# Two rolled-back disks of five lost a decision after a power loss

**Found by** a review of the documented limits, and reproduced by an independent test.

**Symptom.** Three of five servers committed a task. Two of them returned with old disks, or with a damaged last frame, and elected a leader with the two that had missed it.

**Cause.** The quorum of restarted replicas, 4 of 5, tolerated one rollback, and the promise is a minority. Waiting 2 s for the fifth server only narrowed the window.

**Fix.** That quorum is 5 of 5. Four restarted servers cannot tell this case from one in which their disks are current, so no smaller one is safe. The wait and the preference for a better candidate are deleted.

**Cost.** With one of five servers dead, a power loss, or two more restarts at once, stalls the shard until that server returns, if only with an empty disk. A new cluster needs all of its servers for its first election.

**Tests.** `consensus.TestTwoRollbacksAmongFiveHideNoEntryAfterAPowerLoss` and `simulation.TestClusterPowerLossRecoversWithExtendedQuorum`.
