# After a step of the clocks, a task stayed pending for hours past its new deadline

**Found by.** An independent test of [the hold of rejections](bug-majority-clock-error.md), which had caused it before any release.

**How it showed.** All clocks stepped forward by an hour. An update then gave an unapproved task 15 s, and it was still pending 20 s after that deadline.

**Cause.** `rejection_held_until` was computed from the deadline at the step, and no update changed it.

**Fix.** A change of the deadline clears the hold.

**Test.** `shard.TestNewDeadlineEndsTheRejectionHold`.
