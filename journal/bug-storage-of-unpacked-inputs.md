# Unpacked inputs blocked tasks or overcommitted a cell

**Found by** independent tests of three successive fixes.

**How it showed.** Twenty tenants' tasks filled the cells, and none could unpack its input. An unpacking borrowed its job's state reservation, and another
tenant's job met a full disk. An archive of 21 MiB with 2,000 hard links withheld 20 GiB. A drain ended a job that no other cell could start.

**Cause.** The planner and the cell both gave out the same storage. The failed attempts let a cell unpack into unreserved storage, then into its tasks' reservations
for the archive, then into all of their tenant's. A strict cell deadlocks, because the planner fills it again, and a lenient one overcommits.

**Fix.** Only the ledger gives out storage, and a task waits only for its whole footprint.

- A cell reads an archive without writing, and reports its size. The planner stores that in `Spec.unpacked_bytes`, which an instance holds like its memory.
- The archive is needed only before the job starts, and a version in transit only afterwards, so the smaller of these two reservations counts toward the size. The target of a move needs both.
- If the cell lacks the storage, the planner fences the instance, deletes its empty object, and plans the task again. That counts as no attempt and no restart.
- The cell never writes beyond the reservation. The measurement follows no symlink and counts a repeated layer once. If it proves too low, the cell asks for half as much again, and starts afresh.

**Cost.** A cell reads an archive once more, and a task's first start waits for one more commit. Jobs that share an unpacked input each reserve it, as they
do its archive, so fewer fit on a small disk. A window that is reserved [before the measurement](bug-late-measurement-of-inputs.md) does not hold that storage. The field needs version 3 of the directory;
until then a cell unpacks without a reservation, as the releases did.

**Tests.** `TestTasksThatFillTheStorageUnpackTheirInputsInTurns` and the others of `planner/unpacking_test.go`, `TestInstanceUnpacksOnlyAfterThePlannerHasAnswered`,
`TestStagingReservesWhatItUnpacks` and `TestStagingUnpacksNothingWithoutAReservation`.
