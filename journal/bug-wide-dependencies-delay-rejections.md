# Tasks with many dependencies were rejected after their deadline

**Found by** an independent test of the planner.

**Symptom.** 1,500 tasks with 10,000 unfinished dependencies each shared a deadline. Their rejections ended 7 s after it, and a publication waited 10 s.

**Cause.** Each producer had a map of its consumers, so a rejection deleted from 10,000 maps, at a cache miss each: 5 ms a task.

**Fix.** A consumer points to its producers, and its removal only increments a counter in each. A producer compacts its list once half of it is removed. 200 rejections with 5,000 edges each took 388 ms of CPU time before, and 27 ms after. Charging the edges to the tick would have let the publication through, but the rejections would still have been late.

**Cost.** None.

**Test.** `planner.TestRejectionOfWideConsumersCostsAFractionOfTheirSubmission`.
