# Schedules and webhooks

**Problem.** A tenant needed a host of its own for cron and for a bridge from a watch to its notifications, and its image expired after a week.
The options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a run is submitted | A loop on the leader of shard 0, through the ordinary submission path | The planner: a run spans shards, pins artifacts and seals secrets, none of which a shard can do, and zones are not deterministic across releases. |
| Exactly once | Commit the run with its start, then submit under IDs that follow from it | Submit, then advance: the next leader would find the run's own tasks unfinished and count it as skipped, or give the rest of a pipeline other deadlines. |
| Finding new artifacts | An index by tenant and sequence of completion, with a position for each shard | Listing artifacts, which costs up to 100,000 records a poll. The change feed, which expires during a long wait. |
| Keeping artifacts | The pins of tasks; the scan that releases pins also reads the schedules | Renewing their expiry: it neither stops a deletion nor survives a long outage. |
| Daylight saving time | An expression that names its hours follows the wall clock | The library's rule, which omits 02:30 in spring and runs 01:30 twice in autumn. |
| Once an orbit | The end of the next forecast period of low power, stored ahead | The flag for an eclipse in the telemetry, which is stale out of contact. The ledger knows no orbital period. |
| A webhook's queue | A position in each shard's change feed, and a listing if that has expired | An outbox in the finishing transaction: every shard would need every webhook, and a dead endpoint would grow the ledger's memory. |
| Its events | Final states | Every state: `RUNNING` and `SUSPENDED` change without a commit, and the feed does not say which field changed. |
| Allowed hosts | Exact origins, checked before each request, without redirects or a proxy | A list of forbidden address ranges: an operator's own receiver is usually in one. |

The listing first had only each task's present record, so it lost an event that a requeue had replaced. The store now keeps the replaced record, which the requeue's transaction already had, and counts it against the history limit.
Rebuilding the event from the decisions was rejected: they lack the exit code, and the finish time from which its ID follows. The replaced records are read task by task, since a separate list of them would miss a requeue between the two lists.

A schedule with an artifact trigger costs one read of each shard in every round of 0.5 s, and a webhook one watch of each shard. Thousands of either have not been measured.

Measured three times on `umbra dev` with three servers of 4 threads each, on a host of 32 cores with a load average of about 80. The tasks of the array were rejected at once.

| Case | Best | Worst |
| --- | --- | --- |
| `schedule create` of an array of 10,000 tasks | 0.25 s | 0.51 s |
| From the end of an upload until that run is submitted | 0.86 s | 1.80 s |
| From the same upload until a local receiver in Python has all 10,000 events | 4.3 s | 5.2 s |
| The latest start among 970 runs of 97 schedules that each occur every second | 0.50 s | 0.56 s |

The deterministic simulation does not run the servers' loops, which use goroutines. `recurrence/simulation_test.go` therefore runs three rival leaders in virtual time, against modelled shards that lose a tenth of the calls or their responses,
hold runs back by a quota, expire tasks, and are restored alone or together. It requires each task of each occurrence exactly once in the surviving history. Four planted faults show that its checks can fail.
`webhook/simulation_test.go` does the same for events, with requeues, a failing receiver and a change feed that expires; 3,000 seeds found nothing. Both omit orbit triggers and the real submission path.
