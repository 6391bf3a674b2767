# Clients did not keep their timeouts

**Found by** an independent test of the clients.

**How it showed.** Python's `wait(timeout=2)` took 39 s, and its upload waited for minutes on a paused server. A bulk submission retried for minutes. `task submit -` ignored signals. Go's transfers failed after 30 s despite a longer deadline.

**Cause.** Each retry loop had a timeout of its own, each batch a new one, and local reads observed no context.

**Fix.** A wait passes its deadline to the retries, and exceeds it by at most one attempt. A long Python call probes `/healthz` on a second connection. After one batch has timed out, the others get one attempt. Streams use the deadline of their context, and reading, hashing and archiving stop with it.

**Test.** `TestStreamsRetryUntilTheDeadlineOfTheirContext`, `TestSubmitManyWaitsForOneRetryTimeoutInAll`, `TestUploadStopsHashingWhenItsContextEnds`, `testInterruptedInput`, `test_wait_keeps_its_timeout_during_an_outage`, `test_long_call_leaves_a_server_that_fails_its_probe`.
