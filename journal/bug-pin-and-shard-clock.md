# A shard whose clock was ahead deleted a pinned input

**Found by** an independent test of the known issues.

**Symptom.** The artifact's shard was 5 minutes ahead of the task's. `DeleteArtifact` succeeded, and the accepted task failed with "artifact does not exist".

**Cause.** A pin ended at the task's deadline, which the artifact's shard compared with its own time. Expiry did the same.

**Fix.** A pin ends only by an unpin, which a server sends after a scan of every shard has found no unfinished task that names the artifact. A deletion and a sweep every 30 s already ran that scan.
Until the last server of 0.1.0 is upgraded nothing unpins, so the deadline still applies then.

**Cost.** An artifact past its retention expires up to 30 s later, and not while any shard is unavailable.

**Test.** `planner.TestPinOutlastsItsDeadlineUntilItIsReleased`.
