# Failures in a wide pipeline starved every later pipeline's stages

**Found by.** An independent test of limits.

**How it showed.** While 3,000 of the 10,000 dependencies of 300 `min-succeeded` stages failed, another tenant's second stage was rejected 26 s after its only dependency had succeeded.

**Cause.** Each failure queued a review of every consumer, each review read all of that consumer's edges, and the lowest ID went first.

**Fix.** A consumer counts its failed producers, as it counts the unfinished ones, and is reviewed only when they exceed its tolerance. A requeue's check uses the same count.

**Test.** `TestFailuresInAWidePipelineStarveNoLaterStage`.

**Cost.** 16 bytes for each blocked task.
