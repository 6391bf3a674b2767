# One task that waited for a device kept all others off idle cells

**Found by.** An independent test of plans.

**How it showed.** Each cell had half of its GPU in use, and another tenant's task waited for a half. Twenty tasks of 50 W without a device did not start on cells with 1,700 W free, and were deferred with `WITHIN_BUDGET`.

**Cause.** A cell held all of its free power while any standard waiter's sum of thousandths was vacant there. Nothing asked whether power was what that waiter lacked, how much it needed, or whether it had a window already.

**Fix.** `findHeldLoad` holds the power and heat of one waiter that has no window, and could have its particular devices, memory and storage on that cell. Other tasks take the rest. A task that the hold keeps out is told which of the two it lacks.

**Test.** `TestWaiterForASharedDeviceHoldsNoPower` and `TestWaiterForADeviceHoldsOnlyItsOwnPower`.

**Cost.** None that the evaluator shows. These are the means of seeds 41 to 43, before and after this fix and the others of its commit:

| Scenario | Goodput | Planner time for a task, on a shared host |
| --- | --- | --- |
| `mission`, 24 cells, 6 hours | 0.802, 0.805 | 1,449 and 1,347 µs |
| `wave --heat-cuts 0.3`, 64 cells | 0.916, 0.915 | 166 and 148 µs |
| `wave --false-power` | 0.879, 0.881 | 649 and 569 µs |
| `stampede` | 0.908, 0.908 | 215 and 228 µs |
| `pipelines` | 0.904, 0.904 | 115 and 115 µs |
