# An earlier release finished a restore without the listed versions

**Found by** an independent test of restore.

**How it showed.** A backup of an earlier release was restored on mixed servers. A server of this release took the inventories, then one of the earlier release led, and ran `finish`.
A task that had succeeded since the backup lost its outputs, and ran again.

**Cause.** Versions wait in settings for the last inventory, and outcomes also for version 3. An earlier release ignores those settings, and saw every cell's inventory as received.

**Fix.** Without version 3, the record of a cell that lists an unadopted version stays `INVENTORY_DUE`, and a setting tells this release that its inventory is complete.
A leader of an earlier release waits for the cell's repetition, and adopts the versions by its own rules.

**Cost.** Such a cell repeats its inventory every 5 s until `finish`. The earlier release's `finish --force` does not wait for it, as for any cell without an inventory.

**Test.** `TestInventoryWithAnUnadoptedVersionStaysDueWithoutVersion3`.
