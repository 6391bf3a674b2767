# A resumed watch showed old revisions with a later spec

**Found by** independent tests of the core, of client histories and, for the regression, of upgrades.

**Symptom.** For a spec of over 1 KiB, revision 2 had the deadline and priority of revision 3.

**Cause.** The store has one row for such a spec, and an update overwrote it.

**Fix.** Each amendment gets a row with the values that it replaced. A record takes the first such row after its revision, and otherwise the spec as it is stored.

The first attempt stored the new values, and took the original ones where it found no row. A store of the previous release has no rows, so an upgrade undid its updates.

**Cost.** One small row for each update of such a task. Revisions that the previous release has stored still get the later values.

**Tests.** `store.TestFeedHasTheLargeSpecOfEachRevisionAsItWasAmended` and `store.TestAmendedSpecWithoutAmendmentRowsKeepsItsValues`.
