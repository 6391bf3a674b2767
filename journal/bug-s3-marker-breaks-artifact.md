# An object that marks a directory made an artifact unusable

**Found by.** An independent test of compatibility.

**How it showed.** The import of a prefix with `tiles` and `tiles/0` succeeded, and every task with the artifact failed with "file exists". So did a name of over 255 bytes.

**Cause.** Each key was checked alone, and only for its syntax.

**Fix.** The whole listing is checked before the first download. An empty object with the name of a directory is omitted. Any other key that a cell cannot create fails the import, which names it.

**Test.** `TestArchiveHasOnlyPathsThatACellCanCreate`.

**Cost.** The listing is held in memory.
