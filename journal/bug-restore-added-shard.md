# A restore skipped a shard that the backup lacked

**Found by** an independent test of operations.

**How it showed.** The shard's jobs ran on, the report omitted it, and its new tasks never ran.

**Cause.** It was created anew from sequence 0, which its agents ignore.

**Fix.** It is restored from an empty store, like any other. The first attempt failed, because a forced recovery refuses an empty replica; the store now gets a log position.

**Test.** `TestRestoreReconcilesAShardThatTheBackupLacks`.
