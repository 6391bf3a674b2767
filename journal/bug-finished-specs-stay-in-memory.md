# The specs of finished tasks stayed in memory

**Found by** an independent test of the ledger.

**Symptom.** 1,200 rejected tasks with specs of 400 KB kept up to 1,200 MiB on each replica.

**Cause.** The change feed kept its last 8,192 transactions decoded, whatever their size.

**Fix.** Written commits also leave memory while their large specs total over 16 MiB. The writer measures them, not the loop.

**Cost.** A watcher that lags behind such commits reads from Pebble sooner.

**Test.** `store.TestRecentCommitsKeepFewLargeSpecs`.
