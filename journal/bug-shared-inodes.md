# Jobs saw each other through the files that they share

**Found by** independent tests of jobs, of the guards, and of other projects' bug reports.

| It showed as | Cause | Fix |
| --- | --- | --- |
| After a move, `make` built every target again. | An input had the time of its fetch. | Every input has one fixed time, except the regular files of an archive, which keep theirs. |
| `tar` failed with "file changed as we read it". | Each job got a hard link to the cached file, which changes its `ctime`. | An input is a read-only mount of the cache. |
| A path of 4,070 bytes restarted the task on cell after cell. | The links were made by host paths, which exceeded `PATH_MAX`. | The same mount. |
| A script that locks itself succeeded without working, and one tenant could block another's lock in `/usr`. | A lock belongs to an inode. | Each sandbox without an engine sees the cache and the system directories through an overlay of its own. |

The mount points are in the cache too. While they were on the cell's disk, an independent test of the fix showed that `find -xdev` omitted every input.
A private copy of each input would also work, but costs its size in time and storage for every job.

**Cost.** One mount for each input, and about four overlays for each job. The sandbox now needs overlayfs.

**Still shared** are the locks on devices, on `/etc/ld.so.cache`, `/etc/resolv.conf` and the `umbra` program, and in a system directory with a mount of the host below it, for which the kernel refuses an overlay in a user namespace.
A sandbox cannot have a device inode of its own. In a user namespace `mknod` and an overlay of `/dev` were refused, and an overlay omitted a device that was mounted into its layer.
An attempt for the regular files mounted each from an overlay of its directory, or from a copy of up to 1 MiB where the kernel refused that. It hid their locks and passed the driver's tests, but was not kept:
a copy of `/etc/resolv.conf` misses the host's later writes, which is worse than a shared lock, and the devices stay shared.

**Tests.** `TestInputsOnARunningCluster` in `agent/inputs`: `times`, `long path`, and `locks and change times`.
