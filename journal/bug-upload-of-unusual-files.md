# A FIFO or a Latin-1 name failed a directory's upload

**Found by** independent tests of the command line.

**Cause.** `os.DirFS` refuses a name that is not UTF-8, and `tar.Writer.AddFS` a special file, without naming it.

**Fix.** The command line opens such names. The Go client omits special files, as a cell does from any archive.

**Test.** `TestInputsOnARunningCluster`: `unusual local files`.
