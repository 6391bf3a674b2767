# Cron lost times in the hour that daylight saving time omits

**Found by.** An independent test of clients and connectors.

**How it showed.** `*/15 2 * * *` in Europe/Berlin had one of its four runs on the last Sunday of March.

**Cause.** The search continued from the wall clock of the previous occurrence, which was already 03:00.

**Fix.** It begins at the earliest wall clock that can stand for a later instant, and continues past omitted times, since with a shift of 30 minutes one of those can follow a later time.

**Test.** `TestEachTimeOfAnOmittedHourOccursAnHourLater`, and `TestCronAgreesWithAnExhaustiveSearchAroundChangesOfTheOffset` in nine zones.
