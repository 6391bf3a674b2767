# Connections, responses, pins and publishers

Submissions were bounded for each tenant, and [little else was](tenant-bounds.md). These are the other things that one caller could take from the rest.

## Unread responses

Nothing bounded the responses that a client had not read, and a list of named tasks had no limit in bytes.

| Option | Verdict |
| --- | --- |
| A write timeout | It bounds time, not bytes, and ends a paused `umbra task logs` that harms nobody. |
| Count a call until its handler returns | grpc-go queues a unary response and ends the call at once, so this counts nothing. |
| Make a response wait for room | It holds its decoded records while it waits. |
| Charge a response until its buffer returns to the pool, and refuse past a budget | Chosen. A connection is closed only when its own tenant needs the memory. |

With 200 unread calls over tasks with 32 KiB of labels, the server's peak memory grew by 0 MiB for named lists, 308 MiB for pages and 25 MiB for watches,
in one run each. The charge costs 1.6 µs a response (`go test ./internal/server/gateway -bench EncodeResponse`: 0.84 µs without, 2.45 µs with), and a stream pays it once a batch.

## Idle connections

Connections without a token could use every file descriptor, which stopped the store. Refusing connections past a limit would hand the port to
whoever came first, and a limit for each address fails behind a proxy. So a new connection displaces the oldest of the account that has the most. Under a limit of
2,048 descriptors and 2,147 idle connections to each server, 60,000 submissions on an earlier connection were all decided.

## Certificates on open connections

Only the handshake checked a certificate's authority and expiry. A check in each call would leave the log's and the transfers' connections out, and would
refuse a renewed node for as long as it kept its old connection. So the credentials close a connection that they would no longer accept, and the node dials again.

## Pins

A submission pins its inputs before any shard decides it, and the artifact's shard never heard how the task ended. A list of tasks in the artifact's record would be
rewritten by each of them, and needs a message between shards that can be lost. So a pin stays an upper bound, and a scan of the unfinished tasks lowers it: before a
deletion, and every 30 s. The scan could miss a submission that has pinned but is not yet decided. Each pin therefore gives its submission 5 s, shards refuse a later one,
and only a scan after that time counts. The price is that a deletion just after a submission waits, and that the clocks of two shards must agree within 4 s.

## Publishers

One stray publication with a high incarnation silenced a cell's real publisher for good, so its cuts never reached the ledger. Cells in the token would be the
strictest binding, but every existing token and hardware certificate lacks them. So a cell binds to its first publisher, and is handed over 10 s after that one's
telemetry expires, whatever the incarnation.
