# A consumer of many files took minutes to start during an upgrade

**Found by** an independent test of upgrades, as a regression of [another fix](bug-old-holder-hides-empty-directories.md).

**How it showed.** The holders of a result of 5,000 small files ran `c299a07`. Its consumer on an upgraded cell started after 146 s instead of 6 s.

**Cause.** A holder that lists no empty directories failed as a source after its last file. Each other holder, and then the relay, was asked for every file again. On the relay, each file costs a new connection and a read of the manifest.

**Fix.** Once the files are complete, the remaining sources are asked only for the empty directories.

**Cost.** None.

**Test.** `TestFetchFromEarlierHoldersReadsEachFileOnce`.
