# A fence rejected a finished stage whose producer had time to run again

**Found by.** An independent test of [the rule for fences](dispatch-reports.md#a-fence-ends-the-right-to-commit-not-the-work).

**How it showed.** A short producer and a longer stage finished in a gap, and their cell was being reset at contact. The stage was rejected at the fence, and the producer committed its first result
seconds later. With an earlier deadline both succeeded.

**Cause.** A stage collects its result only behind producers that collect theirs. Each task decided that by its own deadline, so the producer became pending, which recalled the stage.

**Fix.** `Monitor.CollectFromProducers` gives a collecting instance to each producer of a collecting stage, directly or through other stages. It lasts until `FencedInstance.wait_until`, before which
the producer would not have restarted anyway. Waiting for the stage's full 5 minutes was not chosen: after a real death, it would cost the producer its deadline too.

**What remains.** The stage is still rejected once that wait ends, or if the producer has none, as after a loss in contact. A stage that has the time to run again does so.

**Tests.** `TestStageCollectsItsResultBehindProducersThatCouldRunAgain` and `TestProducerCollectsForItsStageOnlyUntilItWouldRestart`.
