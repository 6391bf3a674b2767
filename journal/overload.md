# Overload: refusing a request cost as much as deciding it

## Problem

Every queue was bounded, and a unit test showed that a flood delays neither a cut nor another tenant in the shard's core.
Nobody had flooded real servers. `TestOverloadWithImmediateRetries` measures a cluster's capacity, and then offers three times
that for 10 s: batches of 200 from 8 tenants to all 3 servers, each server on one thread. A client repeats a refused request at once, for up to 3 s.

The first run collapsed. The shard refused a request in microseconds, but only after a server had decoded it, validated it,
forwarded it to the leader and built an error for it. The quicker the refusal, the sooner the request came back. Thousands of
handlers were runnable, and the shard's loop, the log and the agents' sessions each got one turn among them.

## Options

| Option | Verdict |
| --- | --- |
| A lower `maxCallsInFlight` | It counts calls, and a call holds 1 to 4,096 requests. |
| Refuse at the HTTP/2 header | The cheapest refusal, but it invites the quickest retry, and the header does not give a batch's size. Not built. |
| Let the call wait, still encoded | A client that waits sends nothing. Chosen: `submissionGate`, which counts requests and shares its room among tenants as the shard's queue does. |

## Result

One run each, on a shared host with load averages of 30 to 120.

| | Before | With the gate | Again |
| --- | --- | --- | --- |
| Capacity, decisions/s | 47,168 | 43,366 | 44,452 |
| Decided during the 10 s | 27,578 | 273,374 | 405,848 |
| Retried | 19.7 million | 8.4 million | 2.8 million |
| Slowest of three cuts | 4.4 s | 0.37 s | 0.44 s |
| Peak memory of a server | 2,586 MiB | 909 MiB | 824 MiB (437 at capacity) |
| Normal latency after | not comparable: the cuts outlasted the flood | 4.5 s | 5.2 s |

The clients' retries go on for 3 s after the end, and the measurement takes another second.

## Limits

Operator tokens bypass the gate, as they bypass the bound on calls: an operator must get in during an overload. A waiting call
holds its encoded bytes, so that memory is bounded only by the number of calls and the size of a message.

## A test that notices the gate

Later changes bounded memory in other ways, and the test began to pass without the gate. Throughput separates the two, but it measures
the host as well. The test now reads each server's peak of submissions in progress, and only `-faults.long` requires 0.3 of the capacity.

| One run each, on 4 shared cores | Peak submissions of the three servers (limit 10,496) | Decided in 10 s |
| --- | --- | --- |
| With the gate | 7,784 to 7,792 | 477,800 |
| With a gate that admits everything | 49,056 to 104,856 | 204,964 |
