# The test of a downgraded server failed now and then

**Found by** repeating the new tests on busy cores: `TestServerThatReturnsToTheFirstReleaseIsCheckedAgain` failed in 3 runs of 12.

**Cause.** The test replaced its server within one process, before the client had read the end of the old connection. The client checked the release for that connection, and gRPC sent the call on the next.
That needs a server of 0.1.0 to start between a call's check and its transmission, which no process does.

**Fix.** The test starts the successor once the connection has ended. It still fails if the client keeps the old answer, and passed 2,000 runs.
