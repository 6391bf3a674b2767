# A window evicted a job, and then did not start

**Found by** the simulation, once its tasks demanded memory.

**How it showed.** A job lost its work since its last checkpoint to a window whose task did not start. In one seed the job was in the middle of a move.

**Cause.** The start of a window committed its scheduled evictions first, and checked only afterwards whether the task could start. It cannot if another job still holds some of the memory,
for example after a cut, or if the shard had no leader until the task was too late for its deadline or for the next window.

**Fix.** `listDueEvictions` returns no victim in those two cases. The window polls for its vacancy as before, and evicts once that suffices.

**Cost.** The victim stays suspended on its cell while the window waits, for up to 2 s.

**Tests.** `TestWindowEvictsNoJobWhileAnotherOccupiesItsMemory`, `TestWindowThatAnOutageHasOutlastedEvictsNoJob` and `TestEvictionWorkload`.

**The check.** 20 of 4,020 seeds first failed the rule that a preemption and its beneficiary share a transaction. Most were no bug: a scheduled eviction precedes its window's start by one transaction,
and a job that is extended until its eviction repeats the reason `PREEMPTED`. The check now requires the start in the next transaction, and an extension that takes no power away. That left 10 of 6,000 seeds, in about half of which the other job was about to exit.
After the fix, 3 of 8,000 failed because the check took the end of a job with `forbid_suspension`, at the end of its reservation, for an eviction.

**A lead, from reading.** A window can still evict and then be revoked if it lacks storage, for which the simulation's tasks do not compete.

Seeds 9400016 and 9402650 failed in the check alone. A cut shed a job whose eviction was scheduled. Its decision keeps the reason `PREEMPTED`, which the check took for a second preemption without a beneficiary. It now accepts that if the previous reservations exceed the new limits, and no evictor is added. An independent review asked for that condition.
