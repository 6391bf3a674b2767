# A job that lost an overrun preempted nothing on other cells

**Found by** an independent test of overruns.

**Symptom.** The job was rejected although it could postpone a batch job on another cell.

**Cause.** After the veto of its best placement, it [searched only free load](bug-marked-job-tries-no-other-cell.md).

**Fix.** `nominateOtherPreemption` postpones jobs outside the vetoed cells. Evicting them for a critical job [failed, and was undone](bug-last-window-eviction-is-futile.md).
It runs only in the last 2.5 s before the job expires, since an earlier preemption [can repeat](open-issues-overruns.md).

**Cost.** Up to 32 searches for victims at each of those retries. The job then has its duration, and little time to overrun.

**Test.** `TestJobThatLostItsOverrunPreemptsOnAnotherCell`.
