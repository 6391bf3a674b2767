# A window was advanced and postponed without end

**Found by** a sweep, in Save seed 112100313, before any release had it.

**How it showed.** The planner committed 200 transactions at one instant, each of which left a window where it was.

**Cause.** An urgent task exchanged its window for an earlier one by postponing jobs with slack. That shortened the save of a lease, so the reconciliation of the same transaction postponed the window again.
The other exchanges for a mere gain in time already refused such a profile.

**Fix.** This one does too.

**Test.** That seed, in `TestContendedJobsKeepTheirSaves`.

**Cost.** None.
