# Telemetry without a backplane rate stopped all transfers

**Found by.** An independent test of the clients and connectors.

**How it showed.** With `backplaneBitsPerSecond` omitted from the adapter's file, as the manual allows, cells stayed ready but received nothing: no result was acknowledged, and a degraded cell kept its job. With `transferHeatWatts` omitted, cells received 37 W of heat with 10 W free.

**Cause.** The servers keep the previous values, but the adapter passed the zeros to its agents, which took them literally.

**Fix.** The adapter keeps both, as it keeps the safety share. An agent takes an omitted rate as the 10 Gb/s with which the servers plan, whatever its adapter.

**Test.** `TestOmittedRateAndHeatKeepTheirValuesAcrossARestart` and `TestCellReceivesAlthoughItsReadingOmitsTheBackplaneRate`.
