# Operators' writes take effect at most once

## Problem

Every method was idempotent, and we took that to mean safe to repeat. It is safe only until the next call. The client hedges, and the router resends after a
failover; neither can recall the attempt that it abandons. That attempt may wait in a paused server's socket, and run after a later call: drain, restore, drain again.

The audit found this by reading, and never provoked it. A test that captures an attempt in the client and delivers it later does. Reading for the whole kind gave more cases:

- A tenant's `DeleteArtifact` could delete the next upload under that name, which loses data.
- A call that changed nothing, or was refused, could succeed later through its twin.
- The servers' own writes of the policy and of quota shares were unconditional. A deposed leader's write could replace a newer one, and with one shard nothing repaired that.

## Options

| Option | Verdict |
| --- | --- |
| No hedging or retries for these calls | The operator retries instead, with the same race, and the router's resend remains. |
| A deadline in the command | Narrows the window only, and a request in a socket has no age. |
| A sequence number for each client | Each run of the command line is a new client, so the later call is not ordered after the earlier one. |
| A revision in every request, as in Kubernetes | Exact, but it needs a read before each write, a revision for each kind of record, and tombstones. |
| An idempotency key, recorded in the ledger | Chosen for clients' calls. One header, and one check in the planner. |
| A condition on the sequence of the read | Chosen for the servers' own writes, which read first anyway. |

The records are hashed into settings of 64 records each, 9 bytes a record. That needs no expiry and no new table, and bounds the memory: 590 KB a shard for the operators,
and 37 KB for a tenant that has changed thousands of artifacts. Expiry by age would have let one tenant's refused deletions fill a replica's memory.

A token's ID is derived from the key, so a repeated `CreateToken` returns the same token, and no longer leaves one that nobody holds.

## What it does not cover

- An attempt that is delayed past tens of thousands of later writes.
- A call that a server refuses before it builds a command, such as the drain of an unknown cell or the cancellation of an unknown task. Its twin takes effect, once, if that record appears in between.
- `TransferLeadership` acts outside the ledger, so it checks for its record first. A server that stalls between the two can still move a leader late.

## A request ID that is tied to a shard stays so

An interrupted submission may leave a pointer without a task. Another spec under that ID is then refused if the pointer's shard cannot run it. We looked at redirecting the pointer.
That needs the old owner to promise never to accept the request, since the interrupted attempt may still arrive there, so it needs a tombstone and a second commit. The gain is
nothing that a client can rely on: after `unavailable` the first spec may have been accepted, and the second must expect a refusal anyway. The same spec always succeeds.
