// Package sandbox runs an untrusted command in Linux namespaces, and throttles,
// pauses and limits its process tree. It needs Linux 5.14 with user namespaces,
// and works for root and for an ordinary user.
//
// The first [Start] executes the current binary again, as the supervisor of all of the
// caller's sandboxes. For each, the supervisor builds a read-only root file system in new
// mount, PID, IPC, UTS and network namespaces, whose process 1 is that of package initprocess.
// The command runs without capabilities in a nested user namespace, under a system call filter.
//
// The supervisor is also the watchdog. It stops a job whose lease expires, and kills every
// job when its connection closes. The kernel kills them if the supervisor dies.
//
// With Spec.Cgroup, the kernel limits and meters a job's CPU time, memory and threads. Without, the
// supervisor polls /proc, and throttles the job by stopping it. A stop uses ptrace, and so does a pause in
// both cases. Storage is always polled. Nothing is polled for a job that uses no CPU time.
//
// The supervisor is outside a job's PID namespace, so a process ID is that of the host unless its name says "inner".
package sandbox
