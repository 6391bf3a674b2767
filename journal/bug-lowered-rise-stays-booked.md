# Reservations used a forecast rise before anyone had observed it

**Found by** a scenario run with a ramp at the end of an eclipse. [A first attempt](open-issues-security.md#attempts-that-failed) was not kept.

**How it showed.** A forecast rise from 400 W to 2,000 W reached only 800 W, which was published 1.5 s later. Until then, 1,200 W were reserved. That breaks P2, although the cell enforced its limit.

**Cause.** The ledger booked a rise from its forecast start, and withdrew it only 2 s later. Nothing in it can know of a change since the last publication, so any wrong rise broke the promise for up to that time.

**Fix.** `ComputeCustomerLimits`, from which every budget derives, lets whatever exceeds the observation begin 2.2 s late. The withdrawal at 2 s then precedes the first use, and an observation frees the power at once.

| Option | Result |
| --- | --- |
| Delay the rises in the cell's stored limits, like the first attempt | Not built. Four rules compare a publication with the previous forecast, and would need a second copy of it. |
| Delay them in the derived limits | Chosen. The stored forecast, the API and those rules stay as they are. |
| A delay of 0.3 s that grows while no observation arrives | Not built. A leader that is behind with its publications would shed every cell at each sunrise, and so fall further behind. |

A flag in the telemetry enables the delay with the cell's next publication, so the reservations of an earlier release still fit when its data is opened.
A publication that was in transit during the rise keeps the rise's start. It would otherwise move the booked rise, and shed the cell.
An election can still postpone the withdrawal by 2 s, which P2 allows after a lost quorum.

**Test.** `TestReservationsFitARiseThatARampHasJustLowered`, `TestForecastRiseBindsOnlyIfItIsObservedInTime` and `ledger.TestOnlyUnobservedRisesAreBookedLate`.
Eleven tests and one transcript had jobs run on a rise that nobody published. They now publish it, or expect the later start. One required a single decision for a job that spans an eclipse; it now requires exactly two, since the observation advances its resumption.

**Cost.** A window behind an eclipse is announced 2.2 s later, and a task that needs those seconds gets none. A job that waits for a rise is revised once more when it is observed. A platform that is out of contact at the rise uses those seconds only as spare power.

| Evaluator, seeds from 112001 | Goodput before | After | Transactions a task |
| --- | --- | --- | --- |
| `wave` on 8 platforms, 9 seeds, with a delay of 2.1 s | 0.948 to 0.971, mean 0.960 | 0.951 to 0.971, mean 0.959 | 1.5 to 1.9% more in the three that were compared |
| `contacts` on 4 platforms, the same delay | 0.823 | 0.823 | The same |
| `day`, 6 hours of one platform | 0.935 | 0.940 | 0.6% more |
