# A suspended watch reported an outage

**Found by.** An independent test of the clients, on real processes.

**How it showed.** After a suspension of over 30 s, `umbra task wait` exited with 6, without a retry.

**Cause.** The watch counted its retry timeout from the last response.

**Fix.** It counts from the first failure, as transfers do.

**Test.** `TestWatchResumesAfterASilenceThatOutlastsTheRetryTimeout`.
