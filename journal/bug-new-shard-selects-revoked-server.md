# A new shard was given a revoked server

**Found by** following a lead of a test of recovery.

**How it showed.** A forced recovery lost the removal of a spare server, and a late server returned its revocation. `umbra cluster add-shard 1` then failed with "the certificate of server/d is revoked".

**Cause.** The directory still listed that server, and the default is the servers with the fewest replicas.

**Fix.** A server that was revoked and does not answer is the last choice. The revocation alone does not tell, because a removed server may join again under its name.

**Cost.** `add-shard` without servers first asks each server for its status.

**Test.** `TestNewShardOmitsARevokedSpareServer`.
