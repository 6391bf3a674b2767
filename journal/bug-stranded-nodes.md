# A rotation or a removal locked nodes out

**Found by.** Independent tests of the operator's tools.

**How it showed.** After the servers had restarted, `rotate-ca sign` passed without a publisher that was offline, or that had been revoked and had
joined again. And replacing all servers within a minute left every node with only the addresses of removed ones.

**Cause.** Hardware nodes were known only in the servers' memory, and any past revocation exempted one. `RemoveServer` did not consider the nodes,
which learn addresses once a minute.

**Fix.** Shard 0 records the revision at which each server and hardware node got its certificate, and a cell's telemetry names its publisher. A
rotation waits for all of those that are not revoked now. A removal waits until every running node has checked in since the oldest remaining server
joined. It can therefore take a minute, and a hardware node that is gone for good must be revoked before a rotation.

**Test.** `TestAuthorityRotationWaitsForOfflineHardwareAfterARestart` and `TestLastServerThatANodeKnowsIsNotRemoved`.

**Second case.** A further independent test replaced two of three servers while the third was dead. The cells became unreachable, and the removal ignored them.
Two faults could cut them off. A replica that had left its group named no leader. And after a removed server's stale redirect, an agent neither followed the
second redirect nor gave that server its own turn. Both are fixed, an agent renews its addresses on reaching an unknown leader, and the removal waits for
unreachable cells too. A silent platform can therefore delay it until that is fenced or drained. The tests are `TestLastServerThatAnUnreachableAgentKnowsIsNotRemoved`,
`TestReplicaThatHasLeftItsGroupRedirectsAgentsToTheLeader` and `TestSessionReachesALeaderThatOnlyTheTargetOfAStaleRedirectKnows`.
