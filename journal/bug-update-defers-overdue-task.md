# An update deferred a task after its deadline

**Found by.** The simulation, in seed 3054 of `TestEvictionWorkload`.

**How it showed.** All clocks stepped two minutes forward, and a new leader executed an update before the tick that rejects overdue tasks. The task had a reserved window, and got
a deferral to that past window, 100 s after its new deadline. An outage gives the same order.

**Cause.** `reviewWindow` compared the window with the deadline only if the update had shortened that, and never with the present time.

**Fix.** It refuses an update after which the task has expired, as the branches for tasks without a window do. An update to a deadline that leaves time still saves the task.

**Tests.** `TestUpdateThatPrecedesTheRejectionOfAnOverdueWindowIsRefused`, and the seed in `TestUpdateAfterAClockStepDefersNoOverdueTask`.
