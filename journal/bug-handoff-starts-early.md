# A job that was handed off started before its earliest start

**Found by.** The simulation's gap workload, in 4 of its first 400 seeds.

**How it showed.** A job was dispatched for just after a gap. Its cell degraded, and passed the unstarted job to its partner. At contact the partner started it up to a second before its `earliest_start`.

**Cause.** The adoption of a handoff records the job as started at that moment, so that the partner does not wait for the start that was planned on another cell. Only the submission bounded that time.

**Fix.** `gaps.RecordStart`, through which every such correction goes, is also bounded by the earliest start.

**Test.** `TestAdoptionBeforeTheEarliestStartDoesNotAdvanceTheStartPastIt`, and the rule on early starts in `TestGapWorkload`.
