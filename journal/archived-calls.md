# Rare calls wait for the archive

## Problem

A restore infers from the cells what its source lacks, and no inference is complete. Even a current [archive](continuous-backup.md) lacks the last 200 ms, in which a revocation,
the move of a platform, a requeue or an ingest may have been acknowledged. A design review proposed one rule for the whole family: acknowledge nothing until a connected archive has it.

## Decision

The rule applies to every write of an operator, of schedules and webhooks, to requeues and approvals, to an agent's ingest, and to the release of a pin. One interceptor notes which shards the call has written to, and waits for each.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is held | The reply | Every effect, in the shard's pipeline. Stages are released in order, so one requeue would hold back cuts and schedules. |
| When an archive is connected | While the shard has the setting `archive/connected`, which the archiver's polls set | A recent poll in the leader's memory. A new leader would either skip the wait, or delay calls after each election in a cluster without an archive. |
| A dead archiver | After 2 s the call removes the setting, and returns | Failing the call. Nobody could then revoke a stolen token while the backup host is down. |
| The poll | Every 5 ms for a second after a call has waited | The usual 200 ms, which would limit a series of requeues to five a second. |

## Measurements

Three servers in one process on three shared cores, one client, one call at a time.

| Call | Median | Slowest |
| --- | --- | --- |
| A drain, without an archive | 2.0 ms | 13 ms |
| A drain, over a second after the last | 183 ms | 191 ms |
| A drain in a series | 14 ms | 31 ms |
| The first drain after the archiver has stopped | 2.0 s | |
| A submission | 1.2 ms | 8 ms |
| A submission that also waits | 17 ms | 32 ms |

The last row is the attempt at `restore-forgets-later-work`. It made submissions 14 times slower, and ends of tasks and checkpoints would have to wait too, so it was not kept.

On five servers as processes with two shards, each server in turn was paused and then cut off for 4 s. The archive lagged behind an acknowledged submission by at most 0.51 s.

## What it ends

| Known issue | With a connected archive | Without |
| --- | --- | --- |
| `restore-revives-revoked-node`, and the loss of a revocation that no node had learned | Ended | [No fix is possible](bug-restore-revocations.md) until a node returns the list. Connected agents now fetch that at once. |
| `restore-loses-stage-requeue` | Ended, since the archive also has the earlier submission of the dependency | [Open](bug-restore-reopens-expired-dependency.md): the dependency's spec is lost |
| `recovery-ignores-late-server` | Ended, since [`recover` takes the archive's directory](bug-recovery-ignores-archive.md) | [Narrowed](bug-recovery-revives-removed-server.md) |
| `restore-forgets-later-work` | Submissions, uploads, cancellations, updates and ends of the last second remain | [No fix is possible](promises-restores.md#tasks-that-the-backup-lacks) |
| `restore-discards-last-copy` | Checkpoints of the last second remain | [Narrowed](bug-restore-discards-last-copy.md) |

**Tests.** `TestRareCallReturnsOnlyOnceItIsArchived`, `TestCallsOutlastTheArchiverAndWaitAgainAtItsReturn`.
