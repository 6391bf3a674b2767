# The restore of a newer archive dropped its shards and revocations

**Found by.** An independent test of the fixes to restores.

**How it showed.** After an older backup had been restored, or a stale server recovered, the operator restored the current archive. The command succeeded without a shard that had been added meanwhile, and a revoked token stayed valid.

**Cause.** A restore kept whichever directory had the higher revision, and the earlier restore or recovery had raised that of the older history by a gap.

**Fix.** If such a gap separates them, the surviving copy gains the archive's revocations, sealing keys and shards. `cluster recover --archive` still compares revisions only.

**Test.** `TestCopyOfAnOlderRestoreGainsWhatANewerBackupHas`.
