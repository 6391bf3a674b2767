# A job was paused when its reservation ended during a move

**Found by** an independent test of the whole system under load.

**Symptom.** A job that overran, or had started late, stopped on an otherwise idle cell for the rest of a long move. A drain thus made it fail at its deadline.

**Cause.** The planner extended no reservation of a moving job. That dated from when moves timed out soon; a move now lasts as long as it transfers.

**Fix.** A progress report extends the source's reservation on free load, if the move has a target and the job is not deferred.

**Cost.** The job changes its state for longer, so the move copies more. An extension that does not fit is not tried again before the move ends.

**Test.** `planner.TestOverrunContinuesDuringItsMove`.
