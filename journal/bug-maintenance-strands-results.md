# A maintenance began before the results of its jobs had left

**Found by** an independent test of moves, as `maintenance-strands-results`.

**Symptom.** Three jobs finished in place, although four cells were idle. At the window, their cell still held the only copy of each result.

**Cause.** The [rule that leaves a job in place](bug-maintenance-rejects-earlier-job.md) allowed for that job's own wire time, although all results share the platform's backplane.

**Fix.** It counts the states of all jobs on the platform's cells that drain for a maintenance.

**Cost.** Beside jobs with large declared states, a job with little slack is signalled and moved, and can miss its deadline.

**Test.** `TestMaintenanceMovesJobsWhoseResultsTogetherWouldMissIt`.

**Open.** An independent test showed that cost on real processes, beside a job that wrote nothing. It is the known issue `maintenance-counts-declared-states`. A fix was not reached.
