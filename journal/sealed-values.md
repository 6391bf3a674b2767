# Sealed values

## Problem

Any approver could list every tenant's `env`, and the values were plaintext in the log, the store and backups.

## Where to encrypt and decrypt

| Option | Verdict |
| --- | --- |
| Redact in the API only | The files keep the plaintext. |
| Encrypt the log and the store as a whole | It costs every task, and every reader of a record still sees the values. |
| Give agents the key | Any agent could then open every task's values, and an agent of 0.1.0 would run a job without them. |
| Encrypt at the first server, and decrypt for the tenant and in the cell's session | Chosen. The shard needs no key, and agents need no change. |

## Why the encryption is deterministic

A shard recognizes a repeated request by comparing specs. With a random nonce, each retry would differ, and the deterministic core would need
the key. So each field of each task has a key from HKDF, and the nonce is an HMAC of the plaintext. Equal values in two tasks look unrelated, and a
ciphertext cannot be moved to another task. If the shard reports a conflict, the server decrypts both specs and compares again, which covers
a task from before the upgrade or a rotation.

## Where the key is

It is in the cluster directory, with the keys that sign certificates and tokens. A key outside the backup would protect the values from someone who
steals a backup, but a restore after the loss of all servers would then need a second file that operators of 0.1.0 do not have, and would fail
every unfinished job without it. So the encryption protects against other roles, searches of files, other shards' disks and partial copies. It does not protect against
the holder of a server's credentials or a whole backup. Keys are never dropped, since a retained task may need any of them.

A trial upgraded a running cluster of 0.1.0 one server at a time, ran a job with a sealed value on old and on new agents, and restored a
backup without any surviving credentials. The job that resumed got its value, and repeated submissions matched at every step.
