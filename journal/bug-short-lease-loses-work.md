# A lease that begins shortly before a window has no time to save

**Found by** an [audit on real processes](audit-of-0.3.0.md), as `short-lease-loses-work`.

An overrun with a grace period of over 5 s restarts in any free time of a few seconds, and gets its signal after half of it. If it needs longer to save, it loses that half. It loses nothing that it had saved.

| Attempt | Result |
| --- | --- |
| Its save postpones the window, once it begins (669fc102) | Undone. The job restarted in the time that it had gained, and postponed the window again, until that had no slack left (Save seed 102002736). |
| It restarts only where its whole grace period fits | Undone. A job that responds at once then makes no progress between windows, which two earlier fixes require (`TestOverrunningJobMakesProgressInLessThanItsGracePeriod`). Not running keeps no more work than running and failing to save. |

The [grace period of a move](saves-in-one-place.md) could postpone a window for its power in the same loop. Such an overrun therefore postpones others only for more work than its grace period
(`TestRestartedOverrunPostponesNoWindowForLessWorkThanItsGracePeriod`).

**Fix.** Two rules, of which each needs the other:

- The window is postponed only when it is due and the job is still saving ([the rule for every window](bug-contention-loses-save.md)). A job that responds at once therefore delays nothing.
- The ledger records how long the last save of an overrun took, and the job restarts only where that fits. A slow job therefore does not restart in the time that it has gained, which was the loop of the first attempt.

A window without slack still ends the save, as any urgent task may.

**Test.** `TestRestartedOverrunGetsItsGracePeriodBeforeAWindow` and `TestOverrunRestartsOnlyWhereItsLastSaveWouldFit`.

**Cost.** One more field in the task's record. An overrun that saves slowly no longer uses gaps that are shorter than its save, in which it might have finished.
