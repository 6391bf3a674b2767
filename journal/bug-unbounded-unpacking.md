# A small archive hung an agent or filled its disk

**Found by** an independent test of the guards.

| It showed with | Cause | Fix |
| --- | --- | --- |
| 284 bytes with a path 60,000 directories deep | Each ancestor was resolved from the root, without a context. | Directories are created in one descent, and a path beyond `PATH_MAX`, which never worked, is refused. |
| An index of 30,000 descriptors, or a configuration with 5 million history entries | The library parsed the index for each descriptor, and decoded documents of any size. | `image_manifest.go` reads each document once, up to 4 MiB, and only the fields that it needs. |
| 1,500 whiteouts with names of 1 MB | The library kept every name. | The path limit, and a bound on all bytes that are read. |
| 80,000 directories that no entry names | Only headers were charged. | Each created parent counts as an entry. |
| An unpacked input beside another tenant's reservation | Only the archive's size was reserved. | Unpacked bytes are [charged to the cell](input-cache.md). |

At first all unpacked bytes needed unreserved storage. An independent test of the fix showed that an array whose reservations fill a cell then never starts.
The size that each user of the entry has reserved for the archive now counts first. A second test showed that this is too little for a compressed archive,
so an unpacking may also borrow from what its own tenant's unfinished tasks reserve on the cell. The cell then takes no further reservation until it fits again.
A tenant that also fills those reservations can exceed them by that much.

**Tests.** In `agent/inputs`: `TestUnpackingBorrowsOnlyFromItsOwnTenant`, `TestJobsOfOneArchiveUnpackItInTheirOwnReservations`, `TestArchiveBeyondALimitIsRefused`, `TestDamagedOrAmbiguousImageIsRefused`, `TestValidImageIsFoundAndVerified` and `TestUnpackedEntriesAreChargedOnceWhileTheyAreUsed`.
