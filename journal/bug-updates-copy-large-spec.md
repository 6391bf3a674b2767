# Each update copied a large spec on every server

**Found by** an independent test of inputs. Hundreds of updates of a spec of 1 MB took gigabytes on each server. It was the known issue `updates-copy-large-spec`.

**Cause.** A log entry omitted a [large spec](large-specs.md) only if it was unchanged. An update changes four small fields, so its entry had the whole spec, and each replica decoded a copy of its own.

**Fix.** From version 3 of the directory on, the entry omits a spec that differs only by an amendment, and has those fields in `Transaction.spec_updates`. The encoder checks that they reproduce the spec.
A follower's new spec shares the large fields of the previous one, as the leader's does. The store writes only the last spec of a task in one write, since small entries no longer bound their number.

**Measured.** Three servers on three shared cores, and 1,200 updates of a task with 4,000 dependencies, from four threads. One run each.

| | Before | After |
| --- | --- | --- |
| Peak memory of a server, GB | 2.3 to 2.5 | 0.3 to 0.4 |
| Data directories, MB | 614 | 82 |
| Duration, s | 42 | 10 |

**Cost.** The leader compares the two specs once. The reply, the store's row and the schedule of a started task still carry the whole spec.

**Tests.** `shard.TestUpdateDoesNotReplicateALargeSpecAgain`, and `store.TestFeedHasTheLargeSpecOfEachRevisionAsItWasAmended` with spec updates.
