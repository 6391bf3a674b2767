# Leads about checkpoints and moves

| Lead | Outcome |
| --- | --- |
| A precapture overtakes an `O_DIRECT` write | [Fixed](bug-direct-write-tears-checkpoints.md) |
| A restore prefers an older version | [Fixed](bug-restore-discards-acknowledged-version.md) |
| Unsaved logs beyond 32 instances vanish without a notice | Already fixed: `TestLogsBeginWithANoticeOfDroppedInstances` |
| A target with a new disk keeps its stale replica | Already fixed: `TestMoveIsReplannedWhenItsReceiverGetsAnotherDisk` |
| A drain drops an overrunning job's partner point | Already fixed: `TestPartnerPointOfOverrunningJobNeedsSuccessor` |
| An instance starts in its predecessor's directory | Already fixed: `TestInstanceWithoutCheckpointDoesNotInheritDirectoryOfItsPredecessor` |
| Damage in one version voids another | Already fixed: a check scrubs only its own version |

## A warning saves almost no job

`umbra scenario generate failures --failure warn --platforms 2 --failures 3 --seed 301` ran once for each row, on 20 shared cores of a host whose load average was between 100 and 380.

| Hours; divisors of time and bytes | Warning | Saved in the evaluator | Saved on real processes |
| --- | --- | --- | --- |
| 8; 300 and 50,000 | 2 s | 91% | 23 of 189 |
| 3; 50 and 50,000 | 12 s | 71% | 125 of 183 |
| 6; 50 and 10,000 | 12 s | 93% | 169 of 182 |

The first row repeats the lead. With 12 s of warning, real processes match the evaluator. So the likely cause is the scale: CPU time, syncs and the 1.2 s in which heat decays do not shrink with it, and 2 s cannot hold sixty moves. That was not profiled, and nothing was changed.
Every promise held in all three runs. The runs of 16 hours at true sizes save every job in the evaluator; why these shorter ones save fewer was not examined.

Copies outside the platform for every large job remain a matter of [bandwidth](promises-moves.md).
