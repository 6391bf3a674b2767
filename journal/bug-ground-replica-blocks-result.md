# A ground replica kept a result from reaching its partner

**Found by.** An independent test of gaps.

**How it showed.** A job succeeded in a gap of both links, in a cluster with ground cells. Its cell degraded, and died 30 s later. The partner never got the result.

**Cause.** A replication waited for contact if its chain had a ground cell, and a cell offers only a result that its partner has verified.

**Fix.** Out of contact, a result goes to the rest of its chain. At contact the replication is repeated with the whole chain, in which only the ground cell lacks any chunk.
Leaving that repetition to the planner's refusal would cost a round trip and a backoff.

**Test.** `TestResultWithAGroundReplicaReachesItsPartnerOutOfContact`.
