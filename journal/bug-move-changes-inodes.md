# A move changed the inode numbers of a job's files

**Found** by an independent test of jobs. After a move in process mode, `tar` failed, or stored a hard link as a second file.

**Cause.** The engine numbers files as it meets them, and saved the numbers only of open ones. It took the `ctime` from the copy on the new cell.

**Fix.** With `05-keep-file-identity.patch`, a save lists the directories that the job has searched, and records the number and `ctime` of each file that it has seen.
A restore assigns them by path. The old `ctime` shows until the file changes. A save costs one more `stat` for each entry of those directories. An image of the unpatched engine lacks the record.

**Test.** `TestRestoredJobSeesItsFilesUnchanged`.
