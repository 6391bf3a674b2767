# /dev/shm was /tmp

**Found** by an independent test of other systems' bug reports. `sort /tmp/rows > /dev/shm/rows` truncated its input, and the task succeeded with no lines.

**Cause.** `/dev/shm` was a symlink, so that one tmpfs bounded and measured both.

**Fix.** They are bind mounts of two directories of that tmpfs.

**Test.** `TestSharedMemoryDirectoryIsNotTheTemporaryOne`.
