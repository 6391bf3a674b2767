# A tenant's quota goes to its tasks by priority

**Problem.** In 0.1.0 a quota went to whichever task asked when it was free. On a running cluster, a critical task of 800 W waited among
batch tasks of 100 W under a quota of 1,000 W. 47 later batch tasks started, and it was rejected ([resource-vector](resource-vector.md)).

**Decision.** There are two rules, in `planner/quota_preemption.go`.

- A task that has not started gets no quota while one of a higher priority waits for it.
- A critical task that may start at once takes quota from its own tenant's other tasks, in the transaction that admits it. The victims are
  ordered by priority, then by whether they have an instance, then by whether they may be suspended, and the last to start goes first.
  If they cannot free enough, none is dropped.

Only a tenant with a hard quota on power or energy has the index of victims. One transaction takes at most as many as a cell may hold.

**What failed.** A job that had yielded its quota was pulled to another cell when the quota returned. It now tries its own cell first.

The two rules were not measured apart. `quota_preemption_test.go` has a test for each.
