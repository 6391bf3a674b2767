# A waiter for the device quota stopped its tenant's tasks without devices

**Found by.** An independent test of plans.

**How it showed.** A tenant had only `--devices 1`. While its second GPU task waited, a batch task without a device was rejected with "50 W requested, 0 W available".

**Cause.** Any waiter for a quota held back every lower priority, and the reason always named power. The pass over freed quota, and the servers' division of it among shards, had the same assumption.

**Fix.** A task that lacks the device quota waits for that alone. It holds back only tasks with devices, in all three places, and a reason names the quota that is awaited. Once devices are free it holds back the power and energy quotas too.

**Not chosen.** Marking each waiter with the quota that it lacked goes stale deep in a long queue. The first waiter is examined instead, since those behind it wait for it.

**Test.** `TestDeviceQuotaHoldsBackNoTaskWithoutADevice`, `TestFreedPowerQuotaStartsATaskBehindWaitersForTheDeviceQuota`, `TestTaskBehindAQuotaWaiterNamesTheAwaitedQuota` and `TestWaiterForDevicesHoldsBackNoPowerOnAnotherShard`.

**Cost.** A task with a device may wait once more for power that smaller tasks took while it lacked the device.
