# A forced recovery lost commits that the archive had

**Found by.** An independent test of the operator's tools.

**How it showed.** One server of three was down for 15 s, and the other two then lost their disks. The manual said that a surviving replica is newer than any backup.
After `cluster recover` on it, five succeeded tasks did not exist, and `backup finish` deleted their outputs.

**Cause.** The claim was false, and no command could compare a replica with an archive.

**Fix.** `cluster recover --archive` installs the archive's copy of the shard beside the replica, and continues from the newer. It takes the newer cluster directory too.
The replica may be empty or missing, so the loss of every replica of one shard no longer needs a restore that also sets the other shards back.

- Telling the operator to restore the archive instead would lose what only the replica has, whenever the archiver had stopped.
- Comparing sequences is wrong. A forced recovery commits a deposed leader's proposals, so the replica can be longer and still lack commits. It counts as newer only if it has the archive's last transaction, with the same time.
- For the same reason `lastIndex` could choose the wrong one of two survivors. The status now has `lastTerm`.

**Cost.** The recovery needs the space and the time of one more copy of the shard.

**Tests.** `TestRecoveryTakesWhatOnlyTheArchiveHas`, `TestRecoveryKeepsAReplicaThatIsNewerThanTheArchive`, `TestRecoveryPrefersTheArchiveToALongerDivergentReplica`.
