# A stalled TLS handshake leaked a connection of the leader

**Found by.** An independent test of the clients and connectors.

**How it showed.** Each attempt to post to a receiver that accepts connections, and then stays silent, left a socket open, also after the webhook's deletion.

**Cause.** `net/http` lets a dial and its handshake outlast their request, and the transport set no timeout for them.

**Fix.** Both have the request's timeout.

**Test.** `TestStalledHandshakeLeavesNoConnection`.
