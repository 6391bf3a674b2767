# An import waited for good on a stalled response

**Found by.** An independent test of compatibility.

**How it showed.** A response sent half of its body and stayed open. After 125 s the import had neither sent another request nor exited.

**Cause.** The library's timeouts cover only the wait for a response's header. An export whose endpoint stops reading, and an import from a registry, had the same gap.

**Fix.** All three use one transport, which fails a request after a minute without a byte, as the AWS command line does. The time in which the command produces or consumes a body does not count. The existing retries then continue.

**Test.** `httpstream.TestOnlyASilentServerTimesOut`.
