# A revocation after a second restore left a node valid

**Found by** an independent test of the fixes of access control.

**How it showed.** An agent joined after one restore. After another restore of that backup, `revoke-node` succeeded, and the agent ran a job.

**Cause.** Generations were revisions of the directory, and each restore added the same gap to the backup's.

**Fix.** A restore records its time in microseconds as the lowest generation of new certificates, and in a restored cluster a revocation is at least
the present time. Within one history the order still needs no clock. A revision from the clock was rejected, because the server that is restored last
would then replace a surviving directory.

**Cost.** The order across two restores depends on the servers' clocks. A server of an earlier release knows only revisions: in a cluster that this
release has restored without credentials, its revocations miss the new certificates, and it cannot readmit a revoked node.

**Test.** `TestRevocationAfterASecondRestoreCoversCertificatesOfTheFirst`.
