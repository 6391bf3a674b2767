# One port for gRPC, JSON and Raft

## Problem

Clients need gRPC and `curl` on one TLS port, and servers need Raft connections without a second
port to configure. Earlier measurements of the libraries put a unary call at about 80 µs of server CPU
on grpc-go, and at about 160 µs or more behind `net/http`. So gRPC had to reach grpc-go itself.

## Options

| Option | Result |
| --- | --- |
| Everything on `net/http` with Connect | Twice the CPU for each unary call. Not built. |
| Split by ALPN, preferring `http/1.1` | The measured prototype. `curl --http2` then silently gets HTTP/1.1. |
| Split by the client's offer: only `h2` goes to grpc-go, anything else to `net/http` at its best version | Built first. |
| The same, and read the first request of a client that offers only `h2` | Kept. |

We guessed that only gRPC libraries offer `h2` alone. Real clients said otherwise:

| Client | Offer only | With the first request read |
| --- | --- | --- |
| curl 7.88: `--http1.1`, `--http2`, `--http2-prior-knowledge`, `--no-alpn` | 200 | Same path |
| curl 8.23 `--http2-prior-knowledge` | 415 | 200 |
| Node 20 `http2`, Go `net/http` with only HTTP/2 | Not tried | 200 |
| grpc-go, grpcurl | Works | Works |
| Python grpcio 1.51, at once and after 1.5 s idle | Not tried | Works |

Reading the first request has two traps. A gRPC client sends none before it has the server's SETTINGS, so
the gateway sends an empty one; `net/http` then treats the acknowledgement as a protocol error, so it is
cut from the replay. And a gRPC client may connect long before its first call, so after one second
without a request the connection goes to grpc-go. Nodes skip all of this, because they are known by
their certificate.

## One handler for both

Generating Connect stubs would have meant two adapters for each service and two places for
authorization. Instead the gateway calls the `grpc.ServiceDesc` handlers from Connect's generic `Method`,
with the same interceptors. Reflection and health came along for free, and one test can enumerate every
registered method for every role on both protocols.

## Cost

From the leader's CPU profile under `umbra bench --platforms 60`, on a shared and busy machine:

| Load | The API's own share: authorization, validation, routing, conversion | The rest |
| --- | --- | --- |
| Unary, 10,000/s | 1.46 s of 24.3 s (6%) | gRPC transport, the scheduler, the shard |
| Streamed, 15,000/s | 0.33 s of 13.95 s (2.4%) | The shard, garbage collection, Pebble |

Validating a spec and converting its task takes 2.0 µs and 14 allocations
(`go test ./internal/server/convert -bench .`), which is 0.2 of a core at 100,000 decisions a second. We had
planned to merge those allocations, and left them alone. Validation is written by hand because it is
also the conversion to integer units, and must name the field.
