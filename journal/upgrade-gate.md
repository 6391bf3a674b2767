# New records wait until every server is upgraded

**Problem.** A cluster is upgraded one node at a time. Protobuf skips unknown fields, so a node of 0.1.0 does not refuse a new record. It
applies the part that it knows: a replica drops a maintenance window, and an agent runs a job without its secrets.

**Decision.** What decides depends on who could misread the data.

| Reader | Gate | Why |
| --- | --- | --- |
| Any server | Version 2 of the directory, `IsUpgraded` | Every replica applies every record, and any of them may lead next |
| The agent that gets a task | `Agent.protocol_version`, which `ledger.CanHost` compares with what the task's spec needs | Agents are upgraded later, one cell at a time, so a new task runs as soon as one cell can run it |
| One peer of a stream or a transfer | A flag that the peer sends: `caches_specs`, `supports_compression`, `supports_recovery_points` | The feature is optional, and the peer works without it |
| The server that gets a request | The Go client's check of that server's release | A server of 0.1.0 cannot refuse a field that it does not know ([library-assumptions](library-assumptions.md#protobuf-across-a-rolling-upgrade)) |

The leader of shard 0 raises the directory's version once every server has reported that it knows the new one. A server that joins meanwhile makes
the commit conflict, which repeats the check. A server of 0.1.0 refuses such a directory, so the gate never closes again, and there is no downgrade.

**What failed.** Each feature must name its gate, and a review found two that had not: an explicit checkpoint mode and a stop signal were accepted
and could be ignored ([design-review-0.2.0](design-review-0.2.0.md)). No test finds a new field that lacks a gate.

[Stored formats](../docs/formats.md#code-for-release-010) lists the code that may go with the support for 0.1.0.
