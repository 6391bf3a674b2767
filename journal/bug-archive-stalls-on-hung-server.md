# One hung server stopped the archive for 10 s

**Found by.** An independent test of the operator's tools.

**How it showed.** The server that the archiver read from was paused, and the other two kept committing. They were lost 8 s later, with all those commits.

**Cause.** The client gives an administrative call 10 s before it asks another server.

**Fix.** Each shard's reader asks the next server after 300 ms without an answer, or 50 ms after a failure, and keeps the one that answers first.
A shorter timeout in the client was not enough: it stays with a server that answers for any other shard, and after an outage it backs off for up to a second.

**Cost.** A read that takes over 300 ms is sent twice. After a large response the delay grows with its transfer time, so catching up does not double the traffic.

**Test.** `TestReaderStaysWithinASecondOfTheCommits`.
