# A restore committed a stage without its producer

**Found by.** An independent test of the operator's procedures.

**How it showed.** Two stages had finished on board. After a restore the second had succeeded, although the first was cancelled, or ran again and committed another output.

**Cause.** The restore took any result of a blocked stage as proof that its dependencies had succeeded. That has been untrue since stages start on board.

**Fix.** The stage's versions [name the results](version-ancestry.md) that it has read. The restore adopts in numeric order of IDs, and takes such a version only
once its producers have succeeded with those results, or if it has a second copy and nothing contradicts it.

**Test.** `TestRestoreAdoptsAStageOnlyBehindTheResultThatItHasRead`.
