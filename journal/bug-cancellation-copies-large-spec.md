# An enforced cancellation wrote large specs again

**Found by** reading, during an independent test of the core.

**Symptom.** Not seen on a cluster. A cut that rejects many large tasks during a cancellation could have exceeded the limit of a log entry.

**Cause.** The record was overwritten by a deep copy, and an entry omits only a spec that is shared with the previous record.

**Fix.** The record keeps that spec.

**Cost.** None.

**Tests.** `cancellation.TestEnforcedCancellationSharesTheSpec`.
