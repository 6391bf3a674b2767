# Weakened and contradicting promises about requests and quotas

| Item | Outcome |
| --- | --- |
| Every acknowledged task has a decision, but only while it is retained | The stronger statement is impossible on a finite disk. The guarantees give the condition and its reason. A request ID now [lasts as long as its task](bug-pointer-expires-during-outage.md) through any outage. |
| Each request gets one of five answers, but some get an error | A committed rejection takes the very resource that has run out: a commit under overload, and disk space at the history limit. At the quota of live tasks it would be possible, but would use up the request ID of a task that clients retry today, and turn a flood into history. The guarantees state the condition. Two needless errors are gone: for [an ID without a task](bug-request-id-tied-to-shard.md), and for [pointers](bug-pointers-count-as-history.md). |
| The default quota is for the cluster, or for each shard | The system keeps the first, and the API's comment already agreed. |
| No quota bounds finished tasks, or the history limit does | The limit holds, and the page on monitoring already agreed. |
| A request ID names one task for good, or for the retention | The second, as in the first row. The tutorial and the examples are corrected. |
