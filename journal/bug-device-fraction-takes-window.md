# A fraction of a device took another tenant's reserved window

**Found by.** An independent test of plans.

**How it showed.** A task for half of a GPU was accepted for a start in 10 s. Another tenant's half started at once on that GPU, and the first task was rejected.

**Cause.** The timeline has only the sum of the thousandths, and the table of particular devices had only instances. Two tenants could also both reserve a half of one device.

**Fix.** `FindDeviceShortfall` gives devices to the overlapping windows in the order of their starts, with and without the new task, and refuses it if more then get none. Placement and preemption share it, so a critical task revokes such a window in its own transaction, with a decision.

**Not chosen.** Storing a mask with each window would be exact, but every postponement would have to choose it again.

**Test.** `TestFractionOfADeviceTakesNoWindowOfAnotherTenant`, `TestWindowsOfTwoTenantsShareNoDevice` and `TestCriticalFractionRevokesTheWindowOfAnotherTenant`.

**Cost.** A probe of a cell for a task with devices also reads that cell's windows with devices.
