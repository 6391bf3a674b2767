# A salvaged copy was never released

**Found by.** The simulation (restore seed 12003866).

**How it showed.** A cell kept a version after the ledger had released its replica.

**Cause.** The cell had once deleted all of the object but its logs. A restore made it a replica again, and it salvaged the version. Unlike every other fetch, that did not record that more than logs was stored.

**Fix.** It does.

**Test.** `TestCellWithOnlyLogsReleasesWhatItHasSalvaged`.
