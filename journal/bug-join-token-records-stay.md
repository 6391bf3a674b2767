# The records of join tokens were never deleted

**Found by** a review of the known limits.

**Symptom.** Each join token left a setting in the memory and on the disks of shard 0's replicas for good.

**Cause.** The hourly sweep covered only other tokens. The record of a join token has no time.

**Fix.** The sweep writes a marker with its time. After 60 days, which is the longest lifetime and the retention of expired tokens, it deletes the records with a lower revision, and renews the marker.
That also covers records of earlier releases. A token without a record is refused, so a wrong clock cannot make one usable twice.

**Cost.** One setting. A record stays for 60 to 120 days.

**Test.** `TestOnlyRecordsOfLongExpiredJoinTokensAreDeleted`.
