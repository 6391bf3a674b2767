# A producer stayed urgent after its consumers' deadlines were extended

**Found by** a review of pipelines, and reproduced in virtual time.

**Symptom.** `needed_by` kept its old value, so the producer overtook more urgent tasks.

**Cause.** The value only ever fell.

**Fix.** A later deadline of a blocked task computes the value of its producers again, transitively. The end of a consumer still does not, because a mass rejection must stay linear in the edges.

**Cost.** An update reads the consumers of each producer until it finds one that is as urgent as before.

**Test.** `planner.TestNeededByFollowsTheExtendedDeadlinesOfConsumers`.
