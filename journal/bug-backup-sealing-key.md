# A backup lacked a sealing key

**Found by** an independent test of operations.

**How it showed.** A backup that overlapped a key rotation verified, but after its restore a tenant could not list its tasks, and a cell got no schedule.

**Cause.** The directory is written before the snapshots, and only its slot table was compared afterwards.

**Fix.** The backup also fails if the sealing keys, the format version, the shards or the artifact shards have changed.

**Test.** `TestBackupFailsIfASealingKeyIsAddedMeanwhile`.
