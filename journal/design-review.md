# Design review

## Problem

The system was written quickly, by area. Nobody had read it as a whole for structure, or had asked of each caveat in the
manual whether it excused a wrong result.

## Method

The control plane, the command line, the dashboard and the Python client were read in full: `cmd/umbra`, `server`,
`gateway`, `auth`, `pki`, `enroll`, `provision`, `directory`, `backup`, `taskfile`, and most of `convert` and `client`.
The other packages were checked with tools only: the import graph, `deadcode`, a scan for repeated runs of five lines, the
lengths of files and functions, and a list of every function's first word.

## Caveats that excused a fault

| The manual said | What happened | Now |
| --- | --- | --- |
| After a restore, look for a request with `task list` before you submit it again. | A home shard could lack the pointer to a task that its owner had. A resubmission was then decided a second time. A forced recovery of a home shard did the same. | A restored home searches the other shards before it creates anything, and `backup finish` imports the rest. |
| A rotation keeps the key that signs tokens. | A removed server or an old backup could issue operators' tokens for good. | `token rotate-key` |
| Restore a lost first replica on a host with the same address. | A lost site could not be restored. | `backup restore --servers`, `cluster set-addresses` |
| If no server can take a replica, the shard continues with one fewer. | `remove-server` turned three replicas into two, and printed "Removed". | It refuses. |
| Nodes learn new addresses by themselves. | The simulator and the example adapter kept their first list of servers. The test passed because the last publication outlived it. | `enroll.Connection`; the test now publishes a cut afterwards. |

Writing the restore onto other hosts showed three more faults. Each has a test.

- Each server chose a shard's founder from its own copy of the directory. A surviving copy and the backup's could name
  different ones, and both then started a history. The founder now depends only on the backup and on `--servers`.
- A surviving copy was newer than the one in the restored ledger, and nothing passed it on. Servers then disagreed on
  revocations. A server now stores its copy if shard 0 has an older one.
- A certificate carries the revision that issued it. After a restore the revision had gone back, so a revocation missed
  the certificates of the lost period. A restore now adds 2^32.

For the lost pointer, a consistent backup was the first idea. It needs every home copied after every owner, which no order
gives, and it does nothing for a forced recovery. Refusing all submissions until `finish` was the simplest, but a restore
may wait long for its cells. The search costs a read of each shard for each batch, and only until `finish`.

## Found by using it

| Input | Result | Now |
| --- | --- | --- |
| A 15 MB JSON batch of empty requests, without a token | 4.3 s, and the server's peak memory rose from 59 to 645 MB. Decoding came before authentication. | The caller is admitted first, and a message's fields are counted before it is decoded. |
| `token revoke` or `revoke-node` with a mistyped name | "Revoked", and the real one stayed valid | `not_found`, unless forced |
| A malformed gRPC message | `internal` | `invalid_argument` |
| One tenant's calls | It could hold all of a server's, and any number of streams and scans. | A quarter, and four scans |
| A job that prints U+009B | `task logs` passed it to the terminal. | Spelled out |

Task files (YAML, JSON, JSON Lines), client configurations, CA files, scenarios, the Alibaba table and element sets were each
rewritten as editors and spreadsheets save them, 228 variants in all. None was misread; each rejection named its cause.

`systemd-analyze verify` accepts both units, and is now a test. Its exposure rating of the server's unit went from 7.9 to
3.9. Both units then ran unchanged under systemd 252 (Debian 12, Linux 6.1, in QEMU), installed as docs/operations.md says, with one server and one
cell. Each job got its own cgroup. A counting job resumed from its checkpoint after `systemctl restart` of the agent, and again after a SIGKILL of it, and finished
through a restart and a SIGKILL of the server. A job with 50 MB of memory wrote a file of 250 MB without being killed for its page cache. A job that allocated without
bound was stopped by the polling at 55 MB, so the kernel's limit was set but not reached.

The manual's commands were run from a clean clone, the long ones shortened. One failed: the 64-cell wave of
[Running scenarios](../docs/scenario-runs.md), on a host whose load average had reached 640. Cells were fenced 12 times without a fault, and nine
agents lost their sensor streams. Three P3 findings were exits whose events were lost with one of those streams. Two P2 findings
were a starved agent's old draw. That run was not repeated on an idle host; see [the audit](release-audit.md).

## Structure

| Finding | Change |
| --- | --- |
| `enroll` imported `provision` for one helper, and so the agent imported the shard and its store. | The helper is in `durable`. |
| The example adapter imported two internal packages, so no real adapter could follow it. It also repeated the simulator's setup. | The public package `hardware` |
| Waiting for tasks was written in the Go client and again in the command line. | `Client.WaitMany` |
| Four copies of a sleep with a context, two enum parsers, two ways to create a token, two terminal checks | One of each |
| Nothing enforced the import rules. | `depguard` covers the deterministic packages, the checker and the examples. |
| Nothing checked the manual. | Tests check each command, flag, link and reason code in it. |
| `deadcode` found one function, which only tests called. | Removed |

`internal/server` has about 40 files, and stays one package. Its handlers all use the same few methods of `Server` (the
directory, a command, a query, the caller), so a split would export those and hide nothing. Its `doc.go` now maps the files
by layer, and the files that had two jobs or half of one were split or merged. `internal/` stays flat too, since
[the architecture](../docs/architecture.md#packages) already groups it and nesting would only lengthen imports.

## Left as it is

- No quota bounds a tenant's finished tasks, so one that floods can fill the servers' disks within the retention. Replicas
  expire records at their own times, which a quota in the ledger cannot depend on. An alert now warns six hours ahead.
- A tenant's calls are bounded in number and in size, but not in the product of the two while they are being received.
- A token without `--lifetime` does not expire. An expiry by default would be an outage by default.
- `store` imports `consensus` for two types and a constant, and `server` imports `agent/core` for one priority.
