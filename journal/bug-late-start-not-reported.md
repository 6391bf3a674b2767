# A job that started late could not finish during an outage

**Found by** `TestCheckpointPlane/exits_survive_outage_and_restart` on a loaded host: two of eight jobs ran again.

**Symptom.** One of eight runs on a starved core showed why. Two jobs started 0.8 s after their acceptance, and were suspended during the outage, 0.1 s before their ends. No exit was lost; they had none.

**Cause.** An instance reports its progress after 0.1 s of starting, and is extended for the delay so far. The next report waited for half of the remaining reservation, a limit meant for jobs that
keep falling behind. So the rest of a slow start stayed unreported for half of the job's run, and an outage in that time left the job short.

**Fix.** The start resets that limit, so a remaining shortfall is reported within 0.1 s. It costs at most one more report for each instance that starts slowly.

**Test.** `core.TestJobReportsTheDelayOfItsStartOnceItRuns`.
