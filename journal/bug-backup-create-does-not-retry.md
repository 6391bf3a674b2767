# A short outage failed a backup

**Found by** an independent test of the clients.

**Symptom.** While a shard lacked its quorum for 10 s, `backup create` exited with 6 after 0.7 s. Other commands retry for 30 s.

**Cause.** The client retried only the opening of a stream, and the error arrived with the first response.

**Fix.** `Client.DownloadBackup` empties the file and starts again, like any other transfer until the retry timeout.

**Cost.** A retry copies every shard again.

**Test.** `TestBackupStartsAgainAfterAnOutage`.
