# A raised safety share rejected waiting tasks

**Found by:** An independent test of the planner.

**Symptom:** A share that rose for 12 s rejected a task a day before its deadline, with `EXCEEDS_CELL_CAPACITY`.

**Cause:** The rating, which says what can never fit, subtracted the present share.

**Fix:** It subtracts the lowest share that was published with the present ratings, which two new fields of `Telemetry` record from version 3 on. Cost: after a permanent rise, a task between the two levels waits until its latest start.

**Test:** `TestRaisedSafetyShareRejectsNoWaitingTask`.
