# An update suspended a job on lent power

**Found by** an independent test of plans, as `critical-update-suspends-borrower`.

**Symptom.** A borrower was raised to critical. The update succeeded, the job was suspended although the lent power was still unused, and the task was rejected.

**Cause.** A critical task, or one with a `max_duration`, is meant to have a reservation. The update ended the lease, and ignored that no reservation fitted.

**Fix.** A borrower keeps its lease through every update. Like any borrower it gets the first reservation that becomes free, and competes with its new rank if the lease ends.
A `max_duration` for a running overrun is refused if no reservation continues the job at once.

**Cost.** A borrower that is raised to critical preempts nothing while its lease covers it.

**Tests.** `TestUpdateToCriticalInterruptsNoBorrower` and `TestTimeLimitThatWouldSuspendAnOverrunOnLentPowerIsRefused`.
