# A stop that was decided in a gap discarded the work of that gap

**Found by.** The simulation's [ground truth](ground-truth.md), in 2 of 1,500 seeds of the gap workload.

**How it showed.** An operator scheduled a maintenance for a cell in a planned gap. The planner evicted its job, and restarted it elsewhere in the same instant. The cell, which knew nothing of this, returned with the result.

**Cause.** A stop waits for its cell's answer only until another cell can take the task. That suits an unexplained silence, but in a planned gap the answer has a date.

**Fix.** The task awaits a contact that is within half of its slack, as it does for a reset. The reservation is still released at once. A first version waited only until the planned
time of the contact, and so fenced the job while its cell was registering.

**Cost.** A job that has not finished by then restarts later, by up to the rest of the gap.

**Test.** `TestMaintenanceThatBeginsInAGapKeepsTheWorkOfThatGap`.
