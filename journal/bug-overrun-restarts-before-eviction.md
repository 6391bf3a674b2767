# An overrunning job restarted every second before its eviction

**Found by** following a lead on overruns.

**Symptom.** A job with a grace period of 20 s saved at once, 25 s before its eviction, and then restarted 20 times.

**Cause.** It started again in the time that remained, where its save time had already passed. [The same loop](bug-overrun-restart-loop.md) had been fixed only for power.

**Fix.** `findSaveTime` applies `computeEarliestOverrunSave` before an eviction too.

**Cost.** The job still restarts a logarithmic number of times, here five. If its save takes over half of the remaining time, it loses the work of that instance.
Before version 3 of the directory, no record outlasts the first eviction, and the loop remains.

**Test.** `TestOverrunThatSavedEarlyForAnEvictionRunsBeforeItSavesAgain`.
