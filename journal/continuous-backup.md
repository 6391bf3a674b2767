# An archive of the change feed

## Problem

A restore inferred the commits after its backup from what the cells remember. Seven known issues were commits that no cell
remembers well enough: a requeue, a platform move, a revocation, a pin. Each new command needed an inference of its own.

## Decision

`umbra backup create --follow` keeps a base backup and the log entries after it. A restore replays them with the code of a
follower, and then reconciles with the cells as before. The inference stays for restores without an archive.

| Question | Chosen | Rejected, without a prototype |
| --- | --- | --- |
| What is archived | The feed's rows, as the leader encoded them | Decoded transactions from `ReadFeed`. Those in memory have their large specs and those on disk do not, so a replay would need both forms. |
| How | A linearizable query for each shard, every 200 ms | A stream from a follower. It would be fresher, but cannot tell an idle shard from a lagging replica, so the lag metric could be false. |
| Which directory | The newest, read after each batch | The base's. A later record may need a new sealing key, shard or slot table. |
| A restart of the archiver | A new segment | Truncating the last one. Sequences already reveal a lost record. |
| Record framing | A header with a checksum of its own | Pebble's `record` package. A changed size must not look like the truncation of a crash, which is ignored. |
| Tokens when no credentials survive | Invalid, unless the operator passes `--keep-tokens` | Always valid. An archive cannot show that its archiver ran until the loss, so a stale one would revive revoked tokens. |

## Measurements

640 cells and three servers under `umbra bench`, on 32 cores with a load average of 26. After 20 s all servers got SIGKILL.
The loss is the time from the archive's last commit to that signal.

| Requests/s | Loss in three runs | Archive | `backup verify` |
| --- | --- | --- | --- |
| 400 | 0.21, 0.16, 0.19 s | 1.9 MB | 0.25 to 0.37 s |
| 5,000 | 0.10, 0.09, 0.22 s | 51 MB, 246,000 transactions | 2.4 to 2.6 s |

At that rate the 256 MiB after which a base is replaced replay in about 13 s.

## What remains

The known issues of restores still apply to the last fraction of a second, to a restore from a plain backup, and to a forced
recovery. They stay listed. The seeded simulation restores a prefix of the history, which is what an archive yields, but does not run the archiver.

[Rare calls now wait for the archive](archived-calls.md), which ends several of them.
