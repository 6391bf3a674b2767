# Open issues of security and of the servers

**Found by** reviews of the design and of the earlier entries. Each has an expected failure under its name.

## Attempts that failed

**`lowered-rise-stays-booked`.** Nothing in the ledger can know of a ramp that began after the last publication, so the only fix is to book no rise before it can have been observed. A prototype postponed every forecast rise by 2 s.
The expected failure then passed. Goodput in the evaluator, on three waves of 8 platforms, went from 0.958, 0.970 and 0.954 to 0.954, 0.968 and 0.956.
It was not kept. Every window, estimate and deadline that follows an eclipse moves, which 17 of the planner's tests state and the telemetry contract documents. A complete version must also withdraw an unobserved rise at its new start, and wait 2 s more for an election.
A publisher gets the same effect by forecasting its rises 2 s late. It was [fixed later](bug-lowered-rise-stays-booked.md).

**`unreaped-children-unmetered`.** Passing `exit_group` to the supervisor would let it read each process's final CPU time. But a signal can interrupt an intercepted call, and no C library expects this one to return.
With only the interception added, a program of 300 to 400 threaded children with an interval timer hung in three of three runs, and in none without it. A child that ends by a signal would also escape.

## What `/proc` does not show

`queued-descriptors-unmetered` and `job-hides-memory` need a cgroup, and nothing was built.

- A fixed charge for each queued descriptor must be the 1 MiB that a pipe can hold, which kills a correct program that passes many files. It would not close the hole either: only an open socket shows its count, so a queued socket hides its own queue.
- The size of a shared anonymous mapping's file is visible only through `/proc/PID/map_files`, which needs a capability in the host's user namespace. Intercepting `mmap` or `munmap` would make them fail with `EINTR`, as above.

## Limits

No fix for these keeps the documented behavior. Four of them stay listed as open bugs, since a reviewer found that a new option would fix each: those of schedules, webhooks, the network and secrets.

| Name | Why |
| --- | --- |
| `removed-server-gets-tokens` | A client that hears only the removed server sees the same certificate and the same answers as before the removal. Certificates that last minutes would end every server that outlasts an outage of shard 0, and `curl` checks no list. |
| `restore-revives-revoked-node` | [Two histories look the same](bug-restore-revocations.md) to the restored server. |
| `schedules-outlive-token` | The documented rotation of the token key revokes every token, and would stop every schedule and webhook. Ending only those of a leaked token needs a new option. |
| `webhook-trusts-any-address` | The manual trusts a name with any address, and an operator's receiver is usually on a private network or on the server's host. Pinning the first address would break a receiver that moves. With `https`, another host gets no request. |
| `network-jobs-share-host` | The flag is documented to give the host's network, so a job may rely on a service at the host's loopback. |
| `secrets-at-rest` | Whatever restores a cluster alone can decrypt it. A cell must resume a job out of contact after a reset, so its key would be on the same disk. A key outside both would be a new feature. |
| `slow-disks-delay-election` | [No bound on the log](bug-slow-disks-delay-election.md) excludes a follower that lags by more, and a disk is finite. Keeping more log for it does not shorten the wait: a server keeps 2 GiB, which that follower must write before anything commits. |
| `large-backlog-delays-catch-up`, `audit-records-never-expire` | The [earlier arguments](open-issues-capacity.md) hold. Each task's revision must reach its watchers, and the audit log promises every change. |
