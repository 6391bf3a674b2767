# A restore after a rotation of the authority had no leader

**Found by** an independent test of the operator's tools.

**How it showed.** A shard's first server had lost its credentials, and the backup preceded a rotation. Every restore succeeded, but no node could reach that server.

**Cause.** Its certificate came from the backup's authority, which the others no longer trust. No procedure could give it another.

**Fix.** `backup restore --name` uses a surviving server's `directory.json`, if the operator has copied it. Without that step the failure
remains, and must: the backup lacks the new key, and trusting the old authority again would undo the rotation.

**Test.** `TestRestoreIssuesLostCredentialsFromACopiedDirectory`.
