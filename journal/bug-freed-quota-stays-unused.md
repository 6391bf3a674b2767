# Freed quota started nothing behind a waiter beyond the fair share

**Found by.** An independent test of plans.

**How it showed.** Six tasks waited for a cordoned platform, beyond their tenant's share. Its 40 other tasks left its power quota unused in 34 to 41 of 60 s.

**Cause.** The waiters beyond the share and those beyond the quota were in one list, whose pass ended at the first that stayed beyond the share. A second path had the same effect: a waiter was given the freed quota, found no cell, and no pass followed for its own priority.

**Fix.** The two kinds have a list each. The end of any promotion causes another pass.

**Test.** `TestFreedQuotaStartsTasksBehindWaitersBeyondTheShare` and `TestQuotaThatAPromotedWaiterCannotUseGoesToTheNext`.

**Cost.** None measured.
