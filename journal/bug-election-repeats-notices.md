# Repeated notices evicted earlier ones

**Found by** an independent test of notices.

**How it showed.** After 17,000 cancellations and an election, a restore revived a task that had been cancelled before them, although a cell keeps 32,768 notices.

**Cause.** A new leader [repeats the last notices](bug-election-loses-notices.md) of its predecessor, and a cell counted each twice.

**Fix.** A cell skips the notices of a full update that it already has. That costs one pass over its notices.

**Test.** `TestRepeatedNoticesEvictNoEarlierOne`.
