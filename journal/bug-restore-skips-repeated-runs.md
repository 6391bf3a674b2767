# With `--overlap skip`, a restore repeated only the first lost run

**Found by.** An independent test of clients and connectors.

**How it showed.** Of five runs that had succeeded since the backup, four counted as skipped after the restore. An outage dropped its occurrences likewise, against `--catch-up all`.

**Cause.** The overlap was tested when an occurrence was taken, not at the time at which it had passed. Overdue occurrences are taken back to back, so each met its predecessor.

**Fix.** Occurrences that have passed when an idle schedule starts a run, or before a restore, are a backlog. Those wait for each other, and those that pass meanwhile are dropped.

Never dropping an occurrence that precedes its predecessor's start was rejected: one late run would turn `skip` into `wait` for good. So was shifting the runs' measured durations back to their occurrences, since a repeated run can be slower than its original, as when it waits for the restore's end.

**Test.** `TestRestoreRepeatsRunsThatHadNoOverlap`, `TestSkipDropsOnlyTheOccurrencesThatPassDuringARun`.

**Cost.** The ledger cannot know which lost occurrences were skipped, so it runs those too. A schedule whose runs outlast many intervals takes that many times the lost period to catch up, unless it has `--catch-up latest`.
