# A job that forbids suspension was suspended and continued

**Found by.** An independent test of plans.

**How it showed.** A recorder outlasted its `duration`, and another task had reserved the power. It was frozen for 15 s, continued in the same instance, and succeeded with a gap in its data.

**Cause.** The planner fenced such a job only if it had an eviction, and a job whose extension does not fit had none. A late request for an extension, as after a gap, resumed it too.

**Fix.** `Apply` refuses a profile for an instance that has run and has lost its power, and a profile with a pause (`checkContinuity`). An extension may follow the old profile by 2 s, since the job asks only when it has done its work, and a relay's round trip is 1.5 s. A job that no profile covers gets an eviction at once, so it saves in its stop reserve. If the eviction discards its work, it is planned for twice its run time, as after a lost overrun.

**Cost, and what failed.** Such a job now restarts where it used to wait, and loses what it cannot save. One test required it to wait on its cell for energy quota, which is this bug; it now requires the eviction.
`TestJobsThatLoseTheirOverrunsFinishInSequence` had passed through the bug too. Without the doubling, each job needed 7 instances instead of the allowed 4; doubling the bare run time gave 5, and doubling it with the overrun's grace of 1 s gives 4.

**Test.** `TestJobThatForbidsSuspensionRestartsIfItsExtensionDoesNotFit`, `TestJobThatForbidsSuspensionRestartsAfterALateRequestForAnExtension`, `TestJobThatForbidsSuspensionSavesBeforeItLosesItsPower` and the simulation's `checkSpec`.

**Regressions of the first fix,** from a sweep of the save workload. In seed 9100292, a job in automatic mode was saved and restarted three times, each time with seconds of power left; only a job that needs
its stop signal now saves early. In seed 9100727, an extension had consumed the stop reserve, so the job lost its work; an extension now ends a grace period before its profile (`keepStopReserve`).
In contention seed 9200694, a job that saved at each eviction was planned for only 1 s more each time, and restarted six times; the doubling now also follows a save.
An independent test of the fix found a third on real processes. A job that had lost milliseconds in its checkpoint calls was signalled a grace period before the end of its reservation, and rejected, although it
would have exited in time. Only an extended job now saves early. One that is merely behind keeps its reservation, and loses its unsaved work if it has not exited by then.
