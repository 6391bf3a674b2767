# A clock error that recurred was followed at once

**Found by.** An independent test of [clock errors](bug-majority-clock-error.md).

**How it showed.** All clocks were an hour ahead, and were corrected. When the servers' clocks were an hour ahead again for 8 s, a task with 50 minutes left was rejected.

**Cause.** A return to the time before the last step counts as its correction, so it is neither delayed nor recorded. After a correction, that time was the wrong one.

**Fix.** A replica forgets the time that it leaves if the step is such a return, or a step back from a time that most cells had contradicted. The next step then has the usual delay, witnesses and record.

**Cost.** Where most cells' clocks are wrong, the correction of a followed step back also has that delay.

**Limit.** If servers and cells all start in one wrong time, its correction looks like an error, and its first recurrence like the correction. Treating it as an error would hold rejections past true deadlines after every error backward.
`TestReturnToAnErrorThatAllClocksStartedWithIsReported` is the expected failure.

**Tests.** `TestClockErrorThatRecursAfterItsCorrectionIsDelayedAndReported` and `TestReturnToATimeThatWitnessesContradictedIsDelayed`.
