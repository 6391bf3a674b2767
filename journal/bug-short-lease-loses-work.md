# A lease that began shortly before a window had no time to save

**Found by** an [audit on real processes](audit-of-0.3.0.md), as `short-lease-loses-work`.

**Symptom.** An overrun restarted less than its grace period before a window, and lost the seconds that it ran.

**Cause.** A restarted overrun postponed no window, since it may exit first, and two overruns had displaced each other that way. So its signal came with half of that short lease left.

**Fix.** Its save postpones the window like any other, but only once it begins. Not starting the job was the other option. That saves nothing, and idles the cell although most jobs respond at once.

**Cost.** The window can begin up to one save time later.

**Test.** `TestWindowWaitsForTheGracePeriodOfALeaseThatHasJustStarted`.
