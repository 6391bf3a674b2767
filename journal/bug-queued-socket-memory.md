# Sockets in flight escaped the memory limit

Found by a review of the known issues. A job with 32 MiB filled 500 Unix sockets, sent their descriptors over another socket, closed them, and succeeded while it held 105 MiB.

**Cause.** Without a cgroup, the meter found sockets only through `/proc/PID/fd`.

**Fix.** While any open socket has descriptors queued, the meter asks `sock_diag` for the Unix sockets of the job's network namespace, and adds those that no process has open.
A fixed charge for each queued descriptor would miss nested ones, and kill a job that passes many empty ones.

**Cost.** One more read of `/proc` for each open socket and measurement.

**Still open.** The kernel lists no queued pipe, and with `--allow-network` the namespace is the host's. Queued TCP, UDP and datagram sockets are not covered in full either. A delegated cgroup counts kernel memory by itself.

**Tests.** `TestMemoryLimitCountsQueuedSockets`; `TestMemoryLimitCountsQueuedPipes` is an expected failure.
