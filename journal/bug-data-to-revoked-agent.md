# A server exchanged data with a revoked agent

**Found by.** An independent test of the guards.

**How it showed.** After `revoke-node`, a server still sent upload parts to that agent, and relayed its logs.

**Cause.** A server checks incoming calls against the directory. It checked the cells that it dials only against its own bundle, which has no
revocations.

**Fix.** Each read and write on a connection to a cell checks the directory. Putting the revocations in the bundle would have needed a writable disk,
and would have replaced the `unauthenticated` that a revoked node gets by a failed handshake.

**Test.** `TestServerExchangesNoDataWithARevokedAgent`.
