# No watch could pass a commit of over 64 MiB

**Found by** independent tests of the ledger and of the guards.

**Symptom.** After the loss or the cut of a cell with many large specs, `umbra task watch` exited with "received message larger than max", and again from its cursor.

**Cause.** A response held a whole transaction, with the spec of each of up to 512 tasks.

**Fix.** A result ends within a transaction after 16 MiB of tasks. The cursor then has an offset, so a watch resumes between two parts without a repeat.

**Cost.** Such a commit arrives as several with one sequence. Parts and the longer cursor need version 3 of the directory.

**Test.** `server.TestWatchResumesWithinALargeCommit`.
