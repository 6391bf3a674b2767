# An instance that outlasted another disk of its cell could never commit

**Found by.** Seed 34 of the simulation's ground workload, before the release.

**How it showed.** A job that had timed out repeated its exit for ever, and got `REFUSAL_INSUFFICIENT_COPIES`.

**Cause.** A duplicate agent registered another disk during a gap. The instance stayed, since its partner had yet to report, and then its true disk returned. The cell's own replica kept the first incarnation, so its receipt never counted.
The planner renewed that replica only for a job that it knew to have exited.

**Fix.** It renews the own replica of every started task.

**Test.** That seed, which `TestGroundWorkload` runs.
