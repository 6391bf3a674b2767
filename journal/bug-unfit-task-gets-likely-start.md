# A task that outlasted every period of sunlight got a likely start

**Found by.** A tester who followed the manual as a tenant.

**How it showed.** A job of 1,500 W and two hours with `forbid_suspension` was expected to start in the next sunlight, although every orbit has an eclipse that leaves 1,100 W.

**Cause.** The check of the cells' forecasts asked only whether some step allows the task's power.

**Fix.** It asks whether an empty cell could do the task's work by its deadline, without a break for `forbid_suspension`. That also covers a job that may be suspended, but outlasts the sum of the rises. The task still waits, because a limit may rise.

**Cost.** An estimate with `forbid_suspension` reads the forecast of at least one cell, and of up to 64 if none fits.

**Test.** `TestTaskThatOutlastsEveryRiseIsUnlikely`.
