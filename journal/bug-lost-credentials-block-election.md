# A server that lost its disk in a power loss could not return

**Found by.** An independent test of the operator's tools.

**How it showed.** Five servers lost power, and one its whole disk. The election [waits for that server](bug-restart-stalls-majority.md), the server needed credentials, and `join-token` needed the election.
Only a forced recovery remained, which fences every job.

**Cause.** After `cluster init`, only a join, which writes to shard 0, or a restore issued a server's credentials.

**Fix.** `umbra cluster rescue-server` issues them offline, from a surviving server's credentials, for a name and address that the directory has. The error of `join-token` names it.

A join without a quorum lost. It gives out the authority's key, and without shard 0 a server can tell neither that the join token is unused nor that the operator's token is still valid.
The offline command needs read access to that key already, as `rescue-token` does.

**Cost.** The new key is generated on another host and must be moved, as after `cluster init`. The audit log has no record of it.

**Test.** `server.TestServerThatLostItsCredentialsCompletesTheElection`.
