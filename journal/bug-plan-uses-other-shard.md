# A plan asked another shard than its submission

**Found by** an independent test of the operator's tools.

**Symptom.** With one of two shards full, 5 of 12 plans for new groups had another outcome than their submissions.

**Cause.** A plan went to the better of two random shards. It neither chose as a new group does, nor overflowed.

**Fix.** It uses the routing of a submission for both.

**Cost.** A second command for a plan that overflows. A plan has no request ID, so outside a group its first shard may still not be the submission's home.

**Test.** `server.TestPlanHasTheOutcomeOfTheShardThatDecidesTheSubmission`.
