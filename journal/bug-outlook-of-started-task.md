# The outlook of a started task followed only its reservation

**Found by** an independent test of the clients and the dashboard.

**Symptom.** A job that had exited, and outlasted its reservation while its result was copied, appeared suspended and waitlisted. A job of 20 minutes that a forecast cut had dropped was shown to finish at that cut, in 10.

**Cause.** The state and the explanation read neither the end of the job nor the work that its reservation leaves.

**Fix.** An ended job is running and accepted, without a window. The outlook of a dropped job has an unreserved window until its deadline, and the dashboard says that its finish is not planned. The dashboard's list of cells still has only present limits, and now says so.

**Cost.** None.

**Test.** `internal/planner/started_task_test.go` and `convert.TestEndedJobIsNotSuspendedAfterItsReservation`.
