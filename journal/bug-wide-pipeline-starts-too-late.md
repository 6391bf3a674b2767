# A wide pipeline postponed jobs too late for its rounds

**Found by** a developer's [sweep of random pipelines](sweeps-of-gaps.md#pipelines-of-random-shapes). On real processes, eight tiles and their mosaic were rejected on three cells that were full of jobs with a day of slack.

**Cause.** A stage postponed jobs only once it was urgent by "Needed by", which allows for one round of each level.

**Fix.** Counting the rounds would need the packing of every competing pipeline on cells, and any error would again reject one. Instead a stage takes the power of jobs with ample slack as soon as it is ready, as [an unlikely task does](bug-urgent-task-waits-behind-slack.md).
That left 20 failures in 400 sets. In the one that was traced, an urgent stage had postponed another behind the long jobs, so a suspended dependency now takes that power too.

The planner alone ran 100 sets for each row and each deadline, which was 1.3 or 1.7 times the end of a greedy schedule. The seeds after the fix are new ones.

| Beside | Sets with an unfinished pipeline, at 1.3 and 1.7 | After the fix |
| --- | --- | --- |
| Nothing | 0, 0 | 0, 0 |
| 40 jobs of 5 s for each cell | 1, 0 | 2, 0 |
| Jobs of 2 minutes that fill every cell | 69, 41 | 0, 0 |
| The same, with a long backlog | 100, 99 | 1, 0 |
| Another tenant's backlog, of 10 minutes each | 78, 50 | 1, 0 |
| A backlog of an hour each | 100, 100 | 1, 0 |

In two of the remaining sets, which were traced, admission rejected the third of three pipelines whole, because the other two had kept it waiting for half of its slack.

**Tests.** `TestWidePipelinePostponesJobsWithSlackInTimeForAllOfItsRounds`, `TestPipelinesOfWideLevelsFinishInABacklogWithSlack` and `TestPostponedProducerResumesBeforeJobsWithAmpleSlack`.
