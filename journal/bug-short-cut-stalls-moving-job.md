# A short cut suspended a job for the rest of its evacuation

**Found by** an independent test of moves.

**Symptom.** After a cut of 1.5 s during a long pre-copy, the job stayed deferred on an idle cell, and was rejected.

**Cause.** A moving task has no retry, and the visit of an evacuating cell gave free load only to overruns without a move.

**Fix.** A visit covers an evacuated job again on its source. That excludes a job that saves only on its stop signal, since its move would discard the further work.

**Cost.** The last delta of the move includes what the job writes meanwhile.

**Test.** `TestJobContinuesAfterAShortCutDuringItsEvacuation`.
