# One critical job on the only GPU made all critical tasks standard

**Found by.** An independent test of plans.

**How it showed.** A critical job of 100 W held a fleet's only GPU. Another tenant's critical task without a device preempted nothing, and was rejected.

**Cause.** A share was reached once any one resource had reached it. The fair shares had the same fault: that tenant's standard tasks without devices ranked as dominant, and every other tenant had precedence for power.

**Fix.** A task's rank, tier and precedence count only the resources that it uses. Every task uses power, heat and a slot.

**Test.** `TestCriticalJobWithADeviceDemotesNoTaskWithoutOne` and `TestShareOfDevicesDemotesNoTaskWithoutOne`.

**Cost.** [None in goodput](bug-device-waiter-idles-cells.md).
