# The example adapter never published an entry without a forecast to repeat

**Found by** an independent test of the clients, from reading.

**How it showed.** With `repeatsForecast` on the file's first entry, or beside a forecast, the servers refused that cell's entry in every version. The cell sensed its cuts, but its reservations kept the old limit (P2).

**Cause.** The adapter checks each entry as the servers do, and publishes an invalid one with limits of zero. The field was added later than that check.
Entries that repeated the first got an empty forecast, which hid whatever cut the writer had meant.

**Fix.** An entry that still has the field after the expansion is invalid, and so is each one that repeats it. The other refusals of `ToPublications` were compared with the adapter's check: a time outside the years 1 to 9999 does not parse,
and a request with too many repeated steps is split.

**Test.** `TestCellWithoutAForecastToRepeatIsPublishedAsStopped`, which passes the adapter's version to the servers' own validation.
