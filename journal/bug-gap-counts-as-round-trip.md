# A cell that died in a gap was fenced up to 28 s after it

**Found by.** A test under load, whose [cause was not confirmed](flaky-tests.md) then.

**How it showed.** On a ground link of 700 ms, cells were killed in a gap of 12 s. In 3 of 7 runs a fence came 17 to 37 s after the contact, instead of 11 s. An ideal link did not show it in three runs, since a gap rarely catches a heartbeat there.

**Cause.** The end of a gap delivers the heartbeats that it has caught. The leader took their age for round trips, which raised the allowance to as much as 20 s. A dead cell sends no further sample.

**Fix.** A round trip that spans a silence is no sample, unless the previous one did too, as on a link that is slow and not down.

Afterwards 7 of 8 runs took at most 10.5 s. One took 15.3 s. It began its gap 4 s after the agents' start, as did a run of the old build that took 22.5 s with the cell killed before the gap. Neither is explained, and neither recurred once the script waited another 10 s.

Slow cohorts and repairs after gaps, on busy cores, were listed with this lead. They were not repeated. The [collapse of transfers](bug-congestion-discards-results.md) after an outage has the same symptom.

**Test.** `TestAllowanceIgnoresAGapButFollowsRepeatedSilences`.
