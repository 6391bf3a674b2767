# On a distant link, one refused entry blocked every publication

**Found by.** An independent test of the clients and connectors.

**How it showed.** At a round trip of 700 ms, an entry without a platform kept the adapter from publishing a cut of 16 other cells, for good.

**Cause.** It bisected the request with sequential calls under one timeout of 3 s, and began again after each timeout.

**Fix.** Each call has its own timeout, and both halves go at once. A cut of 16 cells beside a refused entry takes five round trips.

**Test.** `TestRefusedEntryDelaysNoOtherCellBeyondFiveSecondsOnADistantLink`. The test of the bisection now ignores the order of the halves.
