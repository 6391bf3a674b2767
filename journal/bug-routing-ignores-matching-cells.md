# Tasks went to a shard whose matching cells could not run them

**Found by** two independent testers, in five forms. Release 0.4.0 has them all.

**How it showed.** With two shards, tasks were rejected while a cell that could run them was idle:

| Trigger | Rejected |
| --- | --- |
| An array allows one platform of each shard, and one of those is in a long gap, or drained | 12 of 16 |
| The only GPU of one shard is in a gap, or held for an hour, and that of the other is nearly free | 4 of 8 single tasks, also critical ones |
| The GPUs of one shard draw more than the task's power | 3 of 8 groups |
| The only GPU cell of one shard is drained | 4 of 8 groups |
| Only one shard has process mode | 4 of 6 groups |

**Cause.** Routing asked two separate questions: whether a shard has a matching class of cells, and whether the shard as a whole is in contact and has free power. Nothing asked whether the *matching* cells are.
An overflow is final, and the home gave up even a reserved window for it. Two earlier fixes, [of the size](bug-routing-ignores-cell-size.md) and [of a late contact](bug-task-goes-to-shard-with-late-contact.md), had each answered one of the questions.

**Fix.** A class now says when it is in service for each kind of job, and what its cells have free. That replaces the shard's next contact. One function, `isInServiceBy`, decides for tasks, groups and plans whether a shard can run a spec in time.
A task that only some cells may run overflows to a less loaded shard with a vacancy among those. With only one of the two, it overflows only if its home rejects it or calls it unlikely. The same holds for any task if the other shard has idle power but no vacancy, as when its memory is full.

At first a vacancy alone was enough, and one for `min-power` counted. The tester of the fixes showed that a burst of 48 tasks then followed one free GPU to a full shard, which rejected 4, and that a task of 800 W followed a vacancy of 100 W.
A group at first also left a shard whose cell was about to return from a gap, even for one whose cell was held for an hour. It now leaves only if the return is too late. Its choice still ignores how busy the matching cells are (`group-goes-to-busy-shard`): following vacancies would repeat the burst's mistake with whole pipelines, and a restore could no longer make a lost pointer again.

Asking the other shard for a plan before each overflow would be exact. It was not built, since it doubles the planning of every task that waits, just when the shards are overloaded.

**Cost.** A leader walks its cells for the probes, at most ten times a second. Vacancies are up to 0.35 s old, so a burst can still overflow to a device that its first task takes.

**Tests.** `TestTaskWithADeviceOverflowsByTheCellsThatHaveOne` and `TestNewGroupAvoidsAShardWhoseMatchingCellsCannotRunIt`. They use the new fields, so the old code was run only against the testers' scripts, which now pass.
