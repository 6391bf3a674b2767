# A shard whose clock was ahead refused every task with an input

**Found by** a review of the documented limits, and reproduced by an independent test.

**Symptom.** With one shard 6 s ahead of another, submissions with an artifact got `unavailable` at every retry.

**Cause.** The artifact's shard set the pin's submission deadline 5 s ahead by its own clock, and the task's shard checked it by another.

**Fix.** The deadline counts from the latest ledger time that the server has seen on any shard. A later deadline is safe, because an unpin waits until every shard has passed it.

**Cost.** After its last use, such an artifact cannot be deleted for as long as the clocks differed.

**Tests.** `planner.TestPinIsValidOnAShardWhoseClockIsAhead`.
