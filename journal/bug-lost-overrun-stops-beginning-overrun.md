# A job that lost an overrun stopped a job whose overrun began

**Found by** a regression test of the planner.

**Symptom.** The job took the load right behind the reservation of a job with `forbid_suspension`, which then got no extension.

**Cause.** `mayStopOverrun` allowed every start within 100 ms, and a cell's fill did not ask it.

**Fix.** An immediate start is vetoed too if it follows the reservation of such a job that still runs, in a search and in a fill.

**Cost.** The job waits for the other job's next report.

**Test.** `TestJobThatLostItsOverrunStopsNoJobWhoseOverrunBegins`.
