# Weakened and contradicting promises about requests and quotas

| Item | Outcome |
| --- | --- |
| Every acknowledged task has a decision, but only while it is retained | The stronger statement is impossible on a finite disk. The guarantees give the condition and its reason. A request ID now [lasts as long as its task](bug-pointer-expires-during-outage.md) through any outage. |
| Each request gets one of five answers, but some get an error | A committed rejection takes the very resource that has run out: a commit under overload, and disk space at the history limit. At the quota of live tasks it [was tried](#a-committed-rejection-at-the-quota-of-live-tasks), and failed. The guarantees state the condition. Two needless errors are gone: for [an ID without a task](bug-request-id-tied-to-shard.md), and for [pointers](bug-pointers-count-as-history.md). |
| The default quota is for the cluster, or for each shard | The system keeps the first, and the API's comment already agreed. |
| No quota bounds finished tasks, or the history limit does | The limit holds, and the page on monitoring already agreed. |
| A request ID names one task for good, or for the retention | The second, as in the first row. The tutorial and the examples are corrected. |

## A committed rejection at the quota of live tasks

A build committed `REJECTED` with `QUOTA_EXCEEDED` where `submitTask` returns the error. Each row is one run of real processes; the client retried `resource_exhausted`, except in the flood.

| Case | Today | With the rejection |
| --- | --- | --- |
| 80 tasks for one of two shards, with a quota of 100 | All run | 19 are rejected for good, because the shard's share had not yet grown |
| 30 tasks of 2 s, with a quota of 10 | All run | 20 are rejected |
| 2,000 submissions at the quota, with a history limit of 100 kB | 2,000 errors | 357 rejections, and then 1,643 errors for the history limit |
| One task after that flood, with no live task left | It runs | An error, until the rejections expire |

It was not kept. A shard cannot tell a full quota from a late share, so the rejection is a wrong answer. Even on one shard it only postpones the error, which then lasts for a retention.
