# A step of the wall clock prolonged a sleep in process mode

**Found** by a review of the known issues. A sleep lasted longer by as much as the clock was set back.

**Cause.** The C library sleeps on `CLOCK_REALTIME`. Linux measures such a relative sleep on the monotonic clock, and the engine did not.

**Fix.** `03-monotonic-sleep.patch`, at no cost.

**Test.** `TestSleepInTheEngineIgnoresAStepOfTheWallClock` changes the times in an image, so it needs no step of the host's clock.
