# A gap used up the wait for a result on a faulty disk

**Found by.** A lead of an independent test of link and disk faults, confirmed in the planner's tests.

**How it showed.** A cell with a result was fenced for its disk, which recovered in a gap of over 5 minutes. At the contact the task was rejected.

**Cause.** `mayReturnResult` counted its 5 minutes from the fence. The `ContactReport` precedes the `DiskReport`, and a visit of the cell between them ended the wait.

**Fix.** The wait lasts at least until the cell has had the time to report in this contact, and under this leader, as in [the quarantine](bug-gap-prolongs-disk-fault.md).

**Test.** `TestResultOnAFaultyDiskIsAwaitedUntilItsCellCanReportARecovery`. Its first version passed without the fix, because nothing made the planner visit the cell in that second.
