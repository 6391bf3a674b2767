# An hourly cron expression omitted a day without a midnight

**Found by.** Independent tests of connectors and of compatibility.

**How it showed.** `0 * * * FRI` in Africa/Cairo lost the whole day on which daylight saving time began.

**Cause.** The library steps from midnight to midnight, and passes a day that lacks one.

**Fix.** It gets only fixed offsets, one period of the zone at a time.

**Test.** `TestHourlyExpressionOccursOnADayWithoutMidnight`, `TestCronAgreesWithAnExhaustiveSearchAroundChangesOfTheOffset`.
