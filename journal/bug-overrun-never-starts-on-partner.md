# A partner never started a job that had outlasted its duration

**Found by** a tester, on real processes.

**How it showed.** A degraded cell handed off an overrunning job in a gap. The idle partner only kept its state, and the task was rejected at contact.

**Cause.** A job on a partner gets power only by backfill, which an overrun may not use: its tenant's quota covers only its lease. The same held for any job with a scheduled eviction.

**Fix.** Such a job may take spare power on its partner up to the profile that it had on its source (`findLeaseLimit`). The source has released the job, so the quota holds.
Not chosen: keeping the job on its degraded cell, which a prototype did. It passes the script, but the job then dies with that cell.

**Tests.** `core.TestPartnerStartsAJobThatHasOutlastedItsDuration`, which also requires that the power ends with the lease.

**Cost.** None.
