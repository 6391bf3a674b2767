# Pipelines that fit after a gap were rejected during it

**Found by** a tester, on real processes.

**How it showed.** On an idle fleet that was out of contact for 26 s more, one of three pipelines of 20 s with a deadline of 60 s got `PIPELINE_DOES_NOT_FIT` before the contact.

**Cause.** A pipeline is rejected if it has not begun by its latest start while others wait. That time counted from its submission, so the wait for a contact passed for a wait for capacity.

**Fix.** A first stage is ready no earlier than the first contact of a platform that it allows. Its slack and its latest start count from then.

**Tests.** `planner.TestPipelinesThatFitAfterAGapWaitForTheContact`.

**Cost.** A pipeline that loses the competition after the contact learns of that later.
