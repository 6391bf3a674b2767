# Tasks that lacked heat hid those behind them

**Found by.** An independent test of plans.

**How it showed.** Behind twenty tasks that lacked heat, 80 that fitted ran only at their own retries. The cells ran none in 35 to 45 of 60 s.

**Cause.** The queues are by power, and a fill gave one up after eight waiters that did not fit. Only memory had an exception.

**Fix.** The exception is now the rule. A fill skips a waiter that lacks heat, memory, storage or devices, and after 256 of them goes on from the smallest need of the resource that the last one lacked. Only a lack of power counts as a miss.

**What is left.** Behind over 256 waiters for another tenant's half of a device, a task of the owner with the same fraction starts only at its own retry.

**Test.** `TestWaitersForHeatHoldBackNoTaskThatFits` and `TestWaitersForAnyResourceHoldBackNoTaskThatFits`.

**Cost.** 16 bytes for each waiter, and an index by heat for a queue that has needed one. [Goodput is unchanged](bug-device-waiter-idles-cells.md).
