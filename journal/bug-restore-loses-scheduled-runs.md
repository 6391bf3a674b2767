# A restore of another shard lost a schedule's runs

**Found by.** Three independent tests: of the core, of the operator's tools and of connectors.

**How it showed.** After a restore of several shards from an archive, or a forced recovery of a shard other than 0, runs counted as submitted and had no tasks: up to 240 tasks of 85 runs.

**Cause.** The schedule's position is on shard 0, and its tasks on any shard. Nothing compared the two after a restore, and an archive is no consistent cut.

**Fix.** Each run logs the range of its tasks' ids on each shard. A restore already records the ids that it has lost. The leader reads those in every round, searches the log, and repeats each run that intersects them.
The repetition replaces the run's entry, so a second restore finds it too.

| Option | Why not |
| --- | --- |
| Rewind the trigger to the restored shard's time | It runs occurrences that were skipped, adds the tasks of a replaced definition to intact runs, and cannot find past eclipses. |
| A position on each shard, written with each run | Every run would need every shard. |
| Repeat the last 10 runs, which the record has | A replica that lags by 10 s has lost more of `@every 1s`. |
| A consistent cut in the archive | It does nothing for the recovery of one shard. |

The first version remembered only the newest lost range of each shard. The new simulation lost runs in 2 of 100 seeds: a restore from an abandoned history brings an older range back. The record now has each shard's whole list.

**What is left** is the limit `restore-outlasts-schedule-history`. The log is a ring of 256 pages of 1 KiB, or over 8,000 runs of one shard, since settings are in memory. A repetition relies on request IDs, so it runs a surviving task again if that has expired. Storing each task's id would tell them apart, at 80 KB for a run of 10,000.

**Test.** `TestEachOccurrenceRunsOnceThroughFailoversAndRestores`, whose planted fault hides the restores; `TestRunLogKeepsTheLastRunsWithinItsLimit`; `server.TestScheduleRepeatsTheRunsThatTheRecoveryOfAnotherShardHasLost`.

**Cost.** One read of each shard in every round while a schedule exists. A schedule's record grows by up to 1 KiB, and its log takes up to 270 KiB on each replica of shard 0.
