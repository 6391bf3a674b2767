# Logs had gaps without a notice

Independent tests of the clients found the first three of these. The last was a known issue.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A slow reader got part of stdout, and no stderr | A listed segment had been dropped, and the server discarded the error | It names the segment as dropped, and continues |
| The output was empty while the job's cell was down | The same discarded error | It reads again if the instance has ended, and otherwise sends a `loss` |
| The Python client hid dropped bytes | It ignored `droppedBytes` | It warns |
| A power loss dropped the last lines | A shortened file looks complete | The next agent marks the logs that it finds orphaned, and the server sends a `loss` |

An agent cannot tell for certain whether the page cache outlived its predecessor, and lines in a pipe are lost either way. The last
notice therefore follows every crash, also one that lost nothing.

**Tests.** `TestReaderOfARunningJobIsToldOfEachGap`, `testLogsAfterPowerLoss`, and `test_dropped_bytes_cause_a_warning`.

**Rotation across a move,** found by an independent test of the clients, dropped every line of an earlier instance without a notice, since a reader computes gaps within one epoch. The last segment
of an instance now leaves an empty one at its end. Beyond 256 segments, the notice counts only the latest instances. The test is `TestRotationMarksTheLinesOfAnEarlierInstanceAsAGap`.
