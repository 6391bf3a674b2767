# A fence overtook the last point of a stopped job

**Found by** the simulation, in eviction seed 88002038 and fleet seed 88002589.

**How it showed.** A task restarted from an earlier version, although its connected cell had a later point.

**Cause.** Only a new session reported the points of fenced instances. An instance that was fenced during a session deleted its point unreported, unless it was being evicted and had answered in time.
And if a session outlasted a silence, its first heartbeat counted as the cell's report.

**Fix.** An instance that is fenced during a session reports its unrecorded point (`reportFencedPoint`). A task that was fenced during a silence waits for 3 s after that session resumes (`isResumingSession`).
Not chosen: the point in the answer to a suspension. That instance may continue, and the planner would take the later acknowledgement of the same version for a repetition.

**Tests.** `core.TestFenceDuringASessionReportsTheLastPoint`, which replaces an expected failure that asked for the other fix, and `planner.TestFencedTaskAwaitsTheAnswerToItsStop`.

**Cost.** One more report for a fenced job with a local point, and a restart up to 3 s later in the second case.
