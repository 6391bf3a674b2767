# A future conflict interrupted a job at once

**Found by:** Independent tests of the planner and of the dashboard.

**Symptom:** A critical task that was booked 59 minutes ahead killed the job whose memory it needed at its submission, although it was cancelled a second later. A cut with ten minutes of notice suspended a job at once. A maintenance fenced a job with `forbid_suspension` when it was scheduled. An eviction never sent the stop signal.

**Cause:** `dropCandidate` and `evictCandidates` removed the whole profile for a conflict at any time, and a revision without a profile fenced the instance.

**Fix:** A dropped job keeps its profile until its own first overcommit. An eviction for a later window is scheduled: the instance keeps its profile until that window, and its decision (`PREEMPTED` for memory) records this for any leader. The start of the window fences it. It is covered again if the timeline no longer has the conflict. `prepareInterruption` begins a save before any fence that is known in advance, and an immediate eviction is delayed by that save time if the other task has the slack.

We considered leaving the victim's record alone, and choosing victims when the window starts. The start would then have to scan its cell up to ten minutes ahead for grace periods, and its right to evict could have lapsed by then.

Cost: a task that evicts a program starts 5 s plus the grace period and transfer later. A job that cannot finish draws power until its cut. An eviction for a job slot, or for a task that is moving to the cell, is still immediate, because both occupy the cell from the decision on.

**Test:** `internal/planner/planned_interruption_test.go`.
