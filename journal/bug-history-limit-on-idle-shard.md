# The history limit outlasted the retention on an idle shard

**Found by.** An independent test of the ledger.

**How it showed.** With a retention of 5 s, the only tenant was still refused after 60 s.

**Cause.** History expires by the time of the last transaction, and a refusal commits none.

**Fix.** While a tenant is at its limit, an idle leader commits an empty transaction each second. Committing at a refusal would have been cheaper, but
would still have refused the first request after a pause.

**Test.** `TestLedgerTimeAdvancesOnAnIdleShardOnlyWhileATenantIsFull`, with `TestTenantIsFullUntilItsHistoryExpires` for the store's part.
