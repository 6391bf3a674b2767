# Quotas and shares held back tasks that fit

**Found by:** An independent test of the planner.

**Symptom:** A task above a lowered quota blocked every lower priority of its tenant. Two shards each got one of the two quotas that a task needs. Critical bookings for next month demoted the critical tasks of all other tenants today.

**Cause:** A retry did not repeat `checkQuotaSize`. `computeShares` ordered the shards separately for each dimension. The fleet's critical total summed reservations of any time.

**Fix:** A lowered quota rejects such a task. Power and energy go to the shards in one order. A window that was reserved ahead of its earliest start counts toward the fleet's total once it starts. Cost: only each tenant's own cap bounds such bookings.

**Test:** `TestTaskAboveALoweredQuotaBlocksNoOther`, `TestOneShardGetsBothPowerAndEnergy`, `TestFutureCriticalBookingsDemoteNoOtherTenant`.
