# A slow O_DIRECT write left torn data in every later checkpoint

**Found by** an independent test of checkpoints, from reading; it did not show in 15 resumes. A test of the store showed it in 10 of 10 runs, once the write counted as older than the racy window.

**Symptom.** A version that was captured while nothing wrote restored a file with a mix of old and new content.

**Cause.** A write sets the change time first, so a capture must wait for writes in progress before it caches a file's chunks. It relied on `lseek`, which takes the inode lock shared, as an `O_DIRECT` overwrite does.
A pre-copy or a precapture could thus overtake a write of over 1.1 s, and cache what it read under the file's final fingerprint.

**Fix.** Before it reads a cacheable file, the capture removes an extended attribute that does not exist. The kernel takes the inode lock exclusively for that, and changes nothing. Asynchronous writes would escape the lock, but the sandbox refuses `io_setup` and `io_uring_setup`.

**Cost.** One system call for each segment that is read, which briefly holds up the job's direct I/O on that file.

**Test.** `checkpoint.TestCaptureDuringDirectWriteCachesNoStaleChunk`, run on ext4 only.
