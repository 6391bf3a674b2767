# A used join token readmitted a revoked node

**Found by.** An independent test of the guards.

**How it showed.** A revoked node repeated its `Join` with the same token and key, and got a valid certificate. A removed server would have received
every key.

**Cause.** `Join` took the same public key for a retry at any time, and issued the certificate at the present revision, which follows the revocation.

**Fix.** A join token carries the directory's revision, and a later revocation of its node voids it. Recording the first use would not do, because a
restore can make a token unused again. The cost is that an unused token is void too. A token of an earlier release has no revision, so only its first
use passes for a node that was ever revoked.

**Test.** `TestRevocationVoidsEarlierJoinTokens`.
