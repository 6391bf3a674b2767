# A full disk deleted saved log lines, and hid the lost ones

An independent test of the whole system filled a cell's disk for 8 s. All 2,000 checkpointed lines of a job were gone. If
a job printed nothing afterwards, no notice named the lines that had not been stored.

**Cause.** Each failed write began another empty segment, and 256 of those displaced the segments with data. A gap showed only in the offset of later data.

**Fix.** The writer renames its one empty segment to the present offset, and the server reports the gap before an empty segment too.

**Test.** `TestFailedWritesKeepEarlierLinesAndMarkTheirGap`.
