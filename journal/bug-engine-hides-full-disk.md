# A save on a nearly full disk reported a nil pointer dereference

**Found by** following up a report of that message.

**How it showed.** With 40 kB free, `umbra job checkpoint` in process mode failed with "nil pointer dereference". The driver did not count that as a fault of the host, so only the agent's own measurement of the disk kept the job's exit from costing an attempt.

**Cause.** The engine writes two files of an image itself, and returns its errors as text without an errno. The dereference is the engine's too: it follows a failed write, and the engine recovers from it.

**Fix.** After the engine fails a save, the driver appends to both files. If that fails for lack of a resource, it reports its own error.

**Cost.** 128 KiB of writes for each failed save. If space is freed between the two writes, the engine's message remains.

**Test.** `TestSaveOnAFullDiskCostsNoAttempt`.
