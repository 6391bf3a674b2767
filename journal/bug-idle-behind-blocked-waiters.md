# Freed capacity stayed idle behind blocked waiters

**Found by:** An independent test of the planner.

**Symptom:** Twenty tasks that waited for memory, or one that waited for more quota, stalled the small tasks behind them. A critical task did not preempt for 45 s after a pause.

**Cause:** A fill gave up after 8 misses, and a promotion after one. The end of a pause only started fills, which preempt nothing.

**Fix:** A fill skips up to 256 waiters whose memory is not vacant. A promotion backfills tasks that end before the first waiter could have its quota; unconditional skipping would starve that one. The end of a pause retries the urgent waiters.

That left tasks behind more than 256 blocked ones idle. After that many, a scan now continues in a second order: by memory, or by power and then by work. A list builds such a tree when a scan first needs it, and keeps it until it is empty, so other backlogs pay nothing. An unbounded scan would have read the whole backlog for each freed cell.

**Test:** `internal/planner/precedence_test.go` and `size_index_test.go`.
