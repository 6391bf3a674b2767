# A version names what it continues

## Problem

Claims, collection and restores each inferred descent from the order of versions and their output counts. Two branches can agree in both.
Three seeds in some 10,000 broke a chain of outputs, and independent tests then showed the same on real processes: a
[reused grant](bug-reused-grant-replaces-outputs.md), an [adopted claim](bug-claim-breaks-output-chain.md), a [restore](bug-restore-joins-two-branches.md), and
[stages](bug-restore-commits-stage-early.md) whose inputs were identified by epoch.

## Options

| Option | Result |
| --- | --- |
| A restore joins only versions of one epoch | Passed its seed. It discards valid points, and does nothing for a reused grant. |
| Each version names the one that its instance restored | Both uses of a reused grant share their epoch and that base. |
| A range of sequences for each start | Needs no ID, since a claim begins at its task's age. A rolled-back clock makes two ranges overlap. Not built. |
| **A list of executions** | Chosen. An execution is an epoch and the boot ID of the process that started it. |

The boot ID replaced a random ID for each start: no process starts an epoch twice, the agent's core stays deterministic, and the simulation draws no new number.

## Design

`Checkpoint.ancestry` has the last version that the cell knew to be acknowledged, and each execution since with its last sequence. The version's label has it too.

- `ledger.checkAncestry` admits a version only behind one that it names. Only the ledger's own checkpoint may be older than the list, as it is after a restore.
- A result need not continue the recovery points, which end with it. A finished job is worth more than a point of another branch.
- `Planner.findCommittingInstance` fences an instance that fails the check. A mere refusal would have its cell report for ever.
- A stage that began on board names the digests of the results that it has read, until one of its versions is acknowledged.

The first plan was to take the newest version's branch in every restore. That is wrong if a rolled-back disk has captured it: it would replace the acknowledged
versions of the grant's first use. So a label names its cell if its claim was undecided. Such a version yields to an earlier one of another branch that
any other cell holds, unless its own cell has deleted its resume point, which proves an acknowledgement. Two earlier rules compared numbers of copies. Each lost an acknowledged
result in about one of 1,000 restore seeds: rollbacks take copies away, and a holder in a gap keeps a version that was replaced.

Requiring every producer's success in a restore was wrong too, since a producer may have expired since the backup. A blocked stage copies nothing, so a
second holder proves that the lost history had unblocked it.

The epoch in `Dispatch.producers` stays. It tells the cell which instance to wait for, and guards the stages that 0.4.0 has started.

## Cost

About 20 bytes in each record of a version with data, and 15 more for each restart since the last acknowledgement. A stage on board adds about 40 for each producer.
A version of 0.4.0 has no ancestry, and is admitted by the earlier tests alone.
A restore may drop the work of a claim that the live ledger would have adopted, if another cell holds an earlier version of another branch.
If a claim began from nothing, a restore cannot see its acknowledgement, and prefers such a version too.

## Checks

The simulation now applies its chain and stage rules during a reconciliation, and compares digests. The history checker holds a granted epoch to its
resume point even if it is never adopted. `TestSeedsThatBrokeAChainOfOutputs` keeps the three seeds. Other changes have since moved the two pipeline seeds off their trigger, so
`TestClaimedInstanceContinuesOnlyWhatItHasRestored` replays it.
