# Any refusal let a cell unpack without a reservation

**Found by** reading the code; it was not shown on real processes. An instance whose `UnpackingReport` was refused, for example because it was fenced, could write unreserved data.

**Cause.** The agent took every refusal for that of a shard that is being upgraded.

**Fix.** Only `UNKNOWN_COMMAND` counts, and `WRONG_STATE`, which 0.1.0 returns instead. After any other the instance waits, and repeats the report after 10 s.

**Test.** `TestInstanceUnpacksWithoutAReservationOnlyUnderAnEarlierRelease`.
