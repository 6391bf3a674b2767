# A requeued first stage crashed the leader

**Found by.** An independent test of plans.

**How it showed.** A first stage of a waiting pipeline failed, its only consumer was rejected, and the tenant requeued it. When the other first stage succeeded, the leader panicked with a nil dereference.

**Cause.** Each stage remembered its pipeline as a list of task IDs, in the leader's memory. An ID outlives what it named: a requeued task keeps its ID but has no entry without consumers, and after a reverted transaction an unrelated task takes the ID. The second trigger was only suspected; its test panics on 0.4.0 too.

**Fix.** The list holds the entries themselves, and a member counts only while the index still has that very entry. An end, a requeue and a revert all replace it. A task that becomes blocked again, as in a restore, now also gives its producers entries.

**Test.** `TestPipelineContinuesAfterAFirstStageIsRequeuedWithoutItsConsumer` and `TestPipelineContinuesAfterAnotherTaskTakesTheIDOfARevertedStage`.
