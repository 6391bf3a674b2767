# A cell was "safe to switch off" with the only copy of an ingested file

**Found by.** Independent tests of gaps and of the operator's tools.

**How it showed.** `artifact ingest` had returned, and the file waited on its cell for a slow link or for quota. `cell drain --wait` returned at once, the cell was retired, and the file was lost.

**Cause.** The ledger knew nothing of the spool, so a drain counted only jobs and copies.

**Fix.** The agent reports the number of staged files, and whether it had seen the drain before it counted them. Each drain command voids that mark. A cell is safe only with a count of zero
that follows its drain, or if it is lost without a known file. A count alone would miss a file that was ingested in a gap, or just before the command.

Retirement refuses a cell with known files, and one that was drained in a planned gap. `--discard-staged-files` overrides that, since a destroyed cell can never report again.
The first version refused every cell without the mark. An existing test showed that this blocks an operator who stops a platform's agents right after its drain, for the 5 hours of the platform timeout.

**Cost.** A drain takes up to a second longer, and in a gap it waits for contact. A cell with a stream of ingests commits two more records in 10 s.

**What remains.** Nothing stops a payload from ingesting after the cell was found safe. The flag then falls within a second, if the cell is in contact.

**Test.** `TestDrainAndRetirementWaitForAStagedFile`.
