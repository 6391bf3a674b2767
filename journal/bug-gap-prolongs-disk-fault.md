# A disk that recovered in a gap cost its jobs at the next contact

**Found by.** An independent test of gaps.

**How it showed.** A cell's syncs stalled for the 6 s before a gap. At the contact the leader fenced it, and discarded the five points that its job had confirmed since.

**Cause.** The gap counted toward the 30 s that a faulty disk gets, and the first check after the contact preceded the cell's report of its recovery.

**Fix.** The leader acts on a disk fault only once the cell has been connected, under this leader, for 3 s plus its link's allowance. A disk that is still faulty is therefore fenced that much later.

**Test.** `TestCellMayReportItsRecoveredDiskAfterAGap`.
