# Some evictions gave a job no time to save

**Found by** a review of the first fix of evictions.

**Symptom.** A program with a stop signal was fenced at once for a job slot, for a task that moved to its cell, or for a task with less slack than the whole save time. So it was if any other job on the cell could have left sooner.

**Cause.** The save times of all candidates were reserved before the victims were chosen, entirely or not at all. A move holds its target's memory from its beginning, and a window held its slot from its reservation.

**Fix.** The plan chooses the victims first, and then delays the task by their save time, halved until it meets its deadline. A moving task saves its own state and leaves its cell, and then reserves a window as a pending task. Up to 64 windows may wait for the slots of a full cell; its instances are still at most 512.

A task with less than 1 s to spare still evicts at once. Waiting would break its deadline, which outranks the victim's unsaved work.

**Cost.** The evicting task starts later. One that moves is pending in between, and may lose the cell to another. Waiting for a slot needs version 3 of the directory.

**Tests.** `internal/planner/save_before_eviction_test.go`.
