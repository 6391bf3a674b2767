# Sweeps of the workloads with a restore

The aim is 20,000 new seeds of each workload without a lost result or a broken chain. **It was missed:** 8,000 of each ran at 3e08a392, from seed 92000000, and 11 restore seeds failed.
None of those eleven lost an acknowledged version or broke a chain. For comparison, 3,815 restore seeds at 55d6251e, from 81000000, had 20 failures, and 91 further losses that the checker only counted.

| Workload | Seeds | Cause |
| --- | --- | --- |
| Restore | 92000952, 92002429 | By their messages, a failure from before a rollback prevails over the success after it: `restore-discards-unreplicated-work` |
| Restore | 92000787, 92003936, 92004607, 92007930 | A disk was rolled back after its inventory: `restore-misses-rolled-back-work` |
| Restore | 92002632, 92003483 | A task without data ran again: `restore-forgets-later-work` |
| Restore | 92000087 | A stage was rejected, since its producer was cancelled during the restore. That is right, but the checker lacks the stage's lost dispatch |
| Restore | 92003140 | A stage resumed without a dependency whose failure it had tolerated, as documented. The checker does not see that failure. Seed 91002414 was traced for this |
| Restore | 92004868 | A stage's result was lost after [an update of its deadline](bug-restore-rejects-finished-stage.md). Fixed afterwards |
| Contention | 92004845 | A cancelled task lost its acknowledged checkpoint, which had one copy and no output, since the restore made it a point. Fixed afterwards (`TestRestoreKeepsTheOnlyCopyOfACancelledTasksCheckpoint`) |
| Contention | 92006198 | A preemption for a window that already had its power. Not traced |
| Contention | 92000430, 92003144, 92005628, 92006728 | The rule on save time: `contention-loses-save` |
| Save | 92000025, 92000416, 92001062, 92001063, 92001068, 92001249, 92001273, 92001848, 92002209, 92002599, 92003749, 92003765, 92004238, 92004253, 92004650, 92004725, 92004974, 92005175, 92005299, 92005340, 92005664, 92005886, 92005984, 92006041, 92006074, 92006432, 92006891, 92007035, 92007138, 92007184, 92007409 | The same |
| Save | 92001898, 92001936, 92003611, 92004692, 92007555 | The rule on power waits: `move-skips-power-wait` |

That is 36 of 8,000 save seeds, against 7 of 4,000 other seeds at 55d6251e. The seeds explain the difference: of the first 4,000 of these, 14 fail at 55d6251e, 14 at 83129770 and 15 at 1fc6a54d.

**Failures of earlier commits that these seeds did not show.**

- About one restore seed in 3,000 rolls back every disk with an acknowledged version, as 81000117, 81000183, 85003542, 90000071 and 90006807 did. No restore can return that version. The rule still fails, and now names the disks that have it.
- Restore seeds 82005143 and 90002413 lost the point of a stage: `restore-discards-stage-point`.
- In contention seed 91002916, which has no restore, the ledger refuses a transaction of the planner, also at 3e08a392. At af1629ec, contention seed 91001503 broke the rule on renewed windows, and save seed 91000005 that on rank. None was traced.

## With evidence for restored successes

At ab2970b5, 1,200 pipeline seeds from 103000000 passed, and 4 of 1,200 restore seeds failed, none on the new rules.

| Seed | Cause |
| --- | --- |
| 103000077 | Two rollbacks of one cell overlap. Its registration did not list the result, which the cell offered 1 ms after the rejection. [Fixed afterwards](bug-late-registration-rejects-result.md) |
| 103000151 | A failure from before a rollback prevails over the success after it: `restore-discards-unreplicated-work` |
| 103000707 | A disk was rolled back after its inventory: `restore-misses-rolled-back-work` |
| 103001050 | No disk has the acknowledged version |

## Rules of the checker that were wrong

| Seeds | The rule | Now |
| --- | --- | --- |
| 92000087 | Knew a stage's producers only from the ledger's dispatch | Uses the producers behind which the cell has started it |
| 92003140 | Saw a tolerated failure only in the restored history | Also in the lost history |
| 103001050, 103006399, 103007352 | Required an acknowledged version that no disk had | Requires it unless a rollback has erased each counted copy and no other exists, and then the last earlier one that a disk has |
| 103000466 | Took a refused claim for an instance of its own, and so missed that the lost history had acknowledged its task's failure | The end of a dispatch is that of its grants |
| | Knew the lost instances only until the finish | Knows them afterwards too, since a task can now collect one then |

`TestCheckerAllowsTheLossOfACheckpointOnlyIfRollbacksHaveErasedIt` shows that the third still fails if an agent has deleted the copy.

## With the rules for rolled-back disks

The aim is still missed. Of 8,000 restore seeds from 103000000, 21 failed at 09a6f3e1. Of 15,000 new ones from 104000000, 32 failed, in five runs of 3,000 between which the last fixes were made.
400 seeds each of the contention, fleet, gap and pipeline workloads, from 104100000, passed.

| Seeds | Cause |
| --- | --- |
| 104001749, 104002448, 104002537, 104003273, 104003415, 104005636, 104005688, 104006507, 104006721, 104007293, 104009134, 104009486, 104009682, 104010474, 104011758, 104011937, 104012928, 104013179, 104013863, 104014093 | A failure from before the restore prevails over the success of a second run: [the limit](bug-restore-misjudges-claims.md#no-fix-exists-for-a-failure-from-before-the-restore) `restore-discards-unreplicated-work`. Classified by the times of the exits |
| 104003316, 104003775 | [An acknowledged result was replaced](bug-refused-claim-replaces-result.md). Fixed |
| 104001445 | [A point after the finish](bug-restore-misses-rolled-back-work.md). Fixed |
| 104006634 | The rule on points did not know the lost instance that a fence had named. It does now |
| 104000133 | No inventory had the dispatch: `rollback-voids-result` |
| 104002300, 104004095, 104007981, 104009943, 104014536 | A point is lost in a gap, in a task that the restore has not fenced. Only the first was traced, to overlapping rollbacks. Seeds 103000237, 103004059, 103004739 and 103005354 lost one after a rollback at 09a6f3e1 |
| 104012725, 104012793 | The end of a stage's job is reported after its agent's successor has registered, and a rollback has erased the result. The rule on ended jobs ascribes that report to the successor, and fails wrongly. Not fixed |

## For 0.5.0

Seven sweeps, of 74,000 seeds from 113000000, ran between the fixes. The aim was 20,000 seeds with nothing but the limit `restore-discards-unreplicated-work`, and **it was missed**.

| Seeds | At | Failures | That limit | Others |
| --- | --- | --- | --- | --- |
| 6,000 from 113000000 | b977ab92 | 15 | 9 | 6 |
| 10,000 from 113010000 | 8af25c68 | 19 | 11 | 8 |
| 10,000 from 113020000 | 594f7276 | 21 | 16 | 5 |
| 20,000 from 113030000 | Just before 891f06e9 | 23 | 22 | 1 |
| 20,000 from 113050000 | Just before adad0cd6 | 36 | 31 | 5 |
| 5,000 from 113070000 | Just before c04684cc | 9 | 8 | 1 |
| 3,000 from 113080000 | Just before d1bd61a7 | 2 | 1 | 1 |

A seed counts as that limit if the discarded work is of a claim that does not continue the version that the restore has adopted. A script compared their ancestries; the first two rows go by the messages.
In 47 of the 53 such seeds of the two largest sweeps, the adopted version is a final failure. The other six include the cost of [keeping a checkpoint](bug-restore-replaces-checkpoint.md).

| Seeds | Cause |
| --- | --- |
| 113004192, 113000636, 113001785, 113011988, 113016763, 113017578, 113017703, 113046322 | [Single copies](bug-restore-commits-sole-copy.md). All but the first came from that fix itself. Fixed |
| 113003507, 113004350, 113020570, 113023156, 113051378 | [A blocked stage](bug-blocked-stage-is-retried.md), [a lost update](bug-lost-update-discards-result.md), [an acknowledged stage](bug-restore-rejects-acknowledged-stage.md), [a handoff](bug-restore-misses-late-handoff.md), and [a result's sequence](bug-result-precedes-last-version.md). Fixed |
| 104012725, 104012793, 113001387, 113001605 | [Rules of the checker](review-of-changed-tests.md#the-checks-of-restores-for-050). Fixed |
| 104004095, 105000439, 113004195, 113005546, 113025360 | A report of the process before a rollback arrives late, and the claim does not continue its version. The restore has no part in it |
| 104007981, 104009943, 104014536, 113002510, 113020825 | A claim's point is not recorded at a contact: `returned-work-is-discarded`. In the last, the first contact report is lost, and the second omits the claim |
| 113080471 | A second rollback after the finish returns a point of the lost history that no inventory had: `rollback-voids-result` |
| 113023446 | Two rollbacks leave one copy, whose cell is in a gap: `restore-discards-last-copy` |
| 113066579, 113073059 | Rollbacks erase every mark of the second run's acknowledged failure, and the restore keeps the first run's result. This is the reverse of the limit, with the same inventories |
| 113053985 | An acknowledged timeout has lost its marks to restarts. An update during the restore raises the limit, so the task goes on from the same state. Not fixed |
| 113014700, 113014895, 113016133, 113018082, 113051147, 113059813 | A point is lost. Not traced |

In ground seed 110044795 the ledger's time was still an hour ahead 20 s after the clocks' correction. All clocks had started ahead, and single jumps and crashes then kept breaking the majority whose agreement a step needs for 15 s. That is from its log alone, and nothing was changed.
