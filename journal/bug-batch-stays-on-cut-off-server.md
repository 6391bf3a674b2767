# Submissions stayed on a server that was cut off from its peers

**Found by.** An independent test of the operator's tools.

**How it showed.** One follower of three lost its peers, while clients still reached it. Every `umbra task submit` that drew it first exited with 6 after 30 s.

**Cause.** `SubmitTaskBatch` succeeds with an error in each result. The Go client took that for a good answer, kept its preferred server, and resent the batch there.
Its streams and the Python client already left such a server.

**Fix.** A batch with an `unavailable` result counts as a failure of its server and route, as the same error of a single call does.

**Test.** `client.TestBatchLeavesAServerWhoseResultsAreUnavailable`.
