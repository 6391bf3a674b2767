# A drain refuses a cell on which the job could start

**Found by** an independent test of inputs. A job with an archive ran on one of three equal cells, and its drain blocked. This is open, as `move-needs-more-unpacked-storage`.

**Cause.** A target may hold the archive, its unpacked files and a version in transit at once, so it reserves all three. A start needs only two at a time.

**Considered, and not attempted.** A move now stages before it copies. But the job's checkpoints still reach a target that is a replica, and a source that degrades stops waiting, so
the smaller reservation would overcommit the disk.

**Test.** `TestDrainMovesAJobToACellWithTheSameStorage` is an expected failure.
