# A resumed watch showed old revisions with a later spec

**Found by** independent tests of the core, of client histories and, for the regression, of upgrades.

**Symptom.** For a spec of over 1 KiB, revision 2 had the deadline and priority of revision 3.

**Cause.** The store has one row for such a spec, and an update overwrote it.

**Fix.** Each amendment gets a row with the values that it replaced. A record takes the first such row after its revision, and otherwise the spec as it is stored.

The first attempt stored the new values, and took the original ones where it found no row. A store of the previous release has no rows, so an upgrade undid its updates.
The second left the revisions of that release with the later values, which a further test of upgrades found. Such a store now gets its rows from the change feed, which has each changed spec.
If the feed has discarded the replaced values, a watch of the revisions in between gets `out_of_range`.

**Cost.** One small row for each update of such a task. One scan of the feed at the upgrade.

**Tests.** `store.TestUpgradeGivesNoRevisionALaterSpec`, `store.TestFeedHasTheLargeSpecOfEachRevisionAsItWasAmended` and `store.TestAmendedSpecWithoutAmendmentRowsKeepsItsValues`.
