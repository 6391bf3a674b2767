# One bad sensor value hid the cuts of all cells

**Found by** an independent test of the connectors. In the example adapter, a limit of -0.5 W or a NaN for one cell left 1,200 W reserved on another that was cut to 600 W.

| Cause | Fix |
| --- | --- |
| The adapter dropped a whole request after `invalid_argument`. | It gives a cell with an impossible value limits of zero, and bisects a request that is still refused. |
| It kept confirming the previous version while the file was unreadable. | After 1 s it publishes and senses limits of zero for every cell. |
| The agent subtracted the safety share from a converted NaN, which wrapped to no limit. | A negative limit or share leaves jobs nothing. |

The same test found that a publisher which restarted its sequence within one incarnation could not take over its own expired cell. `bindPublication` now hands over whenever the publication would be dropped.

**Tests.** `TestBadValueHidesNoCut` and `TestRefusedEntryDoesNotWithholdTheOthers` in `examples/adapter`, `TestInvalidReadingLeavesJobsNothing` in `agent`, and the case `restarted sequence` of `TestCellIsBoundToItsPublisherUntilItsTelemetryExpires` in `planner`.

**An omitted cell,** found by an independent test of the connectors, sensed 0 W while its last publication still held, so tasks were accepted there and never ran. A repeated entry, or one without
its platform, was likewise sensed but not published. The adapter now completes each version once, for both uses. The test is `TestOmittedOrRepeatedCellIsPublishedAsStopped`.
A test of that fix found that publishing the cell for ever locks out its next publisher, so that ends with the servers' first answer (`TestOmittedCellIsPublishedUntilTheServersHaveAnswered`).
A restart needed [another fix](bug-adapter-forgets-omitted-cell.md).
