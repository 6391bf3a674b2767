# A report counted other platforms' gaps in a cut's acknowledgement

**Found by** a developer, in the mission on 640 cells: "commit acknowledged in 419019.5 ms and watched in 40.9 ms".

**Cause.** `acknowledged_ms` took the latest of all publications that were pending at the cut, also those of platforms that were out of contact.

**Fix.** It ignores a publication that waited in a gap of other cells. `TestLimitStepsMeasureCommitMeterAndFill` has one.
