# A later deadline kept a shortened plan

**Found by.** An independent test of plans.

**How it showed.** A task that declared 60 s was planned for 2.3 s, to meet its deadline. After an update or a requeue to a deadline of 100 s it still reserved 2.3 s, was suspended for a later window, and was rejected.

**Cause.** Only a change of power reset the plan.

**Fix.** An update or a requeue plans for the declaration again if that meets the deadline and fits the energy quota. A window or a running job gets the longer reservation in the same transaction. If none fits, it keeps what it has, and its decision still lists `SHORTER_DURATION`.

**Test.** `TestExtendedDeadlineRestoresTheDeclaredDuration` and `TestExtendedDeadlineRestoresTheDeclarationOfAWindowAJobAndARequeue`.

**Cost.** Such a task may start later than its short plan would have.
