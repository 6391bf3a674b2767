# A lease that begins shortly before a window has no time to save

**Found by** an [audit on real processes](audit-of-0.3.0.md), as `short-lease-loses-work`. It is still open.

An overrun with a grace period of over 5 s restarts in any free time of a few seconds, and gets its signal after half of it. If it needs longer to save, it loses that half. It loses nothing that it had saved.

| Attempt | Result |
| --- | --- |
| Its save postpones the window, once it begins (669fc102) | Undone. The job restarted in the time that it had gained, and postponed the window again, until that had no slack left (Save seed 102002736). |
| It restarts only where its whole grace period fits | Undone. A job that responds at once then makes no progress between windows, which two earlier fixes require (`TestOverrunningJobMakesProgressInLessThanItsGracePeriod`). Not running keeps no more work than running and failing to save. |

The [grace period of a move](saves-in-one-place.md) could postpone a window for its power in the same loop. Such an overrun therefore postpones others only for more work than its grace period
(`TestRestartedOverrunPostponesNoWindowForLessWorkThanItsGracePeriod`).

Left to try: record how long the job's last save took, and require that instead of the grace period.
