# A server exited on a full disk

**Found by** a fault run, and reproduced by an independent test.

**Symptom.** Servers that restarted on full disks panicked, and stayed down once there was space.

**Cause.** Pebble treats a failed write of its MANIFEST as fatal.

**Fix.** The store's file system repeats the creations and writes of Pebble's metadata until there is space.

**Cost.** A server that starts on a full disk serves nothing meanwhile.

**Tests.** `store.TestOpenWaitsForDiskSpace`.

**`SIGTERM` on a full disk** then hung, as an independent test of the whole system found: `Close` waited for a flush that Pebble repeats without end. A failed flush now ends `Close` with its error,
and the next start replays the log. The test is `TestCloseDoesNotWaitForDiskSpace`.

**A file system that reports the lack of space only at the sync,** as NFS or a thin volume may, still ended the process. A bare repetition of a failed sync would succeed without the data, since Linux marks its pages
clean. The file therefore keeps its unsynced bytes, and writes them again before each repetition. The test, `TestFailedSyncOfTheManifestIsWrittenAgain`, injects the error; no such file system was tried.
A failed sync of the directory (`directory-sync-exits-server`) ended the process too, since Pebble panics when it moves its marker. That sync is now simply repeated: a directory's changes stay in the file system's
journal until they are durable, and a journal that has failed fails every later sync. `TestFailedSyncOfTheDirectoryIsRepeated` injects that error.
