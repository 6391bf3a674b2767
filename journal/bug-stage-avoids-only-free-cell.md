# A stage avoided the only free cell

**Found by** a tester of the [rule that keeps stages out of gaps](mission-at-full-size-goodput.md), on real processes, before any release had it.

**Symptom.** A pipeline that fitted was rejected, while its cell idled through a gap.

**Cause.** The rule counted any cell without a gap as an alternative, also one that was full for ten minutes. It also took any backlog to fill the gap, also one that was pinned to another platform.

**Fix.** Only waiters that could use the cell count. An alternative needs free load by the stage's target start, or soon enough to deliver before the gap ends.

**Cost.** None that shows: 0.805 before and after, on 160 cells.

**Test.** Two cases of `planner.TestProducerAvoidsAGapThatWouldDelayItsResult`. The finder's script passes.
