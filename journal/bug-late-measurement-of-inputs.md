# A task is planned before its unpacked size is known

**Found by** an independent test of inputs. A booked critical task was rejected at its start, because later work had taken the storage for its unpacked input. Another evicted a job from a
cell that was too small for it, and then a second job. Both are open, as `window-lacks-unpacked-storage`.

**Cause.** Only a starting instance measures an archive.

**Considered, and not attempted.** Reserving the limit, 20 times the archive plus 256 MiB, rejects tasks that fit. Unpacking without a reservation
[fills other jobs' disks](bug-storage-of-unpacked-inputs.md). A fix must measure an artifact at its upload, and copy the size into each task.

**Test.** `TestReservedWindowHoldsTheStorageOfUnpackedInputs` is an expected failure.
