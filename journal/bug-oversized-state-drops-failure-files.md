# A job whose state could not be saved kept no failure files

**Found by** an independent test of cells, with a sparse file of 1.1 TB.

**Cause.** A capture that failed its job ended the instance without a result.

**Fix.** A running program then exits like one that has timed out. Its result repeats the last state, and has its logs and failure files. Only a result that cannot be stored itself is abandoned.

**Test.** "job whose state cannot be saved keeps its failure files" in `TestJobsOnCluster`. All three modes were also run with a retry, with and without cgroups.
