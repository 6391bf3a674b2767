# A dead server's error hid the reason for a refusal

**Found by** an independent test of recovery.

**How it showed.** Between the recoveries of two shards, `umbra cluster join` and `umbra token revoke` could print "connection refused", although the only running server had answered that shard 1 must be recovered.

**Cause.** That refusal is `unavailable`, so the Go and Python clients tried every server until their timeout, and returned the last error.

**Fix.** A connection's error does not replace another server's answer with the same code. It does once that server is unreachable too.

**Cost.** None. The code of the error is the same.

**Test.** `TestTimedOutCallReturnsARefusalInsteadOfAnotherServersConnectionError`, and `clients/python/tests/test_refusal.py`.
