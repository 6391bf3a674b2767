# All nodes of a cluster use one protocol version

## Problem

[Rolling upgrades](upgrade-gate.md) from two releases gave the planner three modes, on 70 lines in 51 files. No test ran an old
binary. A new task lifecycle would have had to run beside the old one.

## Decision

An upgrade to another protocol version stops every node. The gates, the agents' capability flags, the relay of inputs through
servers and the clients' fallbacks for old servers are deleted. Every reader of stored data stays.

The version is part of the ALPN names that nodes negotiate, so both ends check it in one function before any message.

| Option | Why not |
| --- | --- |
| A field in each first message | Raft, sessions, gRPC calls and transfers would each need one, and an old node ignores it. |
| Failing the handshake on the server | The old node would log `bad certificate`. The server therefore completes the handshake, and fails each gRPC call with the cause. |
| Checking hardware nodes too | Telemetry adapters are users' programs, and use only the public API. |

## What the deletion showed

The planner's two test harnesses registered agents without the capability flags. Most planner tests had therefore run the mode
of 0.1.0: no confirmed stops, and no recovery points. With one mode, three tests of lost copies needed the agent's report that it
waits, and two tests of backplane budgets needed the intervals of recovery points.

A cluster of 0.1.0 has no sealing key until every server has started. It used to store `env` values in plain text meanwhile, and now
answers such a submission with `unavailable`.

## A wrong deletion

`client/release.go` was deleted with the gates. A tester then ran the new command line against a server of 0.1.0, which skips
unknown fields: `task cancel --group` cancelled every task of the tenant. The file refuses an old server, and lets none run, so it is back.
