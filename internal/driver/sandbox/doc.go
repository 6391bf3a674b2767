// Package sandbox runs an untrusted command in Linux namespaces, and throttles,
// pauses and limits its process tree. It needs Linux 5.14 with user namespaces,
// and works the same way for root and for an ordinary user.
//
// [Start] executes the current binary again, as the supervisor: process 1 of new
// user, mount, PID, IPC, UTS and network namespaces. The supervisor builds a
// read-only root file system, and starts the command without capabilities in a
// nested user namespace, under a system call filter. Since it is process 1, /proc
// lists exactly the job's processes, and the kernel kills them all when it exits.
// It exits when its control socket closes, so a job never outlives its agent.
//
// The supervisor stops the job with ptrace, and polls its CPU time, memory and
// storage. The job runs under SCHED_IDLE, so it cannot keep the supervisor or the
// agent from a CPU. Where a cgroup is delegated to the caller, the kernel also
// bounds the memory between two polls.
package sandbox
