// Package sandbox runs an untrusted command in Linux namespaces, and throttles,
// pauses and limits its process tree. It needs Linux 5.14 with user namespaces,
// and works the same way for root and for an ordinary user.
//
// [Start] executes the current binary again, as the supervisor: process 1 of new
// user, mount, PID, IPC, UTS and network namespaces. The supervisor builds a
// read-only root file system, and starts the command without capabilities in a
// nested user namespace. Being process 1 gives it what a cgroup would otherwise
// be needed for: kill(-1) reaches exactly the job's processes, /proc lists
// exactly those, and the kernel kills them all when the supervisor exits. It
// exits when its control socket closes, so a job never outlives its agent.
package sandbox
