# An ingest never completed after its origin had been away

**Found by.** An independent test of the fixes, on real processes, in 2 of 8 runs with link faults and restarts.

**How it showed.** With every link and cell back, the agent repeated an ingest each second, and the file stayed in the spool.

**Cause,** read in the source. An origin that is designated again was sorted behind its neighbor. A server reads the upload from the first replica, which had nothing.

**Fix.** The active origin of an incomplete artifact is sorted first.

**Test.** `TestOriginThatIsDesignatedAgainComesFirst`.
