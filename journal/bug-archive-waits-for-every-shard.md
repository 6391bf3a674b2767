# One unavailable shard stopped the archive of the others

**Found by.** An independent test of the operator's tools.

**How it showed.** The archiver restarted while shard 1 had no quorum. It archived nothing, and a restore lacked the 20 s of commits that shard 0 had made since.

**Cause.** The archiver began by asking every shard for its present sequence, which only a new generation needs. The same wait followed whenever one shard
could not continue a generation, as after its forced recovery, and a base then needed every shard too.

**Fix.** A restart resumes from the files alone, and checks the cluster's identity in each shard's first answer. When a shard cannot continue, the others
keep writing to the old generation until the new one has its base.

Two silent failures were next to it. A restart read only the last segment, so it kept extending an archive that no restore could read; it now checks every checksum, and takes a new base after damage.
A first base that failed for another reason than an outage was tried for ever; the archiver now exits.

**Cost.** A restart reads the generation once, beside the archiving. Two generations are written while a base is taken.

**Tests.** `TestRestartedArchiverFollowsTheShardsThatAreUp`, `TestGenerationContinuesUntilTheNextHasItsBase`, `TestRestartedArchiverReplacesADamagedEarlierSegment`.
