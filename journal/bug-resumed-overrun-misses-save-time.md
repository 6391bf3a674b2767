# A resumed overrunning job got its stop signal too late

**Found by** an independent test of overruns, as `resumed-overrun-misses-save-time`.

**Symptom.** A job resumed 17 s before a booking that needed its memory. It got 3.6 s of its grace period of 12 s, and lost 39 s of work.

**Cause.** Only the progress report at the end of an extension schedules such an eviction. A resumption got an ordinary extension, which outlasted the save time.

**Fix.** While such a booking is near, `extendOverrun` grants 1 s, so that the next progress report schedules the eviction as it does for any other job.
An attempt to schedule it in the retry had no effect. The search for the booking began at the end of the job's occupation, and that of a suspended job has no end. For such a job it now looks for a conflict instead.

**Cost.** One more decision. A job that resumes after its save time is signalled 1 s after its resumption.

**Tests.** `TestResumedOverrunGetsItsSaveTimeBeforeABooking` and `TestOverrunSavesBeforeABookingAfterAnySuspension`.
