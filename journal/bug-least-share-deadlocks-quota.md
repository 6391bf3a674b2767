# A quota deadlocked for want of 1 mW

**Found by** an independent test of shards.

**Symptom.** On three idle shards, a task of 600 W got a share of 599.999 W and was rejected.

**Cause.** A share of nothing is stored as 1, which counted as claimed, so the last shard to be raised stayed short in every round.
Similarly, quota that was withheld but not yet free counted toward the target of a later waiter, whose shard then took what an earlier waiter had been granted.

**Fix.** A raise counts the least share as 0. The targets divide only what is free, and the withheld amount is subtracted afterwards.

**Cost.** The stored shares can exceed the total by one unit (1 mW, 1 µJ or 1 byte) for each shard without a share.

**Test.** `quota.TestWaiterThatFitsGetsItsWholeShareInOneRound`.
