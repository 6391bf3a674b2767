# A move kept a target that corrupted what it forwarded

**Found by** an independent test of checkpoints.

**Symptom.** 14 to 65 attempts in a row chose the same faulty target.

**Cause.** The planner penalized only the cell that had issued no receipt, which was the next one in the chain.

**Fix.** The members before it are penalized too, since the source cannot tell which side of a hop is at fault. A healthy target is then the last choice for 30 s.

That alone left 2 of 5 runs failing. The target also corrupted its requests, and the source took the unknown digest for damage of its own copy, which penalized nobody. It now blames the receiver for a chunk that is not in the version.

**Tests.** `planner.TestMoveAvoidsTargetWhoseForwardHasFailed` and `checkpoint.TestCorruptRequestIsFailureOfItsReceiver`.
