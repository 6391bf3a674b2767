# Promises about plans, evictions and decisions

A review compared the documents with the original requirements, and with each other. These are the outcomes for the planner.

| Difference | Outcome |
| --- | --- |
| The old job should stop only after the transfer, but a signalled job may exit before the copy, and an evicted one was stopped unsaved | Partly made true. [Evictions](bug-eviction-without-save.md) and [quota preemptions](bug-quota-preemption-skips-save.md) now save first unless a deadline forbids it. The signal must precede the copy, because the state does not exist before it. A condition in the guarantees. |
| Jobs should leave failing cells with their state, but some stay, wait or fall back | Not possible in general: a backplane is finite, and a program that cannot save has no state to move. Unchanged, and a condition in the guarantees. |
| A deferral proposes a window, but an estimate promises nothing and a reservation can be revoked | A [maintenance drain](bug-maintenance-revokes-windows.md) no longer revokes windows, and a [new decision](bug-decision-erases-eviction.md) no longer costs a booking its memory. An estimate depends on future arrivals and limits. The guarantees list what can still revoke a window. Scenarios [lose windows only to cuts and preemptions](open-issues-capacity.md#a-cut-revokes-a-reserved-window), also on real processes. An attempt to keep them [against overruns](open-issues-capacity.md#an-overrun-delays-a-reserved-window) failed. |
| Every decision should be committed, but a cell throttles by itself, and a planned suspension makes no revision | A planned suspension is part of a committed decision. Local throttling must work without a quorum, so it cannot wait for a commit. Unchanged, and stated in the guarantees. |
| One page promised a stop signal before every preemption that ends a process, and another skipped it | The system now keeps the first, except where the other task's deadline forbids it. Both pages say so. |
| The API called two states final and said that every change raises the revision | The schema already named the requeue. Its comment on `revision` now says that `state` follows the reservation in time; a commit for each planned step would make it depend on a quorum. |
| Eclipses were said to need no moves, but a dropped job moves | The concepts now say that a job moves if it cannot finish in place. Keeping it there would cost its deadline. |
| Two pages gave different limits for stale telemetry | The code keeps the stricter rule, the lower of the present limit and 65%. The scheduling page now refers to it. A disconnected cell gets no work and could receive no shedding. |
