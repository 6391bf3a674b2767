# Some ways to take a job's quota skipped or repeated its save

**Found by** independent tests of the planner and of shards.

**Symptoms and causes.** All concern jobs with `forbid_suspension`, whose save only a preemption on their own shard awaited.

- A critical task on another shard fenced the job at once.
- An extension beyond the energy quota suspended it.
- A critical task that needed the quota of six jobs starved. Each saved job restarted before the other saves ended, because a task that had started could pass any waiter.
- The critical task's window began after its deadline, because the estimate ignored the slack that ends the wait.

**Fix.** `planQuotaYield` decides for every path whether holders save first, and until when. The escrow sends the least slack of its claims with each reclaim. A job that was stopped for quota waits behind higher priorities.
It gives up an unused extension that would alone exceed the quota: in a first attempt such a job could never restart.

**Cost.** A claim waits for the saves and one more round. A job with a stop signal gets its grace period beyond the energy quota. One that cannot save loses its work at a refused extension, as at any other interruption.

**Tests.** `internal/planner/quota_yield_test.go`.
