# A late server lost its removal of a server

**Found by** an independent test of recovery.

**How it showed.** After a recovery's `finish`, the servers that knew of a removal started. The removed server's certificate stayed valid.

**Cause.** The [merge of forked copies](bug-recovery-forks-directory.md) skipped the revocation of every listed server.

**Fix.** It skips only desired replicas, which may be voters again.

**Cost.** The revoked server stays listed until `remove-server` is repeated.

**What remains.** `recovery-ignores-late-server`. Revoking a desired replica could cost its shard the quorum, so its replicas would have to move first, which was not tried.
A late server of an earlier release replaces its copy without a merge, so it loses every revocation. No fix was tried for that either.

**Failed attempt: revoke desired replicas too.** A prototype merged every revocation. In its trial the lost history had removed the server that was then recovered, which is one reason why a replica lacks changes.
The late server refused that server's certificate, so no copy was exchanged and nothing was merged, with the prototype or without. A merge would have revoked the shard's only voter. The prototype was not kept, and was not tried with another replica.
The trial showed a further symptom of the unchanged code: the recovered server stayed ready, but a client that had reached the late server got no answer until that server was stopped and the client was started again.

**Test.** `TestMergeForkedCopyRevokesRemovedServers`. The server of `TestMergeForkedCopy` is now a replica.

**Second fix.** The merge now keeps the removal of a desired replica as a pending entry. The leader of shard 0 takes the server out of each shard's replicas, waits until it has left the groups, and then removes and revokes it. A server that has joined again since only has its earlier certificate revoked.
The test is `TestLateServerReturnsItsRemovalOfAReplica`. With [an archive](archived-calls.md), a late server knows nothing that the recovery lacks. Without one, its moves stay lost, because they may contradict what has happened since, and so does its removal of the recovered server, whose certificate it refuses.
The expected failure is now `TestMergeForkedCopyKeepsTheMoveOfAReplica`.
