# No quota share moved while shard 0 was down

**Found by** a review of the escrow.

**Symptom.** A task waited, or a critical one dropped a job, although another running shard had unused quota. A share that had been lowered for a waiter stayed unused.

**Cause.** Only the leader of shard 0 moved shares, and only it could tell that the withheld part was nobody's.

**Fix.** The leader of the lowest available shard coordinates. It first writes its ID to each share, which fails the pending writes of any other coordinator, and then divides only the sum of those shares.
The leader of shard 0 takes them back in the same way, after it has deleted its usage bounds. A share records its withheld part, which no other shard gets before a write has removed it.
A least share no longer counts toward the sum, which grew by 1 mW at each takeover.

**Cost.** Two fields of `Quota`, and one write for each share at a change of coordinator, which needs directory version 3. Each rotation also lists the shares of every shard.
Quota that was in transit when shard 0 went down, such as that of a job that was saving for a claim, stays unused until it returns: no other shard can tell whether shard 0 has received it.

**Tests.** `internal/server/quota/coordinator_test.go`, which also interleaves three coordinators, and `server.TestQuotaSharesMoveWhileShardZeroIsDown`.
