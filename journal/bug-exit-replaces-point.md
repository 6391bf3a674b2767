# A failure out of contact discarded the job's confirmed points

**Found by.** Independent tests of gaps, of the core and of cells, in four variants.

**How it showed.** A job confirmed five steps with `umbra job checkpoint --local` in a gap, and then failed, lost its sandbox, or reached a time limit
that its tenant had raised meanwhile. Its next instance started in an empty directory, although the point was intact on the cell's disk.

**Cause.** A task had one record in `exits.log`, which was either a point or an exit, and seven places wrote or deleted it. The exit replaced the point on the
disk, and dropped the commit that was its only carrier in memory. The planner ignores the result of an attempt that it retries.

**Fix.** `saveJobRecord` is the only writer, and derives the record from the job's point, exit and claim. An exit other than a success carries the point
(`ExitReport.last_point`), and the planner records that before it decides the retry. A registration lists it too, since the exit waits for the copies of its result.
Two siblings came out of reading:

- A registration's point was refused if the cell had missed the last acknowledgement, because it then listed a committed output again. Both paths now trim those.
- A rewrite of `exits.log` omitted records younger than 100 ms, and with them the task's earlier point. It now writes all.

**Options.** A separate report before the exit needs another state in the agent, and an answer to its refusal. In the exit it is one command, in the right order by construction.
A second meaning of `point` would need a new version of `exits.log`, because its presence marks a record without an exit. A new field leaves every earlier log valid.

**Cost.** One more transaction for a failure with an unreported point.

**Tests.** `TestExitOutOfContactKeepsTheLastPoint`, `TestFailureUnderAClaimKeepsItsPointThroughARestart`, `TestRevokedTimeoutOfAnEarlierProcessKeepsItsPoint`,
`TestNextInstanceResumesFromThePointThatItsCellReports` and `TestRewriteOfExitLogKeepsATaskWhoseRecordIsRecent`.
