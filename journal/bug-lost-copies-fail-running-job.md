# The loss of every copy failed a job that was still running

**Found by** an independent test of the known issues.

**Symptom.** A job had resumed after a drain and not saved again. When all three copies of its checkpoint were destroyed, the healthy instance was killed.

**Cause.** The planner could not tell an instance that had restored its checkpoint from one that still waited for it.

**Fix.** An instance reports that it waits, and only that report ends it. A running one saves again at once. An agent of 0.1.0 sends no such report, so its instance still ends.

**Tests.** `planner.TestRunningJobSurvivesLossOfEveryCopyOfItsResumePoint` and `TestInstanceThatWaitsForLostResumePointEnds`.
