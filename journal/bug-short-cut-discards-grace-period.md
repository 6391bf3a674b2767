# A short cut during a drain discarded a job's unsaved work

**Found by** an independent test of moves, as `short-cut-discards-grace-period`.

**Symptom.** A cut of 1.5 s suspended a drained job during its save, in a grace period of 30 s. The job restarted from the beginning, with an hour of slack.

**Cause.** The agent began the move as soon as the job had no power. The [earlier fix](bug-cut-stalls-move.md) continued the grace period only while a pre-copy lasted, and this job had no state to pre-copy.

**Fix.** The evacuation of a healthy cell waits up to 10 s for the power of a signalled job that saves only on that signal. The wait ends with the grace period, and when the cell degrades.
It takes at most half of the slack that a restart from the last checkpoint has. A wait for the whole grace period could hold the platform's pipeline of moves for 10 minutes.

**Cost.** Under a lasting cut, each such move holds its slot in the pipeline for up to 10 s longer. A job whose restart only meets the deadline if it needs less than its duration has that much less time too. [Other moves still do not wait](open-issues-moves.md#a-cut-stalls-a-move).

**Tests.** In `core`: `TestEvacuationKeepsItsGracePeriodThroughAShortCut`, `TestEvacuationStopsWaitingForPower` and `TestEvacuationStopsWaitingForPowerWhenItsCellDegrades`.
