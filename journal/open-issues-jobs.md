# Known issues of jobs and telemetry that stay open

The entries of the fixes describe these remainders. This page says for each whether a fix failed, is impossible, or was not reached.

| Known issue | Outcome | Why |
| --- | --- | --- |
| `process-mode-lacks-calls` | Not reached | The [patches](bug-engine-changes-results.md) added some calls, and no attempt at the rest is recorded. `O_TMPFILE` in the state directory first needs an engine that can save an unlinked file there. |
| `undeclared-job-repeats-work` | Failed | Process mode was the default, and was [withdrawn](bug-engine-changes-results.md) because it changed results. With the patched engine it would still fail programs that need a missing call. Files alone give a wrong result. |
| `legacy-implicit-checkpoint` | Impossible | [Nothing tells](bug-legacy-task-repeats-output.md) whether the saved program is crash-safe. |
| `pause-interrupts-calls-on-arm64` | Not reached | The [fix for amd64](bug-pause-shortens-calls.md) reads the call from the stopped thread's registers, which does not work on arm64. No other way was tried, for lack of an arm64 host. Its test has not run on one. |
| `unreaped-children-unmetered` | Failed | The [fix](bug-unmetered-cpu-time.md) needs `perf_event_open`. Intercepting `exit_group` instead [hung a correct program](open-issues-security.md). |
| `queued-descriptors-unmetered` | Not reached | The [fix for Unix sockets](bug-queued-socket-memory.md) does not extend to pipes, which the kernel does not list. A fixed charge for each queued descriptor was considered, and not built. |
| `stalled-requests-block-job-socket` | Failed | Only [idle connections](bug-idle-job-connections.md) were fixed. A read timeout of 5 s on request bodies, while over 32 connections are open, was tried and not kept: of 70 concurrent uploads that each wait 10 s for their data, 26 succeeded, against all without it. Nothing tells a stalled request from a slow one, and any bound on connections can be filled. |
| `locks-on-host-files` | Failed | The kernel refused private devices, and [private copies of the files](bug-shared-inodes.md) missed the host's writes. |
