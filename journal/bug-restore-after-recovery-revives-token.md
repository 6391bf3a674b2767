# A backup from before a recovery revived a revoked token

**Found by** an independent test of recovery.

**How it showed.** After the restore, a server that had missed a revocation accepted the token, and its next change spread that to the others. A second restore of one backup did the same.

**Cause.** `LeadOlderCopies` limited the difference of the revisions to less than the gap of a recovery or a restore, so every copy got the same lead.

**Fix.** The limit applies only to the number of gaps.

**Cost.** A restore can add nearly 2^41 to the revision.

**Second case.** If the backup precedes another restore or 64 recoveries, the lead depends on the revision modulo 2^22, and that restore could leave this remainder just below its wrap. A restore now leaves at least 2^20 changes before it.

**Test.** `TestRestoredCopyLeadsAnOlderOneAfterARevisionGap` and `TestLeadOfASecondRestoreGrowsWithEveryChange`.
