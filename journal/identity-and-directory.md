# Identities, tokens and the directory

## Problem

Every server must authenticate and route every request by itself, at 100,000 a second, also while shard
0 is down. A node whose data directory is erased must rejoin without an operator.

## Tokens

| Option | Verdict |
| --- | --- |
| Random secrets, looked up in the ledger | 300,000 tenants would put 300,000 entries in every server's copy of the directory. |
| HMAC | Fast without a cache, but the simulator checks operators' tokens too, and would hold a key that issues them. |
| Ed25519 JWT with a cache | Chosen. Only revocations are copied to every server. |

A signature check takes 79 µs, about as much as a whole unary gRPC call. A cache hit takes 37 ns
(`go test ./internal/cluster/auth -bench .`). Expiry and revocation are checked after the cache, and again for
each message of a stream.

## Certificates

A node is verified by the role, name and cells in its certificate, never by host name. The key, the
certificate and the trusted authorities are one file, because a crash between the writes of three files
would leave a node that can neither connect nor renew.

The first design of revocation stored a time, and voided certificates issued before it. That fails twice:
a node that joins again within the same second is still revoked, and a server with a fast clock issues
certificates that outlive a revocation. A certificate now carries the directory revision at which it was
issued, and a revocation stores its own revision. No clock is involved.

A rotation of the authority has three steps, and each is refused until every server and every cell in the
ledger has shown current credentials. Those sightings are kept only in memory. Losing them delays a
rotation by one check; storing them would have cost a commit for each of 64,000 cells and each step.

## The directory

It is one record in shard 0, changed by compare-and-swap, and each server keeps a copy beside its
credentials. A record for each server and platform would make changes smaller, but a reader would then
need a consistent view of many records, and changes are rare.

Servers poll a small revision record twice a second rather than watch it, because a watch scans the
change feed of a shard that may commit 100,000 transactions a second. Polling shard 0 is not enough,
though. A server that was down while the replicas moved knows only servers that no longer lead, and a
server that restarts without a quorum would accept a token that was revoked in its absence. So a server
that cannot read shard 0 takes any higher revision from a random peer.

## Membership

The directory states the desired replicas, and each leader moves its group toward them one member at a
time. An imperative "replace this server" call would have had to survive its own server's crash.

Creating a shard while serving was the delicate part, because an initial log written twice starts two
histories. A flag in the directory that says "bootstrap this" does exactly that if the founder is erased
while the flag is set. Instead the founder stages the log under a random name before the directory knows
the shard, and the directory records that name. The staged log exists once, and an erased founder has
nothing to start from.
