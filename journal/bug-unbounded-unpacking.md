# A small archive hung an agent or filled its disk

**Found by** an independent test of the guards.

| It showed with | Cause | Fix |
| --- | --- | --- |
| 284 bytes with a path 60,000 directories deep | Each ancestor was resolved from the root, without a context. | Directories are created in one descent, and a path beyond `PATH_MAX`, which never worked, is refused. |
| An index of 30,000 descriptors, or a configuration with 5 million history entries | The library parsed the index for each descriptor, and decoded documents of any size. | `image_manifest.go` reads each document once, up to 4 MiB, and only the fields that it needs. |
| 1,500 whiteouts with names of 1 MB | The library kept every name. | The path limit, and a bound on all bytes that are read. |
| 80,000 directories that no entry names | Only headers were charged. | Each created parent counts as an entry. |
| An unpacked input beside another tenant's reservation | Only the archive's size was reserved. | The instance [reserves the unpacked size](bug-storage-of-unpacked-inputs.md). |

**Tests.** In `agent/inputs`: `TestArchiveBeyondALimitIsRefused`, `TestDamagedOrAmbiguousImageIsRefused` and `TestValidImageIsFoundAndVerified`.
