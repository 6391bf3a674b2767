# A former replica hid the leader after a recovery

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** After `cluster recover --archive`, a server that was no longer a replica returned with its disk. `cluster status` showed no leader for good, and `remove-server` hung.

**Cause.** The status is that of the replica with the highest term. A recovery continues from the term of the archive's base, which can be lower, and only its generation is higher.

**Fix.** Servers report the generation, and it is compared first. A member of an earlier generation shows no `lastTerm`, so that a second recovery does not choose it; that was only read in the code, and has no test.

**Test.** `TestFormerReplicaWithAHigherTermHidesNoLeaderAfterARecovery`.
