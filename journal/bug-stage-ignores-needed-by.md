# A stage was postponed past the time at which its consumers needed it

**Found by** an independent test of pipelines on real processes.

**Symptom.** A cut, an urgent task or another task of the same array postponed a running dependency up to the pipeline's shared deadline, and its consumer was rejected.
After one short job of the tenant, a consumer of 30 s was predicted at 0 s, so its dependency was needed only 6 s before the deadline. A stage that was planned again for less than its declaration did not list that.

**Cause.** `NeededBy` ordered only waiting tasks; postponement and the order of borrowers read the deadline. `NeededBy` itself followed any prediction, also one from unrelated jobs.
`SHORTER_DURATION` was listed only if the declaration had missed the deadline at the submission.

**Fix.** `ledger.GetTargetLead` is the one time by which rank, urgency, postponement and the order of borrowers go. Only a critical task, or a cut that would otherwise drop the job, takes it.
A consumer counts with its planned duration unless similar jobs justify less. Every shortened plan lists the change.

**Cost.** An urgent task that could start only by postponing a dependency past that time is now rejected. [The goodput](mission-at-full-size-goodput.md) rose.

**Tests.** `planner.TestCutPostponesNoProducerPastNeededBy`, `TestUnrelatedShortJobDelaysNoProducer` and `TestStageThatIsShortenedLateListsTheChange`, which were expected failures. The three scripts of the finder pass.
