# The time to prepare a job exceeded the energy quota

**Found by.** The developer who fixed [the padding](bug-padding-exceeds-energy-quota.md).

**How it showed.** Under a quota of 1 kJ, a task of 1 kJ with 1 GiB of state held 11.7 kJ.

**Cause.** Admission compared only a task's work with the free quota. Its reservation also has time to restore its state, to stage its inputs and to handle its stop signal.

**Attempt.** A task waited for the energy of its restoration and its stop signal too, up to the total. Its first reservation was then trimmed to that and what was free besides.
The tests passed, and an independent tester showed two regressions on real processes:

- A long stop reserve made a task ask for the whole quota. One that fitted was rejected, or, if critical, suspended all of its tenant's other jobs.
- The trimming freed a window's staging time. Another tenant reserved it, the start took it back, and that tenant's task was rejected.

Both are worse than the bug, so the attempt was undone, and **the issue stays open**. A next attempt should trim nothing, charge only the required part of a stop reserve, and compare staging time with the free quota cell by cell.

**A second attempt** trims nothing, and was kept. A task waits for the energy to create or restore its state, unless that and its work exceed the total. The rest has no fix that keeps today's tasks running:

| Part | Why a task does not wait for it |
| --- | --- |
| The required part of a stop reserve | Up to 15 s at full power can again be nearly the whole quota, behind a job of 1 W. Without the reserve, the job can lose its work, which ranks above a quota. |
| Staging | It depends on the cell, while a shard asks for its share before it has chosen one. A share that covers only the work would never start the task. |
| Any preparation that exceeds the total | The task would be rejected, or trimmed as in the first attempt. Earlier releases ran it. |

**Test.** `TestTaskWaitsForTheEnergyToPrepareItsJob`. `TestTimeToPrepareAJobStaysWithinTheEnergyQuota` is expected to fail.
