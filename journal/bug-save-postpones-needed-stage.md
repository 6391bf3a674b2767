# A save postponed a stage beyond the need of its consumer

**Found by** a tester who read the changes to saves.

**How it showed.** A stage that was needed after 28 s had its window moved to 46 s for the grace period of an overrun, so its consumer could no longer finish.

**Cause.** The repair that postpones reservations for a save measured their slack against the deadline alone.

**Fix.** It measures it against the earlier of the deadline and "Needed by", like every other postponement.

**Test.** `TestSavePostponesNoStageBeyondTheNeedOfItsConsumer`.

**Cost.** Such a stage gives a save only a part of its time, like any task with little slack.
