# A cell without heat blocked the commits of healthy cells

**Found by.** An independent test of the example adapter.

**How it showed.** With three cells, or two platforms, a heat limit at the safety share on one platform stopped every checkpoint call and upload on the others.

**Cause.** The planner designated no such cell, but the ledger still required its copy.

**Fix.** The cell receives with the 1 W that its overhead reserves for that, which its port enforces anyway. The planner designates and keeps it only if the
other cells cannot give the required copies.

**Options.** Not counting the cell would acknowledge versions with two copies, or on one platform, during an ordinary cut. That was rejected.

**Cost.** Such a copy gets 80% of the rate that 1 W allows: 6.7 MB/s on a link of 10 Gbit/s and 150 W, and 67 kB/s at 100 Mbit/s.

**Test.** `TestCellWithoutHeatIsAHolderIfNoOtherGivesTheRequiredCopies` and `TestCellWithoutHeatStoresTheThirdCopyOfThreeCells`.
