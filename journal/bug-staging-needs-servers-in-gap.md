# A dispatched job never started if its gap began during its staging

**Found by** an independent tester. Release 0.4.0 has it too.

**How it showed.** A directory of 40 MB was still crossing the backplane when the ground link's gap began. The job's window was 10 s later, but it never started, and was rejected. The same bytes as a plain file succeeded.
A plain file had the same fate if its first fetch failed, as in a crosslink gap that ended within the ground link's.

**Cause.** Each pass over the inputs asked the servers where they are, and an archive takes two passes. The agent kept the answers, but used them only for an instance that continues on board.

**Fix.** A staging keeps the answers. It asks again only after a failed fetch, and uses the old answer if no server responds within 5 s.
Using the agent's stored answers instead would also cover a reset before the start. That was not done, because those include the uncommitted results of producers, which a reset can replace.

**Test.** `TestStagingContinuesAfterAGapBegins`, which fails without the fix. The tester's two scripts pass.
