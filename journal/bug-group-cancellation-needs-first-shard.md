# A cancellation by filter needed shard 0

**Found by** an independent test of the fixes of restore and the ledger. One of access control saw the second audit record.

**How it showed.** With shard 0 down, the 8 tasks of a cancelled group started on shard 1. So did those of a label or a prefix.

**Cause.** Three fixes each made `CancelTasks` begin on shard 0: for the call's record, the directory and the [intent](bug-interrupted-cancellation.md).

**Fix.** If shard 0 does not answer in 1 s, each other shard stores the intent itself, and then commits the cancellation. Every leader delivers its shard's intents, so the call still reaches all shards or none.
The first fix covered only groups, which need no intent.
An attempt does nothing during the outage if any shard has a record of its call, and a delivery skips such a shard. So a delayed attempt spares later tasks. A shard that audits the intent does not audit the cancellation again.

**Cost.** The call returns only once every shard has answered, since it counts their tasks. If every shard that a call reached is down, its delayed attempt is taken for a new call on a shard that was added since.

**Tests.** Those in `server/cancellation_intents_test.go`.
